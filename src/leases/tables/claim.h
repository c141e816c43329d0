// A claim is one party's stake in one name:
//
//   Acquire --> waiting <--> called --Confirm--> held --Transfer--> in transfer
//      |                                         ^  ^                    |
//      +-----------------------------------------+  +-------Redeem-------+
//
// In any stage it ends at its deadline or on Release. Each labelled arrow issues a new token.
//
// A lease passes to its holder's successor in one of two ways. Only the second issues tokens:
//
//   held --HandOff--> handed off --Adopt--> adopted      held --Adopt--> adopting --Adopt--> held
#pragma once

#include <algorithm>
#include <cstdint>

#include "leases/containers/inline_bytes.h"
#include "leases/containers/packed_host.h"
#include "leases/lease_clock.h"
#include "leases/operations/operations.h"
#include "leases/tables/challenge.h"
#include "protocol/batch.h"

namespace tidelock::leases {

enum class Stage : std::uint8_t {
  kWaiting,
  kCalled,  // Its offer has come, and the name is kept for it until it confirms or the offer ends.
  kHeld,
  kInTransfer,
  kHandedOff,
  kAdopting,  // A ticket that cannot be used or released before `active_until`.
  kAdopted,   // As kHeld, but its token may still be in the seats of its earlier holders.
  kCordon,  // Never expires, has no handle, and is in the name's WaitQueue, not among its holders.
  kLast = kCordon
};

inline constexpr LeaseTime kNoAlarm = LeaseTime::max();
inline constexpr LeaseTime kCordonsDeadline{Duration((std::int64_t{1} << 62) - 1)};

// An alarm of this much after a deadline rings when the horizon comes to that deadline.
inline constexpr Duration kByHorizon{std::int64_t{1} << 60};

// That of a gang's member, which ends only when the gang's lease has.
inline constexpr LeaseTime kMembersDeadline{Duration(std::int64_t{1} << 61)};

// All that a snapshot holds of a claim, apart from its name. A renewal touches only the fields up
// to the deadline, which share a cache line.
struct ClaimState {
  Token token;
  Secret secret;
  Stage stage = Stage::kHeld;
  bool revoked = false;  // In a waiter, see reserved().
  std::uint16_t limit = kExclusive;
  PrincipalId owner = 0;
  // The sweep has yet to tell the watchers that it is revoked. From cluster version 2 on, this also
  // marks an expired claim that the sweep has found, and put off.
  bool unrecorded = false;
  Millis ttl{};
  LeaseTime deadline;  // For a waiter, the end of its wait.
  // The next three are only for a waiter. From `active_until` on the wait queue skips the waiter,
  // until it sends a Confirm. For a called waiter that moment is the end of its offer.
  LeaseTime active_until;
  LeaseTime alarm;  // When to remind a called waiter, or to try the first waiter again.
  nopaxos::ConnectionId connection;  // For its notices.
  ClientId client;                   // Whose request made it. A ticket is nobody's.
  InlineBytes<24> value;

  // Whether it is a lease or a ticket, and not a waiter.
  [[nodiscard]] bool granted() const { return stage >= Stage::kHeld; }
  [[nodiscard]] bool held() const { return stage == Stage::kHeld || stage == Stage::kAdopted; }
  [[nodiscard]] bool is_ticket() const {
    return stage == Stage::kInTransfer || stage == Stage::kAdopting;
  }
  [[nodiscard]] bool reserved() const { return revoked; }  // Whether this waiter is a Preempt's.
  [[nodiscard]] LeaseTime end() const {
    return granted() ? deadline : std::min(deadline, active_until + kSkippedWaiterLasts);
  }
  [[nodiscard]] bool in_gang() const { return deadline == kMembersDeadline; }
  // Doubt prolongs no wait, but it excuses a waiter's silence as it does a holder's.
  [[nodiscard]] bool expired(const Now& now) const {
    return end() <= now.horizon || (!granted() && deadline <= now);
  }
  [[nodiscard]] Challenge challenge() const { return Challenge(alarm); }  // Of a lease or ticket.
  // How long its holder may yet believe in it. A renewal may have asked for more than its TTL.
  [[nodiscard]] Millis longest_validity(const Now& now) const {
    if (!granted() || expired(now) || stage == Stage::kCordon || in_gang()) return {};
    return std::max(ttl, std::chrono::floor<Millis>(deadline - now));
  }
};

// Where and when a claim was made. It is all zero at cluster version 1.
class Provenance {
 public:
  static constexpr std::uint32_t kLastSecond = (1U << 31) - 1;  // In 2093.

  Provenance() = default;
  Provenance(PackedHost host, std::uint32_t second, bool has_gang = false)
      : host_(std::move(host)), bits_(second << 1 | (has_gang ? 1 : 0)) {}

  [[nodiscard]] const PackedHost& host() const { return host_; }
  [[nodiscard]] std::uint32_t second() const { return bits_ >> 1; }  // Since kDateOrigin.
  [[nodiscard]] bool has_gang() const { return (bits_ & 1) != 0; }
  [[nodiscard]] bool empty() const { return bits_ == 0 && host_.empty(); }

 private:
  PackedHost host_;
  std::uint32_t bits_ = 0;
};

struct Name;

struct Claim : ClaimState {
  static constexpr std::size_t kReadableWhenFree =
      sizeof(Token);  // That shows a guess to be stale.

  Name* name = nullptr;
  Provenance provenance{};

  // A renewal amends a lease (see Table::amend), so it reads no more of the row during a snapshot.
  // The snapshot's deadline is kept in a field that a lease does not use, and that is saved as
  // zero.
  void keep_unamended() { active_until = deadline; }
  [[nodiscard]] LeaseTime unamended_deadline() const { return active_until; }
};
static_assert(sizeof(Claim) == 120, "with its label in the table, it fills two cache lines");

}  // namespace tidelock::leases
