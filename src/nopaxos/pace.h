#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "nopaxos/agenda.h"
#include "nopaxos/runs.h"
#include "wire/limits.h"

namespace tidelock::nopaxos {

// What an item of `bytes` takes of a link. No datagram is free.
[[nodiscard]] inline std::size_t charge_for(std::size_t bytes) {
  constexpr std::size_t kLeastCharge = 100;
  return std::clamp(bytes, kLeastCharge, wire::kMaxMessage);
}

// A token bucket for asks. Each is charged as a full message, until its answer shows its size.
class Pace {
 public:
  // It may run ahead by one request, or by `slack` if that is more.
  explicit Pace(double bytes_per_second, Duration slack = {}) : slack_(slack) {
    set_rate(bytes_per_second);
  }
  void set_rate(double bytes_per_second) {
    each_ = std::chrono::duration_cast<Duration>(1.0s * wire::kMaxMessage / bytes_per_second);
  }

  // Whether a request may go now.
  [[nodiscard]] bool allows(Agenda& agenda) {
    paid_until_ = std::max(paid_until_, agenda.now());
    return agenda.reached(paid_until_ - std::max(slack_, each_ * int{kMostPerRequest}));
  }
  void charge() { paid_until_ += each_; }
  void settle(std::size_t bytes) {
    const auto unused = static_cast<int>(wire::kMaxMessage - charge_for(bytes));
    paid_until_ -= each_ * unused / int{wire::kMaxMessage};
  }
  // Twice what the sequence has grown comes on top, so that no load outruns the pace.
  void keep_up_with(std::uint64_t newest) {
    if (newest <= newest_) return;
    const std::uint64_t grown = newest - std::exchange(newest_, newest);
    paid_until_ -= 2 * each_ * static_cast<int>(std::min<std::uint64_t>(grown, kMostPerRequest));
  }

 private:
  Duration slack_;
  Duration each_{};
  Instant paid_until_;
  std::uint64_t newest_ = 0;
};

}  // namespace tidelock::nopaxos
