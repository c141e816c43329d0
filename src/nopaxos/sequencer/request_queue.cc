#include "nopaxos/sequencer/request_queue.h"

#include "wire/codec.h"

namespace tidelock::nopaxos {

bool RequestQueue::push(ByteView requests) {
  for (wire::Cursor in(requests); !in.rest().empty();) {
    const ByteView rest = in.rest();
    Request request;
    wire::get(in, request);
    if (!in.ok() || request.body.size() > kMaxRequestBody) return false;

    const ByteView encoded = rest.substr(0, rest.size() - in.rest().size());
    if (packs_.empty() || packs_.back().requests.size() + encoded.size() > kMaxPackedRequests) {
      if (packs_.size() == kMaxPacks) return false;
      packs_.emplace_back().requests.reserve(kMaxPackedRequests);
    }
    packs_.back().requests += encoded;
    ++packs_.back().count;
    ++count_;
  }
  return true;
}

RequestQueue::Pack RequestQueue::pop() {
  if (packs_.empty()) return {};
  Pack first = std::move(packs_.front());
  packs_.pop_front();
  count_ -= first.count;
  return first;
}

}  // namespace tidelock::nopaxos
