// What a log holds, and how a place in a log is named.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <variant>

#include "base/bytes.h"
#include "base/strong.h"
#include "protocol/cluster_config.h"
#include "wire/pen.h"

namespace tidelock::nopaxos {

// A position in the log, from 1. A sequencer counts on from the slot that opened its session, so
// a stamp's counter and its slot are the same number.
using Slot = Ordinal<struct SlotTag>;
using SessionNumber = Ordinal<struct SessionNumberTag>;
using Digest = Opaque<struct DigestTag>;  // Of a whole log up to some slot.

// Names one offer. A sequencer process draws a base when it starts, and each offer adds the
// milliseconds since then. Each grant moves the base by one stride, beyond all earlier offers.
using SequencerId = Opaque<struct SequencerIdTag>;
inline constexpr std::uint64_t kSequencerIdStride = std::uint64_t{1} << 42;

// The wall clock, in ticks of 100 ns since 2025. No group uses slots or issues tokens that fast, so
// a date is above all that were used before it. It stays below 2^53, which any JSON reader can
// hold, until 2053.
using Date = Ordinal<struct DateTag>;
using DateTick = std::chrono::duration<std::int64_t, std::ratio<1, 10'000'000>>;
inline constexpr std::chrono::sys_days kDateOrigin = std::chrono::year(2025) / 1 / 1;

constexpr WallTime wall_time_of(Date date) {
  constexpr std::uint64_t kTicksPerMilli = 10'000;
  return kDateOrigin + std::chrono::milliseconds(date.value / kTicksPerMilli);
}

// The right of one sequencer to stamp the slots after `opened_at`. As an entry, it ends the
// session before it.
struct Session {
  SessionNumber number;
  Slot opened_at;
  SequencerId sequencer;
  std::uint8_t sequencer_index = 0;
  // When it was opened. It never falls from one session to the next. From this session on, tokens
  // are above that date.
  Date resumed{};
  // It is the first of its log, and no disk could show that nothing was granted before.
  bool waits = false;

  // An election that must open a session, and has no offer at hand, opens one without an owner.
  [[nodiscard]] bool has_owner() const { return sequencer != SequencerId{}; }
  // Whether the process that was granted this session has made that later offer.
  [[nodiscard]] bool owner_made(SequencerId offer) const {
    return offer.value - sequencer.value < 2 * kSequencerIdStride;
  }

  friend bool operator==(const Session&, const Session&) = default;
};

// What the sequencer stamped: see batch.h.
struct Stamped {
  Bytes batch;

  friend bool operator==(const Stamped&, const Stamped&) = default;
};

using BatchHash = Opaque<struct BatchHashTag>;
[[nodiscard]] BatchHash batch_hash(ByteView batch);
[[nodiscard]] inline BatchHash batch_hash(const Stamped& stamped) {
  return batch_hash(stamped.batch);
}

// The leader's decision to skip a slot.
struct NoOp {
  friend bool operator==(NoOp, NoOp) = default;
};

// A ClusterConfig, and encoded as one. It lies apart, or every Entry would take a kilobyte.
class ConfigEntry {
 public:
  ConfigEntry(ClusterConfig config = {});

  [[nodiscard]] const ClusterConfig& config() const { return *config_; }

  friend bool operator==(const ConfigEntry& one, const ConfigEntry& other) {
    return one.config() == other.config();
  }
  friend void put(wire::Pen& out, const ConfigEntry& entry);
  friend void get(wire::Cursor& in, ConfigEntry& entry);

 private:
  std::shared_ptr<const ClusterConfig> config_;
};

// A Session or a ClusterConfig is appended only at the start of a view.
using Entry = std::variant<NoOp, Stamped, Session, ConfigEntry>;

// Null if `entry` is of another kind.
[[nodiscard]] inline const ClusterConfig* config_in(const Entry& entry) {
  const auto* held = std::get_if<ConfigEntry>(&entry);
  return held != nullptr ? &held->config() : nullptr;
}

// Names a log prefix: two logs with the same mark are equal up to it.
struct Mark {
  Slot slot;
  Digest digest;

  friend bool operator==(Mark, Mark) = default;
};

// All that must be known about a prefix to continue the log without it.
struct Prefix {
  Mark mark;
  Slot last_noop;
  Session session;
  // Names the history. It is zero, or the date on which an operator accepted the loss of committed
  // writes. The history's slots, sessions and views are numbered from there.
  Slot origin;
  // Tells apart two histories that began without knowing of each other, from two sets of disks. It
  // is the digest of the log up to its first session, which has a random part. Zero before that.
  Digest birth;

  [[nodiscard]] Prefix extended_by(const Entry& entry) const;
  [[nodiscard]] Prefix extended_by_batch(BatchHash hash) const;  // The same, for a Stamped.
  friend bool operator==(const Prefix&, const Prefix&) = default;
};

// Whether logs with these births may be one log. One that has no session yet may become any.
constexpr bool are_kin(Digest one, Digest other) {
  return one == other || one == Digest{} || other == Digest{};
}

}  // namespace tidelock::nopaxos
