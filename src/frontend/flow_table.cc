#include "frontend/flow_table.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace tidelock::frontend {
namespace {

constexpr Duration kScanPeriod = 1s;

}  // namespace

std::size_t FlowTable::Hash::operator()(const Key& key) const {
  const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(key.host);
  return mix(mix(words[0], words[1]), key.principal);
}

Flow& FlowTable::of(Account& account, const Host& host) {
  if (const auto found = index_.find(Key{account.id, host}); found != index_.end()) {
    return *found->second;
  }
  if (index_.size() >= kMaxFlows && host != Host{}) return of(account, Host{});

  if (free_.empty()) free_.push_back(&flows_.emplace_back());
  Flow& flow = *free_.back();
  free_.pop_back();
  flow.account = &account;
  flow.host = host;
  for (Flow::Queue& queue : flow.queues) queue.flow = &flow;
  index_.emplace(Key{account.id, host}, &flow);
  if (!is_operator(account)) ++active_;
  return flow;
}

void FlowTable::scan(Instant now) {
  if (!scan_began_at_) scan_began_at_ = now;
  const Duration elapsed = std::min(now - *scan_began_at_, kScanPeriod);
  const std::size_t due = flows_.size() * (elapsed / 1ms) / (kScanPeriod / 1ms);
  for (; scanned_ < due; ++scanned_) visit(flows_[scanned_]);
  if (elapsed < kScanPeriod) return;
  busiest_ = std::exchange(ranking_, {});
  scan_began_at_ = now;
  scanned_ = 0;
}

void FlowTable::visit(Flow& flow) {
  if (flow.account == nullptr) return;
  const std::uint64_t arrived = std::exchange(flow.arrived, 0);
  if (flow.host != Host{} && !is_operator(*flow.account)) {
    rank(ranking_, {flow.account->id, flow.host, arrived});
  }
  if (arrived > 0 || flow.open_calls > 0) return;

  index_.erase(Key{flow.account->id, flow.host});
  if (!is_operator(*flow.account)) --active_;
  flow.account = nullptr;
  free_.push_back(&flow);
}

}  // namespace tidelock::frontend
