#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "client/timer.h"

namespace tidelock::etcd {

// Gathers what the core gives another thread during one of its steps, since waking that thread
// costs about as much as a whole put.
template <class Item>
class Handoff {
 public:
  Handoff(client::Schedule& schedule, std::function<void(std::vector<Item>)> send)
      : send_(std::move(send)), timer_(schedule, [this](Instant) { flush(); }) {}

  void add(Item item) {
    items_.push_back(std::move(item));
    if (items_.size() == 1) timer_.set(Instant::min());
    if (items_.size() == kMostAtOnce) flush();
  }

 private:
  static constexpr std::size_t kMostAtOnce = 32;

  void flush() {
    timer_.set(kNever);
    send_(std::exchange(items_, {}));
  }

  std::function<void(std::vector<Item>)> send_;
  client::Timer timer_;
  std::vector<Item> items_;
};

}  // namespace tidelock::etcd
