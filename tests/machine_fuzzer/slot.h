// A slot of the fuzzer's log. replay.cc compiles this against an earlier release too.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/check.h"
#include "leases/machine/lease_machine.h"
#include "wire/codec.h"

namespace tidelock::leases::fuzzer {

struct Answer {
  std::uint64_t call = 0;  // The request's place in its slot, from 1. Zero for a notice.
  Bytes body;

  friend bool operator==(const Answer&, const Answer&) = default;
};

struct Sink : nopaxos::OutputSink {
  void emit(const nopaxos::Output& output) override {
    answers.push_back({output.call.value, Bytes(output.body)});
  }
  [[nodiscard]] bool listens() const override { return is_listening; }
  [[nodiscard]] bool may_be_held() const override { return is_holdable; }
  void hold() override { is_held = true; }
  void release() override { is_held = false; }

  std::vector<nopaxos::Request> requests;  // They must last while the sink is held.
  std::vector<Answer> answers;
  bool is_listening = true;
  bool is_holdable = false;
  bool is_held = false;
};

struct Slot {
  // Reads bypass the log. A restore replaces the state, as after an accepted loss.
  enum class Kind : std::uint8_t { kBatch, kReads, kSession, kConfig, kRestore, kLast = kRestore };
  struct Call {
    nopaxos::Caller caller;
    Bytes body;
  };

  Kind kind = Kind::kBatch;
  std::uint64_t number = 0;
  std::uint64_t committed = 0;
  Duration clock{};
  Duration withheld{};
  bool in_doubt = false;
  std::uint64_t floor = 0;  // Of a session.
  Bytes payload;            // An encoded configuration, or a snapshot.
  std::vector<Call> calls;

  // What the fuzzer's first machine gave.
  std::vector<Answer> answers;
  std::optional<std::uint64_t> scrubbed;     // The fingerprint that replicas compare.
  std::optional<std::uint64_t> whole_state;  // Only in a log that is written out.
};

[[nodiscard]] inline bool restore(LeaseMachine& machine, ByteView snapshot) {
  machine.reset();
  return machine.restore(snapshot) && machine.finish_restore();
}

// Gives the fingerprint that replicas would compare, if one is due.
inline std::optional<std::uint64_t> run_slot(LeaseMachine& machine, const Slot& slot, Sink& sink) {
  using enum Slot::Kind;
  for (const Slot::Call& call : slot.calls)
    sink.requests.push_back({call.caller, {sink.requests.size() + 1}, call.body});
  if (slot.kind == kReads) machine.read(sink.requests, sink);
  if (slot.kind == kRestore) check(restore(machine, slot.payload), "a successor can be restored");
  if (slot.kind == kReads || slot.kind == kRestore) return std::nullopt;

  machine.begin_slot(slot.number, slot.committed);
  if (slot.kind == kConfig)
    machine.configure(wire::decode<nopaxos::ClusterConfig>(slot.payload).value());
  if (slot.kind == kSession) {
    machine.begin_session();
    machine.resume_above(slot.floor);
  }
  if (slot.kind != kBatch) return std::nullopt;

  machine.note_date(WallTime(nopaxos::kDateOrigin + 1000h) +
                    std::chrono::floor<Millis>(slot.clock));
  machine.note_withheld(slot.withheld);
  if (slot.in_doubt) machine.note_doubt();
  machine.execute(slot.clock, sink.requests, sink);
  return machine.take_fingerprint();
}

}  // namespace tidelock::leases::fuzzer
