#include "sequencer/request_queue.h"

#include <algorithm>
#include <utility>

#include "wire/codec.h"

namespace tidelock::nopaxos {

bool RequestQueue::push(Priority priority, ByteView requests, Confinement confinement) {
  Lane& lane = lanes_[priority];
  if (lane.waiting().size() > kMaxLaneBytes) return false;
  std::size_t valid = 0;  // Bytes.
  for (wire::Cursor in(requests); !in.rest().empty(); ++pushed_[priority]) {
    Request request;
    wire::get(in, request);
    if (!in.ok() || request.body.size() > kMaxRequestBody || !confinement.allows(request)) break;
    const std::size_t end = requests.size() - in.rest().size();
    lane.sizes.push_back(end - std::exchange(valid, end));
  }
  lane.requests += requests.substr(0, valid);
  return valid == requests.size();
}

RequestCounts RequestQueue::peek(BatchWriter& batch) const {
  std::array order = kUrgentFirst;
  if ((batches_ + 1) % ordinary_first_every_ == 0) std::ranges::reverse(order);

  RequestCounts added;
  for (const Priority priority : order) {
    ByteView waiting = lanes_[priority].waiting();
    for (const std::size_t size : lanes_[priority].sizes) {
      if (!batch.add(waiting.substr(0, size))) break;
      waiting.remove_prefix(size);
      ++added[priority];
    }
  }
  return added;
}

RequestCounts RequestQueue::pop(BatchWriter& batch) {
  const RequestCounts popped = peek(batch);
  ++batches_;
  for (const Priority priority : kUrgentFirst) {
    Lane& lane = lanes_[priority];
    for (std::uint64_t left = popped[priority]; left > 0; --left, lane.sizes.pop_front()) {
      lane.popped_bytes += lane.sizes.front();
    }
    if (lane.popped_bytes > lane.requests.size() / 2) {
      lane.requests.erase(0, std::exchange(lane.popped_bytes, 0));
    }
  }
  return popped;
}

}  // namespace tidelock::nopaxos
