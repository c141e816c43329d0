// What clients ask of the lease machine. Include operations.h, which has the answers too.
#pragma once

#include <algorithm>
#include <chrono>
#include <concepts>
#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/strong.h"
#include "leases/limits.h"
#include "leases/operations/actor.h"
#include "leases/operations/candidates.h"
#include "leases/operations/principal.h"
#include "leases/operations/record_operations.h"
#include "leases/operations/seats.h"
#include "protocol/entry.h"

namespace tidelock::leases {

using ClientId = Ordinal<struct ClientIdTag>;            // Never reused.
using RequestNumber = Ordinal<struct RequestNumberTag>;  // Each client counts its writes from 1.
using Beat = Ordinal<struct BeatTag>;                    // And, apart from those, its keep-alives.
using Token = Ordinal<struct TokenTag>;                  // From one global, growing counter.
using Revision = Ordinal<struct RevisionTag>;            // Numbers all Changes, from 1.
using Secret = Opaque<struct SecretTag>;                 // Drawn by the client; see secrets.h.
using Nonce = Opaque<struct NonceTag>;

// Controls a lease, a waiter or a transfer ticket, from whichever client presents it.
struct Handle {
  Token token;
  Secret secret;

  friend bool operator==(Handle, Handle) = default;
};

struct Terms {
  Millis ttl{};
  // The most holders, itself included, that this one will share the name with. Every holder's
  // limit is respected. Between kExclusive and kShared it makes a semaphore.
  std::uint16_t limit = kExclusive;
  Bytes value;  // For others to read, such as the holder's address.
};

// Operations. Each names its results; any may also end in Failed.

// Granted, or else Busy if `wait` is zero and Queued if it is not. It passes no active
// waiter. Always Busy if this client holds or awaits the name already.
struct Acquire {
  Bytes name;
  Secret secret;
  Terms terms;
  Millis wait{};
};

// GrantedAll, or Busy for the first name that cannot be had at once. The leases are independent.
struct AcquireAll {
  struct Member {
    Bytes name;
    Secret secret;
  };
  std::vector<Member> members;
  Terms terms;
};

// Takes the first of the candidates that can be had at once, one for each secret, or else none.
// GrantedAll, with a zero token for each that it has left; or Busy for one that was in the way.
struct AcquireSome {
  Candidates candidates;
  std::vector<Secret> secrets;
  Terms terms;
};

// A waiter asks whether its offer has come: Queued if not, or Granted for a full TTL from now, with
// a new token and the same secret. That uses up the waiter, so keep just one Confirm in flight.
// It also shows that the waiter is alive: see kWaiterSilence.
struct Confirm {
  Handle waiter;
};

// Renewed: the lease lasts at least `ttl` from now. Zero means the TTL that it was granted with.
struct Renew {
  Handle lease;
  Millis ttl{};

  friend bool operator==(Renew, Renew) = default;
};

// Released. Gives up a lease, a waiter or a ticket.
struct Release {
  Handle handle;
};

// Transferred: the lease ends, and the name is kept for one TTL for whoever redeems the ticket.
struct Transfer {
  Handle lease;
  Secret ticket_secret;
};

// Granted, with a new token and the limit that the lease had. That uses up the ticket.
struct Redeem {
  Handle ticket;
  Secret secret;
  Millis ttl{};
  Bytes value;
};

// Revoked: the name's present holders, or the one with `token`, can no longer renew or transfer.
struct Revoke {
  Bytes name;
  std::optional<Token> token;
};

// WaitQueueCleared: some waiters in the name's wait queue have ended, the longest silent first.
struct ClearWaitQueue {
  Bytes name;
};

// Sent under the number of the write in doubt. Returns that write's result if it was executed, and
// otherwise NotExecuted, which is from then on the answer to every copy of it.
struct Resolve {};

// Principal: as it is after the change, or as it was before its removal.
struct Administer {
  struct Add {
    Policy policy;
    Serial serial;  // For its key: a fresh_serial().
  };
  struct Amend {
    Policy policy;
    bool only_without_leases = false;  // For a policy under which holders would lose theirs.
  };
  struct Rotate {
    Millis grace{};  // How long the present key goes on working.
    // Any older key stops at once. So while one has grace left, a rotation is refused unless it is
    // forced or gives no grace.
    bool force = false;
    Serial serial = 0;  // As for Add.
  };
  struct Remove {};  // Its keys stop working. Only its leases run to their deadlines.
  // No command sends this, but logs of version 1 may hold it.
  struct ShortenGrace {
    nopaxos::Credential key;  // Unless this is the key in grace, nothing changes.
    Millis left{};            // At most.
  };
  struct ConfirmKey {
    nopaxos::Credential key;  // It works again. Fails unless an accepted loss has suspended it.
  };
  // Changes only what it names, so no other change makes it fail. See
  // leases/operations/policy_edit.h.
  struct Edit {
    std::vector<Bytes> dropped;  // The rights to exactly these prefixes. Each must exist.
    std::vector<Permit> added;
    std::uint8_t quotas_set = 0;  // One bit for each field of `quota`, from the lowest.
    Quota quota;
    bool force = false;  // Drop a right to hold even while the principal has leases.
  };

  // WaitLeft: for how long rivals must now be heard before an overdue lease of its yields.
  struct RivalTime {
    std::optional<Millis> time;  // With none, this only asks.
  };

  Bytes principal;
  std::variant<Add, Amend, Rotate, Remove, ShortenGrace, ConfirmKey, Edit, RivalTime> change;
  // The version_of() the principal that the caller read. If it has another now, this fails.
  std::optional<std::uint64_t> based_on;
};

// WaitLeft. An operator's word that no lease from before an accepted loss was longer than this.
// From cluster version 5 on, the latest word counts until grants begin. Before, the shortest does.
struct ShortenWait {
  Token loss;  // The token above which that loss went on. The word is refused for any other.
  Millis longest_ttl{};
  bool holders_are_gone = false;  // Otherwise it is refused if a longer lease is known.
};

// The same, with a word of its own for anchors, which can be longer than max_ttl. Only anchors wait
// for that. With `holders_are_gone`, no space waits for a longer one that it is known to have had.
struct ShortenWaits {
  ShortenWait leases;
  Millis longest_anchor_ttl{};
};

// HandedOff: the holder has stopped believing, and the lease is kept for one TTL for an Adopt.
struct HandOff {
  Handle lease;
};

// Takes over a lease, whose old handle stops working. Adopted, with the same token, if the lease
// was handed off. Otherwise its holder may still believe, so this is AdoptionPending. An Adopt of
// that ticket is Adopted, with a new token, once the lease's deadline has passed.
struct Adopt {
  Handle handle;
  Secret secret;  // A new one, except for a ticket.
};

// ValueSet. It renews nothing.
struct SetValue {
  Handle lease;
  Bytes value;
};

// CordonState. The name gets no new holder until an Uncordon. Its holders and waiters stay.
struct Cordon {
  Bytes name;
  Bytes reason;
};

struct Uncordon {  // CordonState.
  Bytes name;
};

// A Revoke and an Acquire in one. Its waiter is reserved, and so ahead of all ordinary waiters. If
// it is Busy, as when the name is cordoned or others than `victim` have it, nobody was revoked.
struct Preempt {
  Acquire acquire;
  std::optional<Token> victim;  // By default, every holder.
};

// The victim of a preemptor that has revoked every holder, and has lost its place. It becomes a
// reserved waiter again, and revokes nobody. No lease has this token, so at cluster version 2 such
// a request is as harmless: it is Busy unless the name is free.
inline constexpr Token kNoNewVictim{~std::uint64_t{0}};

// One step in getting a gang: many names that are granted all or none, and then follow an exclusive
// lease until it ends. Each step gives the GangState, but see Confirm. See docs/gangs.md.
struct GangStep {
  struct Begin {  // It does nothing if the lease has this gang already.
    // With initializers here, GCC would give the variant no default constructor.
    std::uint32_t size;
    Millis wait;
  };
  struct Add {  // In any order. The gang joins its members' wait queues once it has them all.
    std::uint32_t first = 0;  // Its index among all the members, which are in byte order.
    Bytes names;              // See pack_name().
  };
  // Grants the gang if its offer has come in every wait queue. Busy if it could not wait for some
  // name.
  struct Confirm {};
  struct Cancel {};  // It does nothing once the gang is granted.

  Handle lease;
  Opaque<struct GangDigestTag> digest;  // Of all the names.
  std::variant<Begin, Add, Confirm, Cancel> step;
};

using LeaseOperation = std::variant<Renew, Acquire, AcquireAll, Confirm, Release, Transfer, Redeem,
                                    Revoke, ClearWaitQueue, HandOff, Adopt, SetValue, Cordon,
                                    Uncordon, Preempt, GangStep, RecordWrite, AcquireSome>;

struct Condition {  // Met when a Validate would say that the token is current.
  Bytes name;
  Token token;
};

// The operation's own result if the condition is met, and otherwise kConditionFailed. That changes
// nothing, except that it ends the place of a Confirm.
struct Conditional {
  Condition condition;
  LeaseOperation operation;
};

// Names one request among all those of a principal, whichever client sends it.
struct IdempotencyKey {
  struct Id {  // Secrets, so that the log holds only their hashes.
    Secret low;
    Secret high;

    friend bool operator==(Id, Id) = default;
  };
  Id id;
  nopaxos::Date date;  // When the key was made. Every attempt has the same.
  Opaque<struct RequestHashTag> request;
  Nonce salt;  // Of the secrets that this attempt asks for. The machine only records it.
};

// From cluster version 3 on, this salt has a meaning in a Relay of a Confirm, and in Recorded.
inline constexpr Nonce kNoSalt{};

// An operation that a gateway sends for one of its callers. An acquire counts as that of a new
// client, so callers contend with each other. With no key, the result is the operation's own.
//
// With a key it is Recorded or KeyRefused, and the operation runs only if the key is new. But while
// the recorded result is Queued, a Confirm or a Release of that waiter runs too, and replaces it.
// So does an acquire with a wait, while the result is that the cluster grants nothing yet, and a
// commit while the result is CommitDeferred.
//
// From cluster version 3 on, the acquire also runs again if its place has ended and its wait has
// not. A Confirm with kNoSalt asks to be told of that: it then fails as kGone, and records nothing.
struct Relay {
  LeaseOperation operation;
  std::optional<IdempotencyKey> key;
  std::optional<Condition> condition;  // As in a Conditional.
  Bytes host{};                        // The caller's IP address, as in an Actor.
};

using Operation =
    std::variant<Renew, Acquire, AcquireAll, Confirm, Release, Transfer, Redeem, Revoke, Resolve,
                 Administer, ClearWaitQueue, ShortenWait, Relay, HandOff, Adopt, SetValue, Cordon,
                 Uncordon, Preempt, Conditional, GangStep, RecordWrite, AcquireSome, ShortenWaits>;

// A visitor of operations names each, and has no default case. So a new one cannot be overlooked.
template <class Given, class... Kinds>
concept OneOf = (std::same_as<Given, Kinds> || ...);

// Requests.

// Takes effect at most once: every copy gets the first one's result, until that is acknowledged.
struct Write {
  ClientId client;
  RequestNumber number;        // Above `acknowledged`, by at most kMaxInFlight.
  RequestNumber acknowledged;  // The client is finished with every write up to this one.
  Operation operation;
};

// Registered, for this connection only. Copies with the same nonce get the same identity.
struct Register {
  Nonce nonce;
};

// A Register for a client that has come to use a handle. If that is live, there is room for it
// beyond the limit and the quota of clients: see kHoldersReserve.
struct RegisterHolder {
  Nonce nonce;
  Handle handle;
};

// What a frontend makes of either of those. It replaces any `host` that a client gives.
struct RegisterFrom {
  Nonce nonce;
  std::optional<Handle> handle;
  Bytes host;  // The IP address that the request came from, as in an Actor.
};

// Farewell: the client and its results are forgotten. Its leases stay.
struct Goodbye {
  ClientId client;
};

// KeptAlive. Renews some of a client's leases, and shows that some of its waiters are alive. It
// names them by their seats in one of the client's groups. See docs/internals/keep-alives.md.
//
// It takes effect at most once, and never after a later one for its group. It needs no write
// number and no room for a result, so the client's other requests cannot hold it back.
struct KeepAlive {
  struct Join {  // The seat is this handle's from now on, or is empty if the handle is not live.
    Seat seat = 0;
    Handle handle;
  };
  ClientId client;
  Beat beat;
  RequestNumber acknowledged;  // As in a Write.
  std::uint32_t group = 0;
  std::vector<Join> joins;
  SeatMask leases;   // Each is renewed, as by a Renew with no TTL.
  SeatMask waiters;  // Each is heard from, as by a Confirm, but is never granted.
};

// Reads change nothing, so they need no client, number or stored result: just send them again.

struct Get {  // Lease, with no holders if the name is free.
  Bytes name;
  Token after;  // Only the holders with higher tokens are listed. All are counted.
};

// Inspected: a Get that also tells of the waiters, and of who made each claim.
struct Inspect {
  Get get;
  bool only_waiters = false;  // Then `after` applies to their places.
};

struct ReadGang {  // GangPage.
  Bytes name;      // Of its lease.
  std::uint32_t first = 0;
  std::uint32_t count = kMaxPartNames;  // At most that.
};

struct ListActions {  // Actions, whose numbers are above `after`.
  std::uint64_t after = 0;
};

// Actions, as for a ListActions, but those of the cluster key that it no longer gives. Their
// numbers have gaps where other principals' actions were.
struct ListOlderActions {
  std::uint64_t after = 0;
};

struct List {  // Page, of the names in use that start with `prefix` and sort after `after`.
  Bytes prefix;
  Bytes after;
};

struct Validate {  // Validity.
  Bytes name;
  Token token;
};

struct ListPrincipals {  // Principals, whose names sort after `after`.
  Bytes after;
};

// Changes, to the names that start with `prefix`; or HistoryGone. To go on watching, send it again
// with `after` set to their `through`: at once if there are `more`, and otherwise after a pause.
struct Watch {
  Bytes prefix;
  std::optional<Revision> after;  // By default the newest, so the answer only says where to start.
};

enum class Subject : std::uint8_t {
  kChanges,  // As for a Watch.
  kNames,    // As for a List: each name in use, with its oldest holder.
  kHolders,  // Every holder that a change has begun and none has ended.
  kLast = kHolders
};

// Piece, or HistoryGone: the first records under `prefix` whose positions are after `after`, and
// not after `until`. It is also the query of a stream's pulls. See streams.h.
//
// A read of changes with an `until` and no `after` has no records. Its `more` says that a request
// up to that change may yet cause some, as when a gang's members have not all followed its lease.
struct ReadRange {
  Subject subject = Subject::kChanges;
  Bytes prefix;
  Bytes after;  // If empty: before all names, or at the newest change.
  Bytes until;  // If empty, the range has no end.
};

using Request = std::variant<Write, Register, Goodbye, Get, List, Validate, ListPrincipals, Watch,
                             RegisterHolder, KeepAlive, ReadRange, RegisterFrom, Inspect,
                             ListActions, ReadGang, ListOlderActions, RecordRead>;

}  // namespace tidelock::leases
