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

RequestCounts RequestQueue::pop(Bytes& batch, std::size_t room) {
  std::array order = kUrgentFirst;
  if (++batches_ % ordinary_first_every_ == 0) std::ranges::reverse(order);

  RequestCounts popped;
  for (const Priority priority : order) {
    Lane& lane = lanes_[priority];
    if (popped.urgent + popped.ordinary == 0 && !lane.sizes.empty()) {
      room = std::max<std::size_t>(room, lane.sizes.front());
    }
    std::size_t bytes = 0;
    for (; !lane.sizes.empty() && bytes + lane.sizes.front() <= room; lane.sizes.pop_front()) {
      bytes += lane.sizes.front();
      ++popped[priority];
    }
    batch += lane.waiting().substr(0, bytes);
    room -= bytes;
    lane.popped_bytes += bytes;
    if (lane.popped_bytes > lane.requests.size() / 2) {
      lane.requests.erase(0, std::exchange(lane.popped_bytes, 0));
    }
  }
  return popped;
}

}  // namespace tidelock::nopaxos
