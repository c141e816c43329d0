// What the router gives a lane to do. Each task gives any number of changes, and one reply.
#pragma once

#include <cstdint>
#include <span>

#include "leases/machine/keeper.h"
#include "leases/machine/pacing.h"
#include "leases/tables/principal_table.h"
#include "leases/tables/short_write.h"
#include "nopaxos/state_machine.h"

namespace tidelock::leases {

// Begins a slot: moves the lane's time, and clears away what has expired. Its reply is empty.
struct OpenTask {
  LeaseTime before;
  Now now;
  WallTime date;
  std::size_t requests = 0;  // In the whole slot.
  nopaxos::OutputSink* out = nullptr;
};

// A write that is valid, and that the client table has let through. It gives its encoded Result.
struct WriteTask {
  ShortOperation operation;
  nopaxos::Caller caller;
  const Account* account = nullptr;
  const nopaxos::Request* request = nullptr;
  Token token{};  // The one that it may issue, in a side lane.
  PackedHost host{};
};

// One lane's share of a KeepAlive. It gives a SeatReport.
struct SeatTask {
  Keeping who;
  const nopaxos::Request* request = nullptr;
  std::span<const SeatVisit> visits;
};

// A Get, an Inspect or a Validate that is valid and permitted. It gives its encoded Result.
struct ReadTask {
  const nopaxos::Request* request = nullptr;
  const Request* decoded = nullptr;  // Null if the lane must decode it.
  ShortHash hash = 0;                // Of its name.
  bool may_repeat = true;            // See RepeatedReads.
};

// Each of these two gives the number of the lane's waiters, and then its Notices since the last.
struct CloseTask {};  // Ends a slot, with the sweep that its requests have paid for.
struct GcTask {       // Follows that, in the home lane.
  std::size_t steps = 0;
};

struct SentNotice {
  nopaxos::ConnectionId connection;
  ByteView notice;  // Encoded.
};

}  // namespace tidelock::leases
