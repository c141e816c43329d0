#pragma once

#include <array>
#include <vector>

#include "frontend/connection_queues.h"
#include "frontend/flow_table.h"
#include "frontend/window_control.h"

namespace tidelock::frontend {

// The calls that wait for room in the window, and the order in which they get it:
//
//   1. the operator's calls, whether or not there is room;
//   2. hosts within their share of the window, and then the other hosts;
//   3. renewals, confirmations and releases, which get half, or nearly all once they have to wait;
//   4. principals in turn, each within its rate;
//   5. a principal's hosts in turn;
//   6. a host's connections in turn.
//
// Turns are charged by cost, not by calls.
class Backlog {
 public:
  Backlog(std::uint32_t max_cost, const Entropy& entropy);
  Backlog(const Backlog&) = delete;
  Backlog& operator=(const Backlog&) = delete;

  [[nodiscard]] FlowTable& flows() { return flows_; }
  [[nodiscard]] const FlowTable& flows() const { return flows_; }
  void set_window(Window window) { window_ = window; }

  // Whether the flow has no call here, and may add one however many the other flows have.
  [[nodiscard]] bool reserves_room_for(const Flow& flow) const;
  // Whether a call may join that queue. If not, the call could not be served in useful time.
  [[nodiscard]] bool has_room(const Flow& flow, nopaxos::ConnectionId connection, bool urgent,
                              Instant now) const;
  void push(Flow& flow, Call& call);
  // The next call to forward, if the window and the rates allow any. It then counts as in flight.
  [[nodiscard]] Call* pop(Instant now);
  void finish(Call& call);  // A call in flight has been answered or abandoned.

  // How long the calls of hosts with short queues are waiting here.
  [[nodiscard]] Duration usual_wait(bool urgent) const { return usual_wait_[urgent]; }
  // When a principal that is over its rate may continue.
  [[nodiscard]] Instant next_refill() const;
  [[nodiscard]] std::uint64_t queued() const { return queued_; }
  [[nodiscard]] std::uint64_t in_flight() const { return in_flight_; }
  // As the last pop() left it. Calls that wait for their rate put no pressure on the window.
  [[nodiscard]] Pressure pressure() const { return pressure_; }
  [[nodiscard]] bool window_is_full() const { return queued_ + in_flight_ >= window_.full; }

 private:
  [[nodiscard]] Tier tier_of(const Flow& flow) const;
  [[nodiscard]] bool is_open(Tier tier) const;
  void schedule(Flow& flow);
  void record_wait(const Call& call, Instant now);
  void set_over_rate(Account& account, bool over);
  [[nodiscard]] Call& take(Flow::Queue& queue, Instant now);

  std::uint32_t max_cost_;
  Window window_;
  Pressure pressure_ = Pressure::kNone;
  ByUrgency<Duration> usual_wait_{};
  std::uint64_t queued_ = 0;
  std::uint64_t in_flight_ = 0;
  // The part of `in_flight_` that did not wait for room. It takes none either, or else one operator
  // who keeps a costly call in flight could fill a small window for ever.
  std::uint64_t outside_window_ = 0;
  std::size_t busy_flows_ = 0;  // Those with a call that is queued or in flight.

  std::array<FairNode, kTiers> tiers_;
  std::deque<FairNode> lanes_;  // Two for each tier, by urgency.
  FlowTable flows_;
  ConnectionQueues connections_;
  std::vector<Account*> over_rate_;
};

}  // namespace tidelock::frontend
