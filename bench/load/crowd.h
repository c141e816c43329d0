#pragma once

#include <absl/container/fixed_array.h>

#include <deque>
#include <optional>
#include <vector>

#include "bench/load/actor.h"
#include "bench/load/roster.h"
#include "bench/load/timing_wheel.h"
#include "net/poller.h"

namespace tidelock::bench {

// The members of a population that share one socket. They live, die and sleep together.
struct Household {
  Household(const Script& script, std::uint32_t index, std::uint32_t members, RowStore& store);

  void populate();
  [[nodiscard]] bool is_lone() const { return actors.size() == 1 && !roster; }
  [[nodiscard]] bool silent() const { return silences > 0; }

  Instant next_work = kNever;  // What the connection last asked for.
  Instant alarm = kNever;      // The timer that counts; any other is stale.
  std::uint32_t index = 0;     // In its Crowd.
  std::uint16_t silences = 0;  // The faults now in force on it.
  std::uint32_t buried = 0;  // So many of its first actors are gone. With the last goes its socket.
  bool killed = false;       // Until an arrival revives it, with a new socket and new actors.
  bool watched = true;
  bool stirred = false;
  Script script;
  Endpoint endpoint;
  absl::FixedArray<std::optional<Actor>, 1> actors;
  std::unique_ptr<Roster> roster;  // The other members, if there are any.
};

// The event loop of a worker: it gives each household its datagrams and its timers.
class Crowd {
 public:
  Crowd();

  Household& add(const Script& script, std::uint32_t members);
  [[nodiscard]] std::deque<Household>& households() { return households_; }

  // Call this before giving an actor work, and attend() afterwards.
  void revive(Household& household);
  void attend(Household& household);

  // These only set flags, so that thousands can die or return without holding up the others.
  void silence(Household& household, bool kill, Instant now);
  void wake(Household& household, Instant when);

  // Does what there is to do. If there is nothing, waits for it, but not beyond `limit`.
  void turn(Instant limit);
  // From now on a wait is a sleep until the next beat, whatever arrives or falls due meanwhile.
  void keep_beat(Duration beat) { beat_ = beat; }
  // What falls due after this waits for the next turn, so that each beat is one large batch.
  [[nodiscard]] Instant horizon(Instant now) const { return beat_ == 0ns ? now : woke_at_; }
  [[nodiscard]] Duration time_waited() const { return waited_; }  // In all, asleep or spinning.

 private:
  struct Alarm {
    std::uint32_t household = 0;
    Instant time;
  };

  [[nodiscard]] std::span<const net::Ready> wait(Instant now, Instant until);
  void advance(Household& household);
  void set_alarm(Household& household, Instant now);
  void on_alarm(const Alarm& alarm, Instant now);
  void on_readable(Household& household);
  void ring_rows();
  void advance_stirred();
  void bury(Household& household, std::size_t actors);

  RowStore store_;
  std::vector<Calendar<Sleeper*>::Entry> ringing_rows_;
  std::deque<Household> households_;
  std::vector<Household*> stirred_;
  std::vector<Household*> dying_;
  TimingWheel<Alarm> alarms_;
  std::vector<Alarm> ringing_;  // In this turn.
  net::Poller poller_{net::Poller::Idling::kSpinWhenBusy};
  net::Inbox inbox_ = net::Inbox::for_gro_batches();
  net::Inbox inbox_of_one_{1};  // Spares a lone client the look for a second datagram.
  Duration beat_{};
  Instant woke_at_;
  Duration waited_{};
  Instant all_read_at_;  // What had arrived by then has been read.
};

}  // namespace tidelock::bench
