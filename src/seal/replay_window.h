#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>

namespace tidelock::seal {

// Lets each of a sender's counters in once. One that is kWidth behind the highest is too late.
template <std::size_t kWidth>
class ReplayWindow {
 public:
  [[nodiscard]] bool is_fresh(std::uint64_t counter) const {
    return counter > highest_ || (highest_ - counter < kWidth && !seen_[highest_ - counter]);
  }

  // Only for a fresh counter, and only once its datagram has proved authentic.
  void record(std::uint64_t counter) {
    if (counter > highest_) {
      seen_ <<= counter - highest_;
      highest_ = counter;
    }
    seen_[highest_ - counter] = true;
  }

  [[nodiscard]] std::uint64_t highest() const { return highest_; }

 private:
  std::uint64_t highest_ = 0;
  std::bitset<kWidth> seen_;  // By distance behind the highest.
};

}  // namespace tidelock::seal
