#include "frontend/backlog.h"

#include <algorithm>

#include "base/check.h"

namespace tidelock::frontend {
namespace {

// Renewals get as much as the other calls until they wait this long, and then this many times as
// much. A renewal that waits lets later renewals of its lease share one request. So renewals shed
// their own excess, and the other calls, which cannot, are not starved into timeouts.
constexpr Duration kUrgentAfter = 150ms;
constexpr std::int32_t kUrgentWeight = 7;
// Equal turns would starve a scheduler, which asks several times as much as a runner, into
// timeouts. So a host whose other calls are this late gets a longer turn. Among many hosts a flood
// gains little.
constexpr Duration kLateAfter = 1s;
constexpr std::int32_t kLateWeight = 8;
// With more hosts than this, each may still use this fraction of the window.
constexpr std::size_t kSmallestShare = 64;

// A queue whose first call has waited this long takes no more, unless the queue is short. So an
// outage does not turn away a runner's few renewals.
constexpr Duration kRefuseAfter = 2s;
constexpr std::uint32_t kShortQueue = 64;

// A second's worth may go at once, as it does when a stall ends.
constexpr Duration kBurst = 1s;

std::uint32_t rate_of(const Account& account) {
  return std::max(std::min(account.rate, account.allowance), 1U);
}

Instant refill_at(const Account& account) { return account.bucket.full_at - kBurst; }

}  // namespace

Backlog::Backlog(std::uint32_t max_cost, const Entropy& entropy)
    : max_cost_(max_cost), flows_(entropy), connections_(entropy) {
  for (FairNode& tier : tiers_) {
    lanes_.emplace_back(&tier);
    lanes_.emplace_back(&tier);
  }
}

// Otherwise room would go to whichever call came first after an answer, and a host that asks seldom
// could lose for ever. Such calls add at most one for each unit of the window.
bool Backlog::reserves_room_for(const Flow& flow) const {
  return flow.open_calls == 0 && busy_flows_ < std::max<std::size_t>(window_.full, kSmallestShare);
}

// A queue may grow as long as the space that is left (Choudhury and Hahne, 1998). So however many
// queues are long, some space is left for the short ones. The same rule then divides a host's space
// among its connections.
bool Backlog::has_room(const Flow& flow, nopaxos::ConnectionId connection, bool urgent,
                       Instant now) const {
  const Flow::Queue& queue = flow.queues[urgent];
  if (is_operator(*flow.account)) return queue.cost < max_cost_;
  if (queue.cost + queued_ >= max_cost_) return reserves_room_for(flow);
  const ConnectionQueue* own = connections_.find(queue, connection);
  if (own == nullptr) return true;
  if (own->cost + queue.cost + queued_ >= max_cost_) return false;
  return own->cost < kShortQueue || now - own->first->began_at < kRefuseAfter;
}

void Backlog::push(Flow& flow, Call& call) {
  call.stage = Call::Stage::kQueued;
  call.flow = &flow;
  connections_.push(flow.queues[call.urgent], call);
  flow.account->queued += call.cost;
  queued_ += call.cost;
  if (flow.open_calls++ == 0) ++busy_flows_;
  schedule(flow);
}

Tier Backlog::tier_of(const Flow& flow) const {
  const bool privileged = is_operator(*flow.account);
  const std::size_t hosts =
      privileged ? kSmallestShare : std::clamp<std::size_t>(flows_.active(), 1, kSmallestShare);
  if (flow.in_flight > window_.full / hosts) return privileged ? kWithinShare : kBeyondShare;
  return privileged ? kOperatorTier : kWithinShare;
}

bool Backlog::is_open(Tier tier) const {
  const std::uint32_t window = tier == kWithinShare ? window_.full : window_.without_queue;
  return tier == kOperatorTier || in_flight_ - outside_window_ < window;
}

// Puts the flow's queues into the tier that the flow now belongs to.
void Backlog::schedule(Flow& flow) {
  const Tier tier = tier_of(flow);
  for (const bool urgent : {false, true}) {
    Flow::Queue& queue = flow.queues[urgent];
    if (queue.first == nullptr) continue;
    FairNode& principal = flow.account->nodes[tier][urgent];
    if (!principal.is_linked()) principal.set_parent(lanes_[2 * tier + (urgent ? 1 : 0)]);
    queue.activate(principal);
  }
}

Call* Backlog::pop(Instant now) {
  std::erase_if(over_rate_, [&](Account* account) {
    if (now >= refill_at(*account)) set_over_rate(*account, false);
    return !account->over_rate;
  });
  for (const Tier tier : {kOperatorTier, kWithinShare, kBeyondShare}) {
    if (!tiers_[tier].has_work() || !is_open(tier)) continue;
    Call& call = take(static_cast<Flow::Queue&>(tiers_[tier].pick()), now);
    call.outside_window = tier == kOperatorTier;
    if (call.outside_window) outside_window_ += call.cost;
    if (tier == kWithinShare) record_wait(call, now);
    if (call.urgent) {
      const bool late = now - call.began_at > kUrgentAfter;
      lanes_[2 * tier + 1].set_quantum(FairNode::kQuantum * (late ? kUrgentWeight : 1));
    } else {
      const bool late = now - call.began_at > kLateAfter;
      call.flow->queues[0].set_quantum(FairNode::kQuantum * (late ? kLateWeight : 1));
    }
    return &call;
  }
  if (queued_ == 0) usual_wait_ = {};
  pressure_ = in_flight_ * 2 >= window_.full ? Pressure::kWindowFull : Pressure::kBeyondShare;
  if (std::ranges::none_of(tiers_, &FairNode::has_work)) pressure_ = Pressure::kNone;
  return nullptr;
}

Call& Backlog::take(Flow::Queue& queue, Instant now) {
  Call& call = connections_.pop(queue);
  Flow& flow = *queue.flow;
  Account& account = *flow.account;
  queue.charge(call.cost);
  if (queue.first == nullptr) queue.deactivate();
  account.queued -= call.cost;
  queued_ -= call.cost;
  flow.in_flight += call.cost;
  in_flight_ += call.cost;
  schedule(flow);

  if (const std::uint32_t rate = rate_of(account); rate != leases::kUnlimited) {
    account.bucket.full_at =
        std::max(account.bucket.full_at, now) + Duration(1s) * call.cost / rate;
    if (now < refill_at(account)) {
      set_over_rate(account, true);
      over_rate_.push_back(&account);
    }
  }
  return call;
}

void Backlog::record_wait(const Call& call, Instant now) {
  constexpr int kSamples = 32;
  // A call that waited for its rate, or behind its own host's calls, says nothing of other hosts.
  if (call.flow->account->over_rate || call.flow->queues[call.urgent].cost >= kShortQueue) return;
  usual_wait_[call.urgent] += (now - call.began_at - usual_wait_[call.urgent]) / kSamples;
}

void Backlog::set_over_rate(Account& account, bool over) {
  account.over_rate = over;
  for (auto& tier : account.nodes) {
    for (FairNode& node : tier) over ? node.suspend() : node.resume();
  }
}

void Backlog::finish(Call& call) {
  Flow& flow = *call.flow;
  check_ge(flow.in_flight, call.cost, "a call in flight counts against its flow");
  flow.in_flight -= call.cost;
  in_flight_ -= call.cost;
  if (call.outside_window) outside_window_ -= call.cost;
  if (--flow.open_calls == 0) --busy_flows_;
  call.flow = nullptr;
  schedule(flow);
}

Instant Backlog::next_refill() const {
  Instant next = kNever;
  for (const Account* account : over_rate_) next = std::min(next, refill_at(*account));
  return next;
}

}  // namespace tidelock::frontend
