// The backlog's records: one for each principal, and one for each of its hosts.
#pragma once

#include <array>
#include <cstdint>

#include "base/rate_limit.h"
#include "frontend/call.h"
#include "frontend/fair_tree.h"
#include "leases/principal.h"

namespace tidelock::frontend {

// A lower tier is served only when the higher ones have nothing to forward.
enum Tier : std::uint8_t {
  kOperatorTier,
  kWithinShare,  // Hosts that have less than their share of the window in flight.
  kBeyondShare,
  kTiers,
};

// Each array of two is indexed by Call::urgent.
template <class T>
using ByUrgency = std::array<T, 2>;

struct Account {
  explicit Account(leases::PrincipalId principal) : id(principal) {}

  leases::PrincipalId id;
  // From the principal's quota. The rates are in units of cost a second.
  std::uint32_t rate = leases::kUnlimited;
  std::uint32_t connection_rate = leases::kUnlimited;
  nopaxos::Credential oldest_key;
  std::uint64_t listed_in_round = 0;

  std::uint32_t allowance =
      leases::kUnlimited;  // This frontend's part of `rate`, while it is short.
  RateLimit bucket;
  RateLimit hellos;
  bool over_rate = false;  // Its calls wait for the bucket.

  std::uint64_t queued = 0;   // In units of cost.
  std::uint64_t arrived = 0;  // The same, since demands were last measured.
  std::uint64_t asked = 0;    // The same with all refused calls, since the last ranking.
  std::array<ByUrgency<FairNode>, kTiers> nodes;
};

// One principal's calls from one host.
struct Flow {
  struct Queue : FairNode {
    Flow* flow = nullptr;
    ConnectionQueue* first = nullptr;  // The connection whose turn it is.
    ConnectionQueue* last = nullptr;
    std::uint32_t cost = 0;
  };

  Account* account = nullptr;  // Null while the record is free.
  Host host{};
  std::uint32_t open_calls = 0;
  std::uint32_t in_flight = 0;  // In units of cost.
  std::uint64_t arrived = 0;    // The same, since the last scan.
  ByUrgency<Queue> queues;
};

}  // namespace tidelock::frontend
