#include "leases/tables/claim_lookahead.h"

#include <utility>

#include "base/prefetch.h"

namespace tidelock::leases {

// All but a plain renewal have a longer chain, which goes the way of other requests' chains.
void ClaimLookahead::note(LaneNumber lane, ShortOperation& operation) {
  using enum ShortOperation::Kind;
  if (operation.kind == kAcquire) return note_name(lane, operation.hash);
  const ClaimTable& table = tables_[lane];
  operation.hash = table.by_token().hash(operation.handle.token);
  keys_.operations.push_back({&operation, &table});
  if (operation.kind == kRenew && !operation.checks_names) return;
  keys_of(operation.kind == kRelease ? Need::kEnd : Need::kName).push_back({operation.hash, lane});
}

void ClaimLookahead::fetch_first_links() {
  for (LaneNumber lane = 0; lane < kLanes; ++lane) {
    if (added_[lane] > 0) tables_[lane].prefetch_to_add(std::exchange(added_[lane], 0), burst_);
  }
  burst_.issue();
  for (const auto& [operation, table] : keys_.operations)
    table->by_token().prefetch_by_hash(operation->hash);
}

void ClaimLookahead::each_claim(Need need, const auto& use) {
  for (const auto [hash, lane] : keys_of(need)) {
    if (const Claim* claim = tables_[lane].by_token().guess_by_hash(hash)) use(claim, lane);
  }
  keys_of(need).clear();
}

void ClaimLookahead::fetch_second_links() {
  each_claim(Need::kEnd, [&](const Claim* claim, LaneNumber lane) {
    burst_.add_row(claim);
    ended_.push_back({claim, &tables_[lane]});
  });
  for (const auto [hash, lane] : keys_.names) {
    if (const Name* name = tables_[lane].names().by_text().guess_by_hash(hash))
      burst_.add_row(names_.emplace_back(name));
  }
  keys_.names.clear();
  each_claim(Need::kName,
             [&](const Claim* claim, LaneNumber) { burst_.add_row(named_.emplace_back(claim)); });
  each_claim(Need::kWaitQueue,
             [&](const Claim* claim, LaneNumber) { burst_.add_row(waiters_.emplace_back(claim)); });
  each_claim(Need::kDeadline, [&](const Claim* claim, LaneNumber) { burst_.add_line(claim); });
  for (const auto& [operation, table] : keys_.operations)
    operation->likely_lease = table->by_token().guess_by_hash(operation->hash);
  burst_.issue();
  for (const auto& [operation, table] : keys_.operations) {
    const void* const lease = operation->likely_lease;
    prefetch_line(lease != nullptr ? lease : operation);  // No branch.
  }
  keys_.operations.clear();
}

void ClaimLookahead::fetch_third_links() {
  for (const Claim* claim : named_) {
    burst_.add_row(claim->name);
    if (!claim->granted()) claim->value.prefetch(burst_);  // A Confirm may copy it.
  }
  for (const Name* name : names_) {
    name->text.prefetch(burst_);
    burst_.add_row(name->holders.front());
  }
  // The pool hands out the block that it was given last. So a value that is about to be freed is
  // the next one to be written.
  for (const auto& [claim, table] : ended_) {
    table->prefetch_to_remove(*claim, burst_);
    claim->value.prefetch(burst_);
  }
  std::erase_if(waiters_, [](const Claim* claim) { return claim->granted(); });
  for (const Claim* waiter : waiters_) burst_.add_row(waiter->name);
  burst_.issue();
}

void ClaimLookahead::fetch_last_links() {
  for (const auto& [claim, table] : ended_) table->names().prefetch_to_erase(*claim->name, burst_);
  for (const Claim* claim : named_) claim->name->text.prefetch(burst_);
  for (const Name* name : names_) {
    if (!name->holders.empty()) name->holders.front()->value.prefetch(burst_);
  }
  burst_.issue();
  for (const Claim* waiter : waiters_) prefetch_row(waiter->name->wait_queue.get());
  for (const Claim* waiter : waiters_) waiter->name->wait_queue->prefetch();
  named_.clear();
  ended_.clear();
  waiters_.clear();
  names_.clear();
}

}  // namespace tidelock::leases
