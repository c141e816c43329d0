#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>

#include "sim/timeline.h"

namespace tidelock::sim {

// One direction of a machine's network link, with a plain queue that drops at its tail.
class Link {
 public:
  static constexpr std::size_t kHeaderBytes = 100;  // Of the seal, UDP and IP.

  struct Shape {
    double bits_per_second = 0;
    std::size_t queue_bytes = 1'500'000;  // Linux queues 1,000 packets.
  };

  explicit Link(Shape shape) : shape_(shape) {}

  // How long until a message of that size has passed. Nothing if it is dropped.
  [[nodiscard]] std::optional<Duration> carry(std::size_t bytes, TrueTime now) {
    const Duration queued = std::max(busy_until_ - now, Duration::zero());
    if (queued > time_for(shape_.queue_bytes)) return std::nullopt;
    busy_until_ = now + queued + time_for(bytes + kHeaderBytes);
    return busy_until_ - now;
  }

 private:
  [[nodiscard]] Duration time_for(std::size_t bytes) const {
    return std::chrono::ceil<Duration>(8.0s * bytes / shape_.bits_per_second);
  }

  Shape shape_;
  TrueTime busy_until_{};
};

}  // namespace tidelock::sim
