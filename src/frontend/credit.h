#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "frontend/call.h"
#include "nopaxos/flow_settings.h"

namespace tidelock::frontend {

// How much ordinary work a frontend may have in flight, in units of cost: its recent rate of
// answers times a hold time, as in BBR (Cardwell and others, 2016). The rest waits in the Backlog,
// where senders take turns, and not in the log, where a due renewal would wait behind it.
//
// The hold time is 5 ms plus twice the time to save. While the group keeps up, a call takes less
// than that, so a full window multiplies with each round trip. See journal/one-credit-window.md.
class Credit {
 public:
  explicit Credit(const nopaxos::FlowSettings& settings) : settings_(settings) {}

  void on_answer(const Call& call, Instant now);  // Of either priority.
  void on_full() { round_.filled = true; }        // A call waits for the window.
  void set_sequencers_clock(Instant reading, Instant now);

  [[nodiscard]] std::uint64_t window(Instant now) const;

 private:
  // The shortest latency in the last two spans that had any: the time to save, without queues.
  struct Shortest {
    void add(Duration latency, Duration span, Instant now);
    [[nodiscard]] Duration get() const { return std::ranges::min(of_span); }

    std::array<Duration, 2> of_span{};
    Instant began_at = Instant::min();  // This span.
  };
  // The rate is measured over rounds of two hold times.
  struct Round {
    Instant began_at;
    std::uint64_t answered = 0;
    Duration shortest_write = Duration::max();
    bool filled = false;
  };

  void end_round(Instant now);
  [[nodiscard]] std::uint64_t idle_rate() const;
  [[nodiscard]] Duration hold() const;

  const nopaxos::FlowSettings& settings_;
  Shortest reads_, writes_;
  Round round_, last_round_;
  bool saturated_ = false;            // Calls waited for the window in each of the last two rounds.
  std::uint64_t rate_ = idle_rate();  // In units a second.
  Duration clock_offset_{};           // From this clock to the sequencer's, modulo every span.
};

}  // namespace tidelock::frontend
