#pragma once

#include <deque>
#include <vector>

#include "sim/client_host.h"

namespace tidelock::sim {

// What a fleet's clients saw, by time. Spans are rounded down to whole intervals.
class Tally {
 public:
  static constexpr Duration kInterval = 10ms;
  static constexpr Duration kUnanswered = 1h;  // The latency of a call that has no result.

  // Datagrams for each call.
  struct Ratios {
    double sent = 0;
    double received = 0;
  };

  explicit Tally(Timeline& timeline);
  Tally(const Tally&) = delete;

  [[nodiscard]] Traffic& traffic() { return traffic_; }  // For the clients' hosts to count in.
  void on_offer();
  void on_end(TrueTime offered_at, bool done, Duration excused);

  // Of the calls that were offered in that span, the time within which this share were done.
  [[nodiscard]] Duration latency(double share, TrueTime from, TrueTime to) const;
  [[nodiscard]] Traffic traffic(TrueTime from, TrueTime to) const;
  // Calls that piled up earlier count in the span that answers them.
  [[nodiscard]] double calls(TrueTime from, TrueTime to) const;
  [[nodiscard]] Ratios datagrams_per_call(TrueTime from, TrueTime to) const;
  // The part of that span in which no call was answered for 30 ms or more.
  [[nodiscard]] Duration outage(TrueTime from, TrueTime to) const;
  [[nodiscard]] std::uint64_t failed() const { return failed_; }

 private:
  struct Interval {
    Traffic traffic_before;
    std::uint64_t offered = 0;
    std::uint64_t answered = 0;
    std::vector<Duration> latencies;  // Of those offered here.
  };

  void begin_interval();
  [[nodiscard]] std::size_t index(TrueTime time) const;

  Timeline& timeline_;
  TrueTime began_at_;
  Traffic traffic_;
  std::deque<Interval> intervals_;
  std::uint64_t failed_ = 0;
};

}  // namespace tidelock::sim
