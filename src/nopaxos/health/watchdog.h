#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "nopaxos/status.h"

namespace tidelock::nopaxos {

// The controller's judgement, with no I/O: when to have a sequencer replaced, and when to kill one.
//
// It measures silence in rounds of its own probes and not in time, so a pause of its own looks like
// nobody's silence. Whatever it decides is safe, since only the group can move a session.
class Watchdog {
 public:
  class Actions {
   public:
    virtual ~Actions() = default;
    virtual void probe(Node node) = 0;
    virtual void order_take_over(std::uint8_t standby, SessionNumber replaces, Reason reason) = 0;
    virtual void kill(std::uint8_t sequencer) = 0;
  };

  // The group replaces a silent sequencer after two rounds. We leave it the first word.
  static constexpr unsigned kRoundsBeforeReplacing = 8;
  static constexpr unsigned kRoundsBeforeKilling = 16;

  // `ours` are the sequencers that this controller runs.
  Watchdog(Group group, std::size_t sequencers, std::span<const std::uint8_t> ours,
           Actions& actions);

  void begin_round();  // Every Timing::probe_interval.
  void heard(std::uint8_t sequencer, const SequencerStatus& status);
  void heard_replica() { rounds_since_any_answer_ = 0; }
  void give_up(std::uint8_t sequencer) { sequencers_.at(sequencer) = {}; }  // It was removed.
  void exited(std::uint8_t sequencer);
  // A process exited before it had answered. Any answers from its address were another's.
  void failed_to_start(std::uint8_t sequencer) { expect_successor(sequencer); }

 private:
  static constexpr unsigned kRoundsBeforeDoubt = 3;
  static constexpr unsigned kMaxTimeoutRounds = 64 * kRoundsBeforeKilling;

  struct Watched {
    bool ours = false;
    std::optional<SequencerStatus> status;  // Nothing until this process has answered.
    unsigned silent_rounds = 0;
    unsigned timeout_rounds = 2 * kRoundsBeforeKilling;  // More for one that may be slow to start.
  };

  void judge(std::uint8_t sequencer);
  void expect_successor(std::uint8_t sequencer);
  void press_for_take_over();

  Actions& actions_;
  Membership group_;
  std::vector<Watched> sequencers_;
  Session latest_;  // The latest session that any sequencer knows of.
  std::optional<Reason> latest_must_go_;
  unsigned rounds_since_any_answer_ = kRoundsBeforeDoubt;
};

}  // namespace tidelock::nopaxos
