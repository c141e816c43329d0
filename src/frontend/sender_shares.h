#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace tidelock::frontend {

// Tells the senders that fill a socket from those that only wait in it.
class SenderShares {
 public:
  // One sender's datagrams, in the period in which it was last heard and in the one before.
  struct Count {
    std::uint64_t period = 0;
    std::uint32_t latest = 0;
    std::uint32_t earlier = 0;
  };

  void note_datagram(Count& count) {
    if (count.period != period_) {
      count = {period_, 0, count.period + 1 == period_ ? count.latest : 0};
      ++senders_;
    }
    ++count.latest;
    if (++datagrams_ < kPeriod) return;
    last_senders_ = std::exchange(senders_, 0);
    datagrams_ = 0;
    ++period_;
  }

  // Whether it has lately sent under a quarter of an equal share.
  [[nodiscard]] bool is_quiet(const Count& count) const {
    const std::uint32_t sent =
        count.period + 1 < period_ ? 0 : std::max(count.latest, count.earlier);
    return period_ > 1 && 4 * sent * last_senders_ < kPeriod;
  }

 private:
  static constexpr std::uint32_t kPeriod = 4096;  // Datagrams.

  std::uint64_t period_ = 1;
  std::uint32_t datagrams_ = 0;
  std::uint32_t senders_ = 0;
  std::uint32_t last_senders_ = 0;
};

}  // namespace tidelock::frontend
