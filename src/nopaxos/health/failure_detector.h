#pragma once

#include <array>
#include <functional>
#include <optional>

#include "nopaxos/agenda.h"
#include "nopaxos/health/clock_check.h"
#include "nopaxos/health/disk_timer.h"
#include "nopaxos/health/rules.h"
#include "nopaxos/health/starvation_meter.h"

namespace tidelock::nopaxos {

// How long the replica's thread has run in all.
using CpuClock = std::function<Duration()>;

// Keeps one replica's Observations, and applies the rules to them. It sends nothing and changes no
// protocol state: the replica acts on its verdicts. It reads the time from `agenda`.
class FailureDetector {
 public:
  FailureDetector(ReplicaIndex self, const Settings& settings, const Agenda& agenda,
                  Entropy entropy);

  // ---- What the replica hears

  void heard_leader();
  void leader_resigned(Reason reason) { seen_.leader.resigned = reason; }
  void heard_peer(ReplicaIndex peer, const std::optional<Health>& health);
  void heard_pre_vote(ReplicaIndex peer) { seen_.peers[peer].pre_voted_at = now(); }
  // Even a promise that comes after this replica has given up shows how far the peer is.
  void heard_promise(ReplicaIndex peer, const View& view);
  void heard_echo(ReplicaIndex peer, const Echo& echo) { seen_.peers[peer].echo = echo; }
  void heard_reply(Node node, const EchoReply& reply);
  void measured(Node node, Duration round_trip);
  // `real_time` differs from the agenda's time, which stands still while the process is paused.
  void heard_sequencer(std::uint8_t index, const Heartbeat& heartbeat, Instant real_time);
  // The sequencer repeats a stamp, or asks for results. That says only that it is not silent.
  void heard_repair(SessionNumber session);
  void heard_standby(std::uint8_t index, const SessionRequest& offer);
  void sequencer_stopping(SessionNumber session);
  void end_session(Reason reason) { seen_.sequencer.must_go = reason; }
  void port_closed(Node node);

  // ---- What the replica does

  void observe_group(const Membership& group);
  void observe_disk(WriteNumber needed, WriteNumber synced);
  void observe_cpu(Instant real_time, const CpuClock& cpu_time);
  // Returns when the next turn is due. That is sooner than `wanted` while the CPU seems scarce.
  [[nodiscard]] Instant end_turn(Instant real_time, Instant wanted) {
    return starvation_.end_turn(real_time, wanted);
  }
  // `session` is the last in the log. Its sequencer `may_speak` once that entry is committed.
  void observe_session(const Session& session, bool may_speak);
  // It restores a piece of a snapshot, or executes the slot after `executed`.
  void executor_worked(Slot executed);
  // The state machine has been given the slots up to `submitted`.
  void observe_execution(Slot executed, Slot submitted);
  void promised(const View& view);
  void resigned(Reason reason);
  void installed(const ViewReasons& reasons);
  void began_to_lead(Reason reason);

  // ---- What follows

  // The replica must act on the verdict, since the detector remembers that it has been given.
  [[nodiscard]] Verdict decide(const OwnState& own);
  // Whether the leader or candidate of the promised view seems to have failed. For a follower.
  [[nodiscard]] bool suspects_leader() const;
  // The session to open at `slot`, and why, if the present one should end and a standby is at hand.
  [[nodiscard]] std::optional<std::pair<Session, Reason>> next_session(Slot slot) const;
  [[nodiscard]] Duration election_delay() const;
  [[nodiscard]] Health health() const { return own_health(seen_, timing_, now()); }
  [[nodiscard]] Echo echo() const { return own_echo(seen_, timing_, now()); }
  // Whether the group has just failed over because requests were not answered.
  [[nodiscard]] bool stalled_lately() const {
    return now() - seen_.stalls.began_at < timing_.probation;
  }
  [[nodiscard]] const Timing& timing() const { return timing_; }
  [[nodiscard]] const Observations& seen() const { return seen_; }

 private:
  [[nodiscard]] Instant now() const { return agenda_.now(); }
  RoundTrip& round_trip_to(Node node);
  void compare_links(std::uint8_t stamper, const ReplicaSet& reaches);

  const Settings& settings_;
  const Agenda& agenda_;
  Observations seen_;
  Entropy entropy_;
  const Timing floors_ = settings_.timing();
  Timing timing_ = floors_;
  double stretch_ = 1;  // For repeated alarms.
  Instant alarm_at_;
  Instant calm_since_;
  DiskTimer disk_;
  ClockCheck clock_;
  StarvationMeter starvation_;
  // This replica's last candidacy, and the peers that have answered it.
  struct {
    View view;
    Instant began_at;
    ReplicaSet answered{};
  } stood_;
  Instant decided_at_;
  std::optional<Instant> answered_at_;
  Instant guess_holds_until_;
  bool timed_out_ = false;    // The last verdict came from a timeout.
  bool failed_last_ = false;  // No other replica has stood since this one failed.
};

}  // namespace tidelock::nopaxos
