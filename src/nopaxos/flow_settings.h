#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "protocol/priority.h"

namespace tidelock::nopaxos {

// The numbers of flow control (docs/internals/frontends.md). None affects safety, and the simulator
// draws them from its seed. Amounts of work are in units of cost, in which a renewal costs 1.
struct FlowSettings {
  // ---- At each frontend, for each priority

  // The most that is forwarded and not answered, like etcd's MaxInflightMsgs. A fast group
  // multiplies it (sequencer/window.h).
  ByPriority<std::uint32_t> window{4096, 4096};
  std::uint32_t max_backlog = 1 << 18;  // Waiting for room in the window.
  std::uint32_t backlog_shares = 8;     // One host may fill 1/N of the backlog's free space.
  std::uint32_t urgent_shares = 16;     // One host may fill 1/N of the urgent window.
  // The hosts that have calls divide the ordinary window equally, into at most this many shares.
  std::uint32_t ordinary_shares = 64;
  // What one principal, host or connection may forward while the others wait. A usual batch takes
  // one turn, so well-behaved clients are served first come, first served.
  std::uint32_t turn = 64;
  // A host that waits longer for each turn cannot renew 1,000 leases of 3 s before they expire.
  Duration slow_turn = 150ms;
  std::size_t max_flows = 1 << 19;  // Beyond this, a principal's new connections share one queue.

  // ---- Replies to clients

  std::uint32_t advice_samples = 128;  // The advised timeout follows about this many calls.
  Duration shortest_advice = 200us;
  std::uint32_t deferral_factor = 4;  // A late call is deferred for this many times its delay.
  // A client's second copy comes about this late, so a deferral saves nothing on a shorter delay.
  Duration least_deferred = 10ms;
  Duration longest_crossing = 20ms;  // See Frontend::on_copy.
  std::size_t remembered_answers = 1 << 13;
  std::size_t route_length = 3;  // At most 3, so that a Route fits beside the largest answer.

  // ---- The link to the sequencer

  // A frontend drops a queued or lost call when its client has sent no copy for this long.
  Duration abandon_after = 800ms;

  // ---- Principals' rates

  Duration list_interval = 250ms;          // Between two lists of the principals.
  Duration list_interval_per_page = 20ms;  // A longer list is read less often.
  Duration demand_period = 100ms;  // Over which a frontend measures what each principal asks for.
  Duration rate_burst = 1s;        // This much of a rate may be used at once, as after a stall.
  // For all keys that are not in force, together: enough to tell their owners so.
  std::uint32_t strangers_rate = 1000;

  // ---- At the sequencer

  std::uint32_t ordinary_first_every = 8;  // One batch in N takes ordinary requests first.
};

}  // namespace tidelock::nopaxos
