// A snapshot is a run of records, each a RecordKind and then, in the wire encoding:
//
//   kHeader   a SnapshotHeader; first, and only once
//   kClaim    a name and a ClaimState
//   kClient   a Client
//   kAccount  an Account
//
// The others come in any order. Every index is rebuilt from them.
#pragma once

#include <cstdint>

#include "leases/lease_clock.h"
#include "leases/operations.h"

namespace tidelock::leases {

enum class RecordKind : std::uint8_t { kHeader, kClaim, kClient, kAccount, kLast = kAccount };

struct SnapshotHeader {
  LeaseClock clock;
  Token revision;
  ClientId last_client;
  PrincipalId last_principal = 0;
  std::uint64_t claims = 0;
  std::uint64_t clients = 0;
  std::uint64_t principals = 0;
};

}  // namespace tidelock::leases
