// Who may do what. A principal is a name for some programs that share a key.
#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "leases/limits.h"
#include "protocol/batch.h"

namespace tidelock::leases {

inline constexpr std::size_t kMaxPrincipals = 1000;
inline constexpr std::size_t kMaxPrincipalName = 64;
inline constexpr std::size_t kMaxPermits = 16;       // For one principal,
inline constexpr std::size_t kMaxPermitBytes = 700;  // and the total length of their prefixes.

// A credential decides a key. It is a principal's id, plus kGeneration times a serial number.
//
// Whatever the replicated state counts, it counts again once writes have been lost. So a serial
// number comes from outside, with the request that makes the key: the date, and random bits. Ids
// may then repeat in another history, but credentials do not.
using PrincipalId = std::uint16_t;
using Serial = std::uint64_t;
inline constexpr std::uint64_t kGeneration = std::uint64_t{1} << 16;
inline constexpr Serial kLastSerial = (Serial{1} << 48) - 1;

constexpr Serial fresh_serial(std::uint32_t seconds, std::uint16_t random) {
  return Serial{seconds} << 16 | random;
}
// A principal's serial numbers must rise, even if an earlier one came from a clock that was ahead.
// Then the step is what is fresh.
constexpr Serial serial_after(Serial present, Serial fresh) {
  constexpr Serial kLongestStep = Serial{1} << 24;
  return fresh > present ? fresh : present + 1 + fresh % kLongestStep;
}
constexpr nopaxos::Credential credential_of(PrincipalId id, Serial serial) {
  return {serial * kGeneration + id};
}
constexpr Serial serial_of(nopaxos::Credential credential) {
  return credential.value / kGeneration;
}
constexpr PrincipalId principal_of(nopaxos::Credential credential) {
  return credential.value % kGeneration;
}

// An accepted loss suspends every principal, since the lost writes may have ended its key. That key
// becomes the previous one, with no grace, and the newest gets this serial number, for which no key
// is issued. This needs no new field, so servers of every cluster version refuse a suspended key.
inline constexpr Serial kSuspended = fresh_serial(0, 0xffff);
constexpr bool is_suspended(nopaxos::Credential newest) { return serial_of(newest) == kSuspended; }
// A restore suspends every principal too, with this as the previous key. Every set of disks that is
// made from it begins alike, so a key of its first state would work again after a revocation.
inline constexpr Serial kNeverIssued = kSuspended - 1;

// Whoever has the cluster key. It may do anything, and it alone manages principals.
inline constexpr nopaxos::Credential kOperator{0};
inline constexpr std::string_view kOperatorsName = "operator";  // As an actor.

// A new cluster has this one principal, with id 1, the right to hold any name, and kFleetQuota.
// A cluster that began at version 1 gave it kUsualQuota.
inline constexpr std::string_view kDefaultPrincipal = "default";

// Each includes the ones before it.
enum class Right : std::uint8_t {
  kRead,   // Get, List and Validate, and reading the records of a space of that name.
  kHold,   // Acquire, and all that is done with a handle.
  kAdmin,  // Revoke, ClearWaitQueue, Cordon, Uncordon and Preempt, and writing those records.
  kLast = kAdmin
};

constexpr std::string_view name(Right right) {
  return right == Right::kRead ? "read" : right == Right::kHold ? "hold" : "admin";
}

struct Permit {
  Right right = Right::kRead;
  Bytes prefix;  // Of the names that it covers. Empty for all.
};

inline constexpr std::uint32_t kUnlimited = std::numeric_limits<std::uint32_t>::max();

struct Quota {
  std::uint32_t clients = kUnlimited;
  std::uint32_t leases = kUnlimited;  // Waiters and tickets count too.
  std::uint32_t waiters = kUnlimited;
  // In units of a renewal's cost a second; see cost_of(). These are enforced in front of the
  // sequencer, so that the excess never reaches the log.
  std::uint32_t rate = kUnlimited;
  std::uint32_t connection_rate = kUnlimited;  // So that one runaway cannot use up `rate`.
  std::uint32_t results = kUnlimited;  // Beyond it, each client has only its own ResultReserve.
  // Nothing can end a lease early, so this is how long a leaked key can keep a name after it has
  // been revoked. A longer TTL is denied.
  Millis ttl = Millis::max();
  Millis wait = Millis::max();  // A longer wait is cut short, and the libraries then join again.
};

// For an added principal: room for 30,400 clients with 1.4 million leases, in a burst of three
// times 250,000 operations a second at a mean cost of up to 2. The counts stop well short of the
// default Limits of every release.
inline constexpr Quota kUsualQuota{.clients = 100'000,
                                   .leases = 2'000'000,
                                   .waiters = 100'000,
                                   .rate = 1'500'000,
                                   .connection_rate = 20'000,
                                   .results = 500'000,
                                   .ttl = 1h,
                                   .wait = 24h};

// Room for the fleet that kNewClusterLimits describes, with some left for other principals. The
// rate is twice 2.5 million operations a second at a mean cost of 2.
inline constexpr Quota kFleetQuota{.clients = 2'500'000,
                                   .leases = 22'000'000,
                                   .waiters = 750'000,
                                   .rate = 10'000'000,
                                   .connection_rate = 500'000,
                                   .results = 5'000'000,
                                   .ttl = kUsualQuota.ttl,
                                   .wait = kUsualQuota.wait};

struct Policy {
  std::vector<Permit> permits;
  Quota quota;

  [[nodiscard]] bool allows(Right right, ByteView name) const {
    for (const Permit& permit : permits) {
      if (permit.right >= right && name.starts_with(permit.prefix)) return true;
    }
    return false;
  }
  // Not a null view, on which glibc's memcmp for AVX-512 is very slow, though it compares nothing.
  [[nodiscard]] bool allows_all(Right right) const { return allows(right, ""); }
};

}  // namespace tidelock::leases
