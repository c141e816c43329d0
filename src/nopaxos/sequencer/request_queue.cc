#include "nopaxos/sequencer/request_queue.h"

#include "base/check.h"
#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kMaxPack = kMaxBatch - kMaxBatchHeader;
constexpr std::size_t kBacklog = 4;  // In packs.

}  // namespace

void RequestQueue::push(const Request& request, bool held_up) {
  check(request.body.size() <= kMaxRequestBody, "a request fits a datagram");
  const bool backlog = held_up || packs_.size() >= kBacklog;
  const Key key{request.caller.connection, request.call};
  if (backlog && !remembered_.insert(key).second) return;

  encoded_.clear();
  wire::put(encoded_, request);
  if (packs_.empty() || packs_.back().pack.requests.size() + encoded_.size() > kMaxPack) {
    packs_.emplace_back().pack.requests.reserve(kMaxPack);
  }
  Waiting& last = packs_.back();
  last.pack.requests += encoded_;
  ++last.pack.count;
  if (backlog) last.keys.push_back(key);
  bytes_ += encoded_.size();
  ++count_;
}

bool RequestQueue::claim_reserved_place(ConnectionId connection) {
  const Key key{connection, {}};
  if (!remembered_.insert(key).second) return false;
  packs_.back().keys.push_back(key);
  return true;
}

RequestQueue::Pack RequestQueue::pop() {
  if (packs_.empty()) return {};
  Waiting first = std::move(packs_.front());
  packs_.pop_front();
  for (const Key& key : first.keys) remembered_.erase(key);
  bytes_ -= first.pack.requests.size();
  count_ -= first.pack.count;
  return std::move(first.pack);
}

}  // namespace tidelock::nopaxos
