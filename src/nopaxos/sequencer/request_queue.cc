#include "nopaxos/sequencer/request_queue.h"

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kMaxPack = kMaxBatch - kMaxBatchHeader;
constexpr std::size_t kBacklog = 4;        // In packs.
constexpr std::size_t kUsualRequest = 64;  // In bytes.
constexpr std::size_t kFewestSeen = 1024;

}  // namespace

RequestQueue::RequestQueue(std::size_t usual_bound)
    : seen_bits_(
          std::countr_zero(std::bit_ceil(std::max(usual_bound / kUsualRequest, kFewestSeen)))) {}

void RequestQueue::push(const Request& request, bool held_up) {
  check(request.body.size() <= kMaxRequestBody, "a request fits a datagram");
  const bool backlog = held_up || packs_.size() >= kBacklog;
  Seen* last = backlog ? &seen(request.caller.connection, request.call) : nullptr;
  if (last != nullptr && last->pack > packs_popped_ && last->call == request.call &&
      last->connection == request.caller.connection) {
    return;
  }
  encoded_.clear();
  wire::put(encoded_, request);
  if (packs_.empty() || packs_.back().requests.size() + encoded_.size() > kMaxPack) {
    packs_.emplace_back().requests.reserve(kMaxPack);
  }
  packs_.back().requests += encoded_;
  ++packs_.back().count;
  bytes_ += encoded_.size();
  ++count_;
  if (last != nullptr)
    *last = {request.caller.connection, request.call, packs_popped_ + packs_.size()};
}

bool RequestQueue::claim_reserved_place(ConnectionId connection) {
  Seen& last = seen(connection, CallId{});
  if (last.pack > packs_popped_ && last.connection == connection) return false;
  last = {connection, CallId{}, packs_popped_ + packs_.size()};
  return true;
}

RequestQueue::Seen& RequestQueue::seen(ConnectionId connection, CallId call) {
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  seen_.resize(std::size_t{1} << seen_bits_);
  const std::uint64_t hash = (connection.value + call.value) * kGoldenRatio;
  return seen_[hash >> (64 - seen_bits_)];
}

RequestQueue::Pack RequestQueue::pop() {
  if (packs_.empty()) return {};
  Pack pack = std::move(packs_.front());
  packs_.pop_front();
  ++packs_popped_;
  bytes_ -= pack.requests.size();
  count_ -= pack.count;
  return pack;
}

}  // namespace tidelock::nopaxos
