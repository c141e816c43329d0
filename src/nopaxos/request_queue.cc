#include "nopaxos/request_queue.h"

#include "base/check.h"
#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kMaxBatchHeader = 10;
constexpr std::size_t kMaxPack = kMaxBatch - kMaxBatchHeader;

}  // namespace

void RequestQueue::push(const Request& request) {
  check(request.body.size() <= kMaxRequestBody, "a request fits a datagram");
  encoded_.clear();
  wire::put(encoded_, request);
  if (packs_.empty() || packs_.back().requests.size() + encoded_.size() > kMaxPack) {
    packs_.emplace_back().requests.reserve(kMaxPack);
  }
  packs_.back().requests += encoded_;
  ++packs_.back().count;
  bytes_ += encoded_.size();
  ++count_;
}

RequestQueue::Pack RequestQueue::pop() {
  if (packs_.empty()) return {};
  Pack pack = std::move(packs_.front());
  packs_.pop_front();
  bytes_ -= pack.requests.size();
  count_ -= pack.count;
  return pack;
}

}  // namespace tidelock::nopaxos
