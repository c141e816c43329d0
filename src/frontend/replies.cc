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
// So that a client still knows a frontend after the loss of a zone.
constexpr std::size_t kMaxFallbackProxies = 16;

}  // namespace

void Replies::set_advice(Duration wait, bool crowded, Instant now) {
  crowded_ = crowded;
  wait_ = std::min(std::chrono::ceil<Micros>(wait), kMaxWait);
  now_ = now;
}

void Replies::set_in_service(const InService& in_service) {
  in_service_ = in_service;
  if (!in_service.frontends.empty()) last_in_service_ = in_service.frontends;
}

void Replies::set_sequencers(std::vector<Endpoint> sequencers) {
  if (sequencers == sequencers_) return;
  sequencers_ = std::move(sequencers);
  const Bytes encoded = wire::encode(sequencers_);
  sequencers_digest_ = static_cast<std::uint16_t>(XXH3_64bits(encoded.data(), encoded.size()));
}

void Replies::set_members(const Members& members) {
  proof_.clear();
  wire::put(proof_, ToClient(members));
  members_size_ = proof_.size();
}

void Replies::certify(const Certificate& certificate) {
  proof_.resize(members_size_);
  wire::put(proof_, ToClient(Certified{certificate}));
  ++certificates_;
}

Reply Replies::answer(const Call& call, ByteView result) {
  encoded_.clear();
  wire::put(encoded_, ToClient(Answer{call.key.id, result}));
  const Reply reply{certificates_, proof_, encoded_};
  repeat_answer(call.key.connection, call.latest, reply);
  return reply;
}

std::size_t Replies::repeat_answer(ConnectionId to, const Arrival& arrival, const Reply& reply) {
  Buffer& buffer = buffer_for(to, reply.proof.size() + reply.answer.size());
  const bool certified = std::exchange(buffer.certified, reply.certificate) == reply.certificate;
  const std::size_t before = buffer.messages.size();
  buffer.arrival = arrival;
  if (!certified) buffer.messages += reply.proof;
  buffer.messages += reply.answer;
  return buffer.messages.size() - before;
}

void Replies::notify(ConnectionId connection, ByteView notice) {
  encoded_ = certified();
  wire::put(encoded_, ToClient(Answer{CallId{}, notice}));
  Buffer& buffer = buffer_for(connection, encoded_.size());
  buffer.certified = 0;  // A notice has no Members, and an answer after it needs them.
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
  Buffer& first = buffers_[connection.high % buffers_.size()];
  Buffer& second = buffers_[(connection.high ^ 1) % buffers_.size()];
  const bool is_taken = first.connection != connection && !first.messages.empty();
  Buffer& buffer = is_taken || second.connection == connection ? second : first;
  if (buffer.messages.empty()) used_.push_back(&buffer);
  const bool fits = kMaxHeader + buffer.messages.size() + room <= wire::kFullMessage;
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
    add_credit(*arrival, buffer.messages);
    add_advice(*arrival);
    const std::size_t advice_size = datagram_.size();
    add_route(buffer.connection, *arrival, in_service_.frontends);
    if (datagram_.size() > advice_size &&
        datagram_.size() + buffer.messages.size() > wire::kFullMessage) {
      add_credit(*arrival, datagram_);
      outlet_.to_client(buffer.connection, datagram_);
      datagram_.resize(advice_size);
    }
  }
  datagram_ += buffer.messages;
  outlet_.to_client(buffer.connection, datagram_);
  buffer.messages.clear();
  buffer.certified = 0;
}

void Replies::advise(ConnectionId connection, const Arrival& arrival) {
  datagram_.clear();
  add_advice(arrival);
  // The list is empty for a moment after each change, which is just when a frontend says farewell.
  add_route(connection, arrival, last_in_service_.empty() ? sequencers_ : last_in_service_);
  add_credit(arrival, datagram_);
  outlet_.to_client(connection, datagram_);
}

void Replies::add_credit(const Arrival& arrival, Bytes& messages) const {
  const nopaxos::Credit credit = credit_of_(arrival.account);
  if (credit.pace > 0us) wire::put(messages, ToClient(credit));
}

void Replies::add_advice(const Arrival& arrival) {
  const auto held = std::chrono::floor<Micros>(std::max(now_ - arrival.at, 0ns));
  wire::put(datagram_, ToClient(Advice{arrival.preamble.timestamp + held, wait_}));
  if (crowded_) wire::put(datagram_, ToClient(Crowded{}));
}

// Rendezvous hashing: every frontend gives a connection the same route, and a frontend that comes
// or goes moves only its own share of the connections.
void Replies::add_route(ConnectionId connection, const Arrival& arrival,
                        const std::vector<Endpoint>& frontends) {
  const RouteDigest digest{in_service_.digest.value + sequencers_digest_};
  if (frontends.empty() || (arrival.preamble.route == digest && digest != RouteDigest{})) return;
  std::vector<std::pair<std::uint64_t, const Endpoint*>> ranked;
  ranked.reserve(frontends.size());
  for (const Endpoint& endpoint : frontends) {
    const std::uint64_t seed = connection.high + endpoint.port;
    ranked.emplace_back(XXH3_64bits_withSeed(endpoint.ip.data(), endpoint.ip.size(), seed),
                        &endpoint);
  }
  std::ranges::sort(ranked, std::greater{});

  Route route{.digest = digest, .sender = self_};
  Fallbacks fallbacks{.sequencers = sequencers_, .zones = zones_.routes(ranked)};
  for (const auto& [score, endpoint] : ranked) {
    if (route.frontends.size() < route_length_) {
      route.frontends.push_back(*endpoint);
    } else if (fallbacks.proxies.size() < kMaxFallbackProxies &&
               std::ranges::count(sequencers_, *endpoint) == 0) {
      fallbacks.proxies.push_back(*endpoint);
    }
  }
  wire::put(datagram_, ToClient(std::move(route)));
  wire::put(datagram_, ToClient(std::move(fallbacks)));
}

}  // namespace tidelock::frontend
