// A claim is one party's stake in one name:
//
//   Acquire --> waiting --> called --Confirm--> held --Transfer--> in transfer
//      |                                        ^  ^                    |
//      +----------------------------------------+  +-------Redeem-------+
//
// In any stage it ends at its deadline or on Release. Each labelled arrow issues a new token.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>

#include "leases/lease_clock.h"
#include "leases/operations.h"
#include "nopaxos/batch.h"

namespace tidelock::leases {

enum class Stage : std::uint8_t {
  kWaiting,
  kCalled,  // Its turn has come, and the name is kept for it until it confirms.
  kHeld,
  kInTransfer,
  kLast = kInTransfer
};

// All that a snapshot holds of a claim, apart from its name. A renewal touches only the fields up
// to the deadline, which share a cache line.
struct ClaimState {
  Token token;
  Secret secret;
  Stage stage = Stage::kHeld;
  bool revoked = false;
  std::uint16_t limit = kExclusive;
  Millis ttl{};
  LeaseTime deadline;
  LeaseTime alarm;  // When to look at a place in line again: at its deadline, or sooner.
  nopaxos::Caller caller;
  ClientId client;  // Whose request made it. A ticket is nobody's.
  Bytes value;

  [[nodiscard]] bool expired(LeaseTime now) const { return deadline <= now; }
  // Whether it is a lease or a ticket, and not a place in line.
  [[nodiscard]] bool granted() const { return stage >= Stage::kHeld; }
};

struct Name;
struct NameBucket;

struct Claim : ClaimState {
  Name* name = nullptr;
};

// A name that has claims, each kind in token order.
struct Name {
  using Line = absl::btree_map<Token, const Claim*>;

  Bytes text;
  absl::InlinedVector<const Claim*, 1> occupants;  // Those past waiting: at most kShared.
  std::unique_ptr<Line> line;                      // Null if nobody waits.
  NameBucket* bucket = nullptr;
  std::size_t place = 0;  // In its bucket.

  [[nodiscard]] const Claim* first_waiter() const { return line ? line->begin()->second : nullptr; }
  // Of a place that is in line.
  [[nodiscard]] std::uint16_t waiters_before(Token place) const {
    std::uint16_t count = 0;
    for (auto next = line->begin(); next->first < place && count < kMaxCountedAhead; ++next)
      ++count;
    return count;
  }
};

}  // namespace tidelock::leases
