#include "frontend/replies.h"

#include <xxhash.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "wire/codec.h"
#include "wire/limits.h"

namespace tidelock::frontend {
namespace {

using namespace nopaxos;

constexpr std::size_t kMaxHeader = 104;  // An Advice and a Route.

}  // namespace

void Replies::set_advice(Duration wait, Instant now) {
  wait_ = std::min(std::chrono::ceil<Micros>(wait), kMaxWait);
  now_ = now;
}

void Replies::certify(const Certificate& certificate) {
  certified_.clear();
  wire::put(certified_, ToClient(Certified{certificate}));
  ++certificates_;
}

void Replies::answer(Call& call, ByteView result) {
  call.encoded = certified_;
  call.answer_offset = certified_.size();
  call.certificate = certificates_;
  wire::put(call.encoded, ToClient(Answer{call.key.id, result}));
  repeat_answer(call);
}

std::size_t Replies::repeat_answer(const Call& call) {
  Buffer& buffer = buffer_for(call.key.connection, call.encoded.size());
  const bool certified = std::exchange(buffer.certified, call.certificate) == call.certificate;
  const ByteView messages = ByteView(call.encoded).substr(certified ? call.answer_offset : 0);
  buffer.arrival = call.latest;
  buffer.messages += messages;
  return messages.size();
}

void Replies::notify(ConnectionId connection, ByteView notice) {
  encoded_ = certified_;
  wire::put(encoded_, ToClient(Answer{CallId{}, notice}));
  Buffer& buffer = buffer_for(connection, encoded_.size());
  buffer.certified = certificates_;
  buffer.messages += encoded_;
}

void Replies::defer(const CallKey& key, const Arrival& arrival, Deferral::Reason reason,
                    Duration delay) {
  encoded_.clear();
  wire::put(encoded_, ToClient(Deferral{key.id, reason, std::chrono::ceil<Micros>(delay)}));
  Buffer& buffer = buffer_for(key.connection, encoded_.size());
  buffer.arrival = arrival;
  buffer.messages += encoded_;
}

Replies::Buffer& Replies::buffer_for(ConnectionId connection, std::size_t room) {
  Buffer& buffer = buffers_[connection.high % buffers_.size()];
  if (buffer.messages.empty()) used_.push_back(&buffer);
  const bool fits = kMaxHeader + buffer.messages.size() + room <= wire::kMaxMessage;
  if (buffer.connection != connection || !fits) send(buffer);
  buffer.connection = connection;
  return buffer;
}

void Replies::flush() {
  for (Buffer* buffer : used_) send(*buffer);
  used_.clear();
}

void Replies::send(Buffer& buffer) {
  if (buffer.messages.empty()) return;
  datagram_.clear();
  if (const std::optional arrival = std::exchange(buffer.arrival, std::nullopt)) {
    const auto held = std::chrono::floor<Micros>(std::max(now_ - arrival->at, 0ns));
    wire::put(datagram_, ToClient(Advice{arrival->preamble.timestamp + held, wait_}));
    if (!in_service_.frontends.empty() && arrival->preamble.route != in_service_.digest) {
      wire::put(datagram_, ToClient(route_for(buffer.connection)));
    }
  }
  datagram_ += buffer.messages;
  outlet_.to_client(buffer.connection, datagram_);
  buffer.messages.clear();
  buffer.certified = 0;
}

// Rendezvous hashing: every frontend gives a connection the same route, and a frontend that comes
// or goes moves only its own share of the connections.
Route Replies::route_for(ConnectionId connection) const {
  std::vector<std::pair<std::uint64_t, const Endpoint*>> ranked;
  ranked.reserve(in_service_.frontends.size());
  for (const Endpoint& endpoint : in_service_.frontends) {
    const std::uint64_t seed = connection.high + endpoint.port;
    ranked.emplace_back(XXH3_64bits_withSeed(endpoint.ip.data(), endpoint.ip.size(), seed),
                        &endpoint);
  }
  std::ranges::sort(ranked, std::greater{});
  ranked.resize(std::min(ranked.size(), route_length_));

  Route route{.digest = in_service_.digest, .sender = self_};
  for (const auto& [score, endpoint] : ranked) route.frontends.push_back(*endpoint);
  return route;
}

}  // namespace tidelock::frontend
