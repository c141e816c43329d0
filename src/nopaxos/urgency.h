#pragma once

#include <cstddef>
#include <utility>

#include "base/time.h"

namespace tidelock::nopaxos {

// What keeps a replica's bulk transfers from yielding without end.
class Urgency {
 public:
  void note_live_stamp(std::size_t bytes) { bytes_ += bytes; }
  void observe(bool group_waits, Instant now) {
    constexpr Duration kInterval = 20ms;
    group_waits_ = group_waits;
    if (now - counted_from_ < kInterval) return;
    const double seconds =
        std::chrono::duration<double>(now - std::exchange(counted_from_, now)).count();
    const double rate = static_cast<double>(std::exchange(bytes_, 0)) / seconds;
    live_bytes_per_second_ += (rate - live_bytes_per_second_) / 4;
  }

  // No request is being answered, so there are no votes to yield to.
  [[nodiscard]] bool group_waits() const { return group_waits_; }
  // How fast the log grows. A laggard must gain on that.
  [[nodiscard]] double live_bytes_per_second() const { return live_bytes_per_second_; }

 private:
  bool group_waits_ = false;
  std::size_t bytes_ = 0;
  Instant counted_from_;
  double live_bytes_per_second_ = 0;
};

}  // namespace tidelock::nopaxos
