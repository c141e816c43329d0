// What clients ask of the lease machine, and what it answers. A request's body is one encoded
// Request, a reply's is one Result, and a notice's is one Notice. See docs/leases.md.
#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "leases/operations/requests.h"

namespace tidelock::leases {

// Results.

struct Registered {
  ClientId client;
  Millis
      idle_limit{};  // It is evicted after this long without a write, or when its key is retired.
};

struct Farewell {};

struct Granted {
  Token token;
  Millis ttl{};
};

struct GrantedAll {
  std::vector<Token> tokens;  // In the order of the members, or of the candidates.
  Millis ttl{};
};

inline constexpr std::uint16_t kMaxCountedAhead = 500;

struct Queued {
  Token
      waiter;  // With the Acquire's secret, the handle for Confirm and Release. It fences nothing.
  std::uint16_t ahead = 0;  // Active waiters before this one, up to kMaxCountedAhead.
};

struct Renewed {
  Millis ttl{};
};

// A Renew or a Confirm tells why a seat was not kept.
struct KeptAlive {
  SeatMask kept;
  SeatMask called;  // The waiters among those whose offer has come.
  std::uint64_t sum =
      0;           // Of the tokens kept. It differs from the client's after a loss of writes.
  Millis pause{};  // Until the next keep-alive of a client that has waiters.
};

struct Released {};

struct Transferred {
  Token ticket;  // With `ticket_secret`, the handle for Redeem and Release. It fences nothing.
};

struct Revoked {
  std::uint32_t holders = 0;
  Millis remaining{};  // Until the last of them has expired.
};

struct WaitQueueCleared {
  std::uint32_t removed = 0;
  std::uint32_t left = 0;
};

struct WaitLeft {
  Millis remaining{};  // Until leases are granted again. Or see Administer::RivalTime.
};

struct NotExecuted {};

struct HandedOff {};

struct Adopted {  // The lease lasts at least `ttl` from now.
  Token token;
  Millis ttl{};
  Bytes name;
  std::uint16_t limit = kExclusive;
};

struct AdoptionPending {
  Token ticket;        // With the Adopt's secret, the handle for the next Adopt. It fences nothing.
  Millis ttl{};        // The ticket lasts this long after each Adopt,
  Millis remaining{};  // and cannot be used or released for this long.

  [[nodiscard]] Millis pause() const { return std::min(remaining, ttl / 3); }  // Before the next.
};

struct ValueSet {};

struct CordonState {
  bool changed = false;
  std::uint32_t holders = 0;  // That the name has now.
};

// A cordon is listed as one more Holder, so that every release reads it. See events.h.
struct Holder {
  Token token;
  Millis remaining{};  // Rounded up. For information: local validity never rests on it.
  std::uint16_t limit = kExclusive;
  bool in_transfer = false;  // Then `token` is the ticket's.
  bool revoked = false;
  Bytes value;
};

struct Lease {
  Bytes name;
  std::uint32_t holder_count = 0;
  std::uint32_t waiter_count = 0;  // Including those that have been called, or are being skipped.
  // Oldest first. Busy and Page give one. A first Get gives all, or a few if not all fit.
  std::vector<Holder> holders;
};

struct Inspected {
  struct Waiter {
    Token waiter;
    Actor by;
  };
  Lease lease;
  std::vector<Actor> holders;   // One for each of the lease's.
  std::vector<Waiter> waiters;  // In the order of their arrival, as many as fit.
};

enum class GangStage : std::uint8_t {
  kFilling,  // Some names have yet to come.
  kJoining,  // It is joining its wait queues.
  kWaiting,
  kGranting,  // Its members are getting their tokens, at first or after a change of holder.
  kHeld,
  kEnding,
  kEnded,  // Or there is none.
  kLast = kEnded
};

struct GangState {
  GangStage stage = GangStage::kEnded;
  Millis pause{};  // Until the next step.
  Bytes name;      // Of the lease, once the gang is held.
};

struct GangPage {
  Token lease;  // With `attempt`, it tells whether two pages are of the same gang.
  std::uint64_t attempt = 0;
  GangStage stage = GangStage::kEnded;
  std::uint32_t size = 0;     // Zero unless it is joining, waiting, granting or held.
  std::uint32_t ready = 0;    // Members that are kept for it, or granted.
  Bytes names;                // As many as fit.
  std::vector<Token> tokens;  // One for each name, or none unless it is held.
};

struct Busy {
  Lease lease;
};

struct Page {
  std::vector<Lease> leases;   // In byte order. It may be empty and yet not be the last page.
  std::optional<Bytes> after;  // For the next page, unless this is the last.
};

struct Validity {
  bool current = false;  // The token holds the name now. A revoked one does until its deadline.
  Millis remaining{};
};

// A change to the holders that Get would show. Renewals and waiters make none.
struct Change {
  enum class Kind : std::uint8_t {
    kGranted,      // `token` is a new lease. If it was redeemed, it replaces the ticket.
    kTransferred,  // `token` is a new ticket, which replaces the lease.
    kRevoked,      // The lease or ticket `token` stays until it is released or expires.
    kReleased,
    kExpired,
    kLast = kExpired
  };
  Revision revision;
  Kind kind = Kind::kGranted;
  Bytes name;
  Token token;
  Token replaces;  // Or zero.
  Bytes value;     // Only if `token` is new.
};

struct Changes {
  std::vector<Change> changes;  // All those up to `through`, oldest first. There may be none.
  Revision through;
  bool more = false;  // `through` is not the newest revision.
};

// Some of the changes asked for have been forgotten. A Watch can be after these, or any between.
struct HistoryGone {
  Revision earliest;
  Revision newest;
};

// All the records in one range of positions, from one state.
struct Piece {
  Bytes after;  // Left empty in the answer to a call.
  Bytes through;
  Revision newest;    // Of that state.
  bool more = false;  // That state may have more of the range that was asked for.
  Bytes records;      // Each is a length and then that many bytes.
};

struct Actions {
  std::vector<Action> actions;  // Oldest first, as many as fit.
  bool more = false;
  Revision revision;  // The newest,
  WallTime date;      // at this date.
};

struct Principal {
  Bytes name;
  nopaxos::Credential credential;  // Of its newest key.
  nopaxos::Credential previous;    // Of the key before that one,
  Millis grace{};                  // and how much longer it works.
  nopaxos::Credential first;       // Lower ones with this id were another history's principal's.
  Policy policy;
  std::uint64_t amendments = 0;
  std::uint32_t clients = 0;  // What it is using of its quota.
  std::uint32_t leases = 0;
  std::uint32_t waiters = 0;
  std::uint32_t results = 0;
};

struct Principals {
  std::vector<Principal> principals;  // In byte order, as many as fit.
  bool more = false;
};

struct Failed {
  enum class Reason : std::uint8_t {
    // Final: no copy of the request has changed or will change a lease.
    kInvalid,  // Malformed, or outside the limits.
    kGone,     // The handle is wrong, or its lease, waiter or ticket has ended.
    kRevoked,  // The lease runs to its deadline and no further.
    kFull,     // A table, or the principal's quota, is at its limit.
    kDenied,   // The principal lacks the right, or its key is no longer in force.
    // This copy was not executed, but another may be. Send it again later.
    kTooManyInFlight,
    // Nobody can tell any more whether an earlier copy was executed.
    kAcknowledged,
    kUnknownClient,    // Evicted, or another connection's. Register anew, for new writes only.
    kConditionFailed,  // Final. Only a write with a Condition gets it.
    kLast = kConditionFailed
  };
  Reason reason = Reason::kInvalid;
  Bytes message;  // For a person: what is wrong, and what is allowed.
};

struct Recorded {
  // That of the call's secrets. It is kNoSalt only if a Preempt has ended and revoked nobody.
  Nonce salt;
  bool replayed = false;  // This write has changed no claim, and others may have.
  Bytes result;           // An encoded Result.
};

struct KeyRefused {
  enum class Reason : std::uint8_t {
    kReused,  // The key is on record with another request.
    kTooOld,  // It may have been on record.
    kLast = kTooOld
  };
  Reason reason = Reason::kReused;
};

using Result =
    std::variant<Renewed, Granted, GrantedAll, Queued, Busy, Released, Transferred, Revoked,
                 NotExecuted, Registered, Farewell, Lease, Page, Validity, Failed, Principal,
                 Principals, Changes, HistoryGone, WaitQueueCleared, WaitLeft, Recorded, KeyRefused,
                 KeptAlive, HandedOff, Adopted, AdoptionPending, ValueSet, CordonState, Piece,
                 Inspected, Actions, GangState, GangPage, Committed, GuardFailed, CommitDeferred,
                 PartStaged, RecordSlice, Spaces, AnchorRefused, AnchorsRenewed, Anchors>;

// Notices.

// A hint to the connection that queued: Confirm now. It is repeated, at growing intervals from 5
// ms, until the waiter confirms or its offer is over, so waiters need to poll only rarely.
struct Offer {
  Token waiter;  // Or, from cluster version 4, the lease of a gang whose names are all kept for it.
};

// A hint to the connection that holds a lease: a Renew would fail, and tell why. It is sent once.
struct RenewNow {
  Token lease;
};

using Notice = std::variant<Offer, RenewNow>;

}  // namespace tidelock::leases
