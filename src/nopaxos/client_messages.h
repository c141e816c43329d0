// What clients and the sequencer say to each other. A datagram holds one or more messages.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <variant>

#include "nopaxos/batch.h"
#include "nopaxos/entry.h"
#include "nopaxos/view.h"

namespace tidelock::nopaxos {

// "In this view my log is on disk, with no gap, up to this mark."
struct Vote {
  ReplicaIndex replica = 0;
  View view;
  Mark mark;
};

// The evidence that the leader of `view` executed `slot`, and that the slot is saved.
struct Certificate {
  View view;
  Slot slot;
  absl::InlinedVector<Vote, kMaxReplicas / 2 + 1> votes;

  // True if the leader and a majority voted alike, in `view`, for a log that includes `slot`.
  [[nodiscard]] bool proves_saved(Group group) const;
};

struct Call {
  CallId id;
  ByteView body;
};

// The Answers after it in this datagram come from this slot.
struct Certified {
  Certificate certificate;
};

// The reply to `call`, or a notice if `call` is zero.
struct Answer {
  CallId call;
  ByteView body;
};

// This copy of the call was not stamped. That proves nothing about any other copy.
struct Refusal {
  enum class Reason : std::uint8_t { kStandby, kOverloaded, kOverRate, kLast = kOverRate };
  CallId call;
  Reason reason = Reason::kStandby;
};

// One replica's vote for the slot that holds `call`. The leader's also has the answer.
struct DirectReply {
  CallId call;
  std::uint8_t sequencer = 0;
  Vote vote;
  ByteView answer;
};

using ToSequencer = std::variant<Call>;
using ToClient = std::variant<Certified, Answer, Refusal, DirectReply>;

}  // namespace tidelock::nopaxos
