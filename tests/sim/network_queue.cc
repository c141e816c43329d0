#include "sim/network_queue.h"

namespace tidelock::sim {

void NetworkQueue::push(Direction direction, Packet packet) {
  waiting_[direction].push_back({std::move(packet), timeline_.now()});
  serve();
}

void NetworkQueue::set_paused(bool paused) {
  paused_ = paused;
  serve();
}

void NetworkQueue::serve() {
  const auto each = std::chrono::ceil<Duration>(1s / per_second_);
  const TrueTime now = timeline_.now();
  while (!waking_ && !paused_) {
    const Direction other = last_served_ == kSent ? kReceived : kSent;
    const Direction direction = waiting_[other].empty() ? last_served_ : other;
    if (waiting_[direction].empty()) return;
    if (const Duration early = busy_until_ - kBurst * each - now; early > 0s) {
      waking_ = true;
      return timeline_.after(early, [this] {
        waking_ = false;
        serve();
      });
    }
    Entry entry = std::move(waiting_[direction].front());
    waiting_[direction].pop_front();
    if (now - entry.entered > kLongestWait[direction]) continue;

    last_served_ = direction;
    busy_until_ = std::max(busy_until_, now) + cost_of(entry.packet) * each;
    deliver_(direction, std::move(entry.packet));
  }
}

}  // namespace tidelock::sim
