// Who may do what. A principal is a name for some programs that share a key.
#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "nopaxos/batch.h"

namespace tidelock::leases {

inline constexpr std::size_t kMaxPrincipals = 1000;
inline constexpr std::size_t kMaxPrincipalName = 64;
inline constexpr std::size_t kMaxPermits = 16;       // For one principal,
inline constexpr std::size_t kMaxPermitBytes = 700;  // and the total length of their prefixes.

// A credential is a principal's id, which is never reused, plus kGeneration for each rotation.
using PrincipalId = std::uint16_t;
inline constexpr std::uint64_t kGeneration = std::uint64_t{1} << 16;
inline constexpr nopaxos::Credential kLastCredential{kGeneration * kGeneration - 1};

constexpr PrincipalId principal_of(nopaxos::Credential credential) {
  return credential.value % kGeneration;
}

// Whoever has the cluster key. It may do anything, and it alone manages principals.
inline constexpr nopaxos::Credential kOperator{0};

// A new cluster has this one principal, with id 1, every right and no quota.
inline constexpr std::string_view kDefaultPrincipal = "default";

// Each includes the ones before it.
enum class Right : std::uint8_t {
  kRead,   // Get, List and Validate.
  kHold,   // Acquire, and all that is done with a handle.
  kAdmin,  // Revoke.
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
  // Calls a second. The sequencer enforces these, so that the excess never reaches the log.
  std::uint32_t rate = kUnlimited;
  std::uint32_t connection_rate = kUnlimited;  // So that one runaway cannot use up `rate`.
};

struct Policy {
  std::vector<Permit> permits;
  Quota quota;

  [[nodiscard]] bool allows(Right right, ByteView name) const {
    for (const Permit& permit : permits) {
      if (permit.right >= right && name.starts_with(permit.prefix)) return true;
    }
    return false;
  }
};

}  // namespace tidelock::leases
