// What a frontend says about itself to operators and tests.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "frontend/call.h"
#include "frontend/latencies.h"
#include "leases/operations/principal.h"

namespace tidelock::frontend {

// Stands for all keys that are not in force. No principal has this id.
inline constexpr leases::PrincipalId kStrangers = leases::kGeneration - 1;

// How much a principal, or one of its hosts, asked lately, refused calls included.
struct Usage {
  leases::PrincipalId principal = 0;
  Host host{};             // All zero for a whole principal.
  std::uint64_t rate = 0;  // In units of cost a second. A renewal costs 1.
};
inline constexpr std::size_t kBusiest = 5;

// Adds `usage` to a list of the busiest, which stays sorted and at most kBusiest long.
void rank(std::vector<Usage>& busiest, const Usage& usage);

struct Stats {
  bool in_service = false;  // It is getting answers, and is not draining.
  bool draining = false;

  std::uint64_t calls = 0;            // That it took on.
  std::uint64_t copies_absorbed = 0;  // Clients' retries of calls that were still open.
  std::uint64_t copies_answered = 0;  // Clients' retries that it answered from memory.
  std::uint64_t deferrals = 0;        // Of calls that it had taken on.
  std::uint64_t refused_overloaded = 0;
  std::uint64_t refused_over_rate = 0;
  std::uint64_t delayed_over_rate = 0;  // Taken on, to wait for their principal's rate.
  std::uint64_t resent = 0;             // To a sequencer, after a loss or a change of session.

  std::uint64_t backlog = 0;  // These three are in units of cost.
  std::uint64_t in_flight = 0;
  std::uint64_t window = 0;
  Latencies latencies;  // From the first copy of a call to its answer.
  std::vector<Usage> busiest_principals;
  std::vector<Usage> busiest_hosts;
  // A report numbers its fields by position, and a frontend of 0.4.0 still fills in these two.
  std::uint64_t old_clients = 0;
  std::vector<Usage> old_client_hosts;
  std::uint64_t watchers = 0;
  std::uint64_t stream_datagrams = 0;  // To clients.
  std::uint64_t pushes_repeated = 0;

  Stats& operator+=(const Stats& other);  // For the threads of one process.
};

}  // namespace tidelock::frontend
