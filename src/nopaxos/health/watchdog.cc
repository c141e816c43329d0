#include "nopaxos/health/watchdog.h"

#include <algorithm>

namespace tidelock::nopaxos {

Watchdog::Watchdog(Group group, std::size_t sequencers, std::span<const std::uint8_t> ours,
                   Actions& actions)
    : actions_(actions), group_(group), sequencers_(sequencers) {
  for (const std::uint8_t index : ours) sequencers_.at(index).ours = true;
}

void Watchdog::begin_round() {
  // If no sequencer answers, the fault may be ours. Only an answer from elsewhere rules that out.
  const bool deaf = ++rounds_since_any_answer_ > kRoundsBeforeDoubt;
  if (rounds_since_any_answer_ > 1) {
    for (std::uint8_t index = 0; index < kMaxReplicas; ++index) {
      if (group_.voters[index]) actions_.probe(replica_node(index));
    }
  }
  for (std::size_t index = 0; index < sequencers_.size(); ++index) {
    Watched& watched = sequencers_[index];
    watched.silent_rounds =
        deaf ? std::min(watched.silent_rounds, kRoundsBeforeDoubt) : watched.silent_rounds + 1;
    if (watched.ours) judge(index);
    actions_.probe(sequencer_node(index));
  }
  press_for_take_over();
}

void Watchdog::judge(std::uint8_t sequencer) {
  Watched& watched = sequencers_[sequencer];
  const bool stamping =
      watched.status && watched.status->active && watched.status->session == latest_;
  if (stamping && watched.silent_rounds > kRoundsBeforeReplacing && !latest_must_go_) {
    latest_must_go_ = Reason::kSequencerSilent;
  }
  if (watched.silent_rounds <= watched.timeout_rounds) return;

  // If its successor is silent too, then killing does not help, so do it ever more rarely.
  watched.timeout_rounds = std::min(2 * watched.timeout_rounds, kMaxTimeoutRounds);
  watched.silent_rounds = kRoundsBeforeDoubt;
  actions_.kill(sequencer);
}

void Watchdog::heard(std::uint8_t sequencer, const SequencerStatus& status) {
  Watched& watched = sequencers_.at(sequencer);
  watched = {.ours = watched.ours, .status = status, .timeout_rounds = kRoundsBeforeKilling};
  rounds_since_any_answer_ = 0;
  if (status.group.version > group_.version) group_ = status.group;
  if (status.session.number > latest_.number) {
    latest_ = status.session;
    latest_must_go_.reset();
  }
}

void Watchdog::exited(std::uint8_t sequencer) {
  const Watched& watched = sequencers_.at(sequencer);
  // One that never answered may have found its port taken by the true owner of the session.
  if (watched.status && latest_.number.value > 0 && latest_.sequencer_index == sequencer) {
    latest_must_go_ = Reason::kSequencerExited;
  }
  expect_successor(sequencer);
  press_for_take_over();
}

void Watchdog::expect_successor(std::uint8_t sequencer) {
  Watched& watched = sequencers_.at(sequencer);
  watched = {.ours = true,
             .timeout_rounds = std::max(watched.timeout_rounds, Watched().timeout_rounds)};
}

void Watchdog::press_for_take_over() {
  if (!latest_must_go_) return;
  const auto standby = std::ranges::find_if(sequencers_, [&](const Watched& watched) {
    return watched.status && !watched.status->active &&
           group_.is_majority(watched.status->reaches) &&
           watched.silent_rounds < kRoundsBeforeDoubt;
  });
  if (standby == sequencers_.end()) return;
  actions_.order_take_over(standby - sequencers_.begin(), latest_.number, *latest_must_go_);
}

}  // namespace tidelock::nopaxos
