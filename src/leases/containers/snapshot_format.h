// From cluster version 2 on, a snapshot begins with its ClusterConfig (see put_snapshot_config) and
// its PastLimits. The rest is a run of records, each a RecordKind and then, in the wire encoding:
//
//   kHeader   a SnapshotHeader; first, and only once
//   kClaim    a Position, a name and a ClaimState
//   kClient   a Position and a ClientState
//   kGuest    the same, for a Client that is a guest
//   kAccount  a Position and an Account
//   kChange   a Change; in the order of their revisions
//   kBound    the number of a run of claims, and its LeaseTime in ExpiryIndex; all, in order
//   kEndedTtl Registrar::ended_ttl(), unless that is zero
//   kAnchorWait      a space's name and a LeaseTime, for each of AnchorWaits; from version 5 on
//   kReceiptShapes   the TableShapes of the next two, before those; only if there was a receipt
//   kReceipt         a Position and a PlainReceipt
//   kWaitsReceipt    a Position and a Receipt that has a wait; only from cluster version 3 on
//   kForgottenDates  a Position and a ForgottenDates
//   kGroupShape      the TableShape of the next, before those; only if there was a group
//   kGroup           a Position and a SeatGroup
//   kChangeRecord    a ChangeRecord; after every kChange, which are those made at version 1
//   kExplainedChange an ExplainedChange, among those; only from cluster version 4 on
//   kRevokedEnd      a RevokedEnd, among those; only from cluster version 5 on
//   kHistoryMarks    History::marks(), unless there is none
//   kClaimFrom       as kClaim, with a SavedProvenance after the Position
//   kClientFrom      as kClient, with its host and whether it is a guest after the Position
//   kAuditContext         an AuditState; only from cluster version 2 on
//   kSideShape       the number of a table in State::each_side_table(), and its TableShape
//   kSideRow         a Position, such a number, and a row of that table; after its shape
//   kLanes           a SavedLanes, before any claim; only once the names have been spread
//   kLane            the number of the lane whose claims and bounds follow; at first, home's
//   kRecordStore     see records/rows.h; only from cluster version 4 on
//   kCountedAccount  a Position and a CountedAccount; only in backups of format 6
//
// The others come in any order. Every index is rebuilt from them.
#pragma once

#include <cstdint>

#include "leases/lease_clock.h"
#include "leases/operations/operations.h"

namespace tidelock::leases {

enum class RecordKind : std::uint8_t {
  kHeader,
  kClaim,
  kClient,
  kCountedAccount,
  kChange,
  kBound,
  kEndedTtl,
  kAccount,
  kGuest,
  kReceiptShapes,
  kReceipt,
  kForgottenDates,
  kGroupShape,
  kGroup,
  kChangeRecord,
  kHistoryMarks,
  kClaimFrom,
  kClientFrom,
  kAuditContext,
  kSideShape,
  kSideRow,
  kWaitsReceipt,
  kDoubt,
  kRivalTimes,
  kLanes,
  kLane,
  kRecordStore,
  kExplainedChange,
  kRevokedEnd,
  kAnchorWait,
  kLast = kAnchorWait
};

// No real count or time comes near this, and below it none can overflow.
inline constexpr std::int64_t kImplausible = std::int64_t{1} << 62;

using Position = std::uint32_t;  // Of a row in its table.

struct TableShape {
  std::uint32_t rows = 0;
  Position end = 0;          // No row has ever been here or beyond.
  Position gc_position = 0;  // The next to be looked at.
};

struct SnapshotHeader {
  LeaseTime now;
  std::optional<Duration> highest_reading;
  Token revision;
  ClientId last_client;
  PrincipalId last_principal = 0;
  TableShape claims;
  TableShape clients;
  TableShape principals;
  Revision forgotten;  // The changes kept are those after this, and up to the newest.
  Revision newest;
  LeaseTime grants_from;
  Token loss;
};

}  // namespace tidelock::leases
