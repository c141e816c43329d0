#include "leases/tables/receipt_table.h"

#include <algorithm>
#include <utility>

#include "leases/operations/failures.h"
#include "leases/operations/relay.h"
#include "wire/codec.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kMaxForgottenRanges = 16;
constexpr std::size_t kMaxRecordedResult = 1024;

bool polls_or_leaves(const LeaseOperation& operation, Token waiter) {
  if (const auto* confirm = std::get_if<Confirm>(&operation))
    return confirm->waiter.token == waiter;
  const auto* release = std::get_if<Release>(&operation);
  return release != nullptr && release->handle.token == waiter;
}

bool is_pause(const Result& result) {
  const auto* failed = std::get_if<Failed>(&result);
  return failed != nullptr && is_quarantined(*failed);
}

// The request with which an acquire or a preemption joins its wait queue again, for the `rest` of
// its wait.
LeaseOperation second_joining(LeaseOperation operation, Millis rest) {
  if (auto* preempt = std::get_if<Preempt>(&operation)) {
    preempt->acquire.wait = rest;
    preempt->victim = preempt->victim.value_or(kNoNewVictim);
  } else {
    std::get<Acquire>(operation).wait = rest;
  }
  return operation;
}

}  // namespace

bool ForgottenDates::covers(nopaxos::Date date) const {
  const auto range = std::ranges::lower_bound(ranges, date, {}, &Range::last);
  return range != ranges.end() && range->first <= date;
}

// To stay small, it joins the two ranges that are closest. But `date` is a few minutes old, so the
// keys now in use lie in the gap above it, which stays open.
void ForgottenDates::cover(nopaxos::Date date) {
  const auto added =
      ranges.insert(std::ranges::lower_bound(ranges, date, {}, &Range::last), {date, date});
  if (ranges.size() <= kMaxForgottenRanges) return;
  const auto gap_above = [](auto range) { return lead(range[1].first, range->last); };
  auto closest = ranges.end();
  for (auto range = ranges.begin(); range + 1 != ranges.end(); ++range) {
    if (range == added) continue;
    if (closest == ranges.end() || gap_above(range) < gap_above(closest)) closest = range;
  }
  closest->last = closest[1].last;
  ranges.erase(closest + 1);
}

void save(Bytes& out, Position position, const Receipt& receipt) {
  const bool waits = receipt.wait.ends != LeaseTime{};
  wire::put(out, waits ? RecordKind::kWaitsReceipt : RecordKind::kReceipt);
  wire::put(out, position);
  if (waits) return wire::put(out, receipt);
  wire::put(out, PlainReceipt{receipt.owner, receipt.key, receipt.kept_until, receipt.result});
}

void save(Bytes& out, Position position, const ForgottenDates& forgotten) {
  wire::put(out, RecordKind::kForgottenDates);
  wire::put(out, position);
  wire::put(out, forgotten);
}

Result ReceiptTable::run_once(PrincipalId owner, const Quota& quota, const Relay& relay,
                              nopaxos::Date lost_at, Execute execute) {
  const IdempotencyKey& key = *relay.key;
  const Receipt* found = by_id_.find({owner, key.id});
  if (found == nullptr) {
    const auto forgotten = forgotten_by_owner_.find(owner);
    if (key.date <= lost_at + nopaxos::DateTick(kMaxKeyLead).count() ||
        (forgotten != forgotten_by_owner_.end() && forgotten->second->covers(key.date))) {
      return KeyRefused{KeyRefused::Reason::kTooOld};
    }
    if (size() >= limits_.max_results) return full("idempotency keys", limits_.max_results);
    if (by_owner_.of(owner) >= quota.results) return over_quota("idempotency keys", quota.results);
    index(*(found = &rows_.add({owner, key})));
    return begin(*found, relay, execute);
  }
  if (found->key.request != key.request) return KeyRefused{KeyRefused::Reason::kReused};
  return go_on(*found, relay, execute);
}

// Only a call that waits, in a wait queue, for the cluster to begin granting or to commit, has a
// further step.
Result ReceiptTable::go_on(const Receipt& receipt, const Relay& relay, Execute execute) {
  const Result latest = wire::decode<Result>(receipt.result).value_or(NotExecuted{});
  const bool asks_anew = wait_of(relay.operation) > 0ms;
  // A pause is not final, so a cancellation replaces it, as the next attempt would.
  const bool cancels =
      version_ >= nopaxos::kVersion5 && std::holds_alternative<Release>(relay.operation);
  if ((asks_anew || cancels) && is_pause(latest)) return begin(receipt, relay, execute);
  if (std::holds_alternative<CommitDeferred>(latest)) return begin(receipt, relay, execute);
  if (const auto* queued = std::get_if<Queued>(&latest)) {
    const bool is_out_of_line = may_join_again(receipt, queued->waiter);
    if (asks_anew && is_out_of_line) return join_again(receipt, relay, execute);
    if (polls_or_leaves(relay.operation, queued->waiter)) {
      // A gateway of release 0.3.0 tells its caller that such a wait is over, so that must be
      // final.
      if (is_out_of_line && relay.key->salt == kNoSalt) return gone();
      return record(receipt, execute(relay.operation));
    }
  }
  return Recorded{receipt.key.salt, /*replayed=*/true, receipt.result};
}

Result ReceiptTable::begin(const Receipt& receipt, const Relay& relay, Execute execute) {
  const Result result = execute(relay.operation);
  if (version_ < nopaxos::kVersion3) return record(receipt, result);
  const bool preempts = std::holds_alternative<Preempt>(relay.operation);
  Receipt& call = rows_.edit(receipt);
  call.key.salt = relay.key->salt;
  if (const auto* queued = std::get_if<Queued>(&result)) {
    const Claim* waiter = claims_.find(queued->waiter);
    if (waiter != nullptr) call.wait = {waiter->deadline, preempts};
  } else if (preempts && !std::holds_alternative<Granted>(result) && !is_pause(result)) {
    call.key.salt = kNoSalt;
  }
  return record(receipt, result);
}

Result ReceiptTable::join_again(const Receipt& receipt, const Relay& relay, Execute execute) {
  const Millis rest = std::chrono::ceil<Millis>(receipt.wait.ends - now_);
  LeaseOperation joining = second_joining(relay.operation, rest);
  Result result = execute(joining);
  if (auto* preempt = std::get_if<Preempt>(&joining);
      preempt != nullptr && std::holds_alternative<Busy>(result)) {
    preempt->victim = kNoNewVictim;  // The one that it named has been replaced.
    result = execute(joining);
  }
  rows_.edit(receipt).key.salt = relay.key->salt;
  // A refusal must not look like that of a call's first step, which would have revoked nobody.
  Recorded recorded = record(receipt, std::holds_alternative<Busy>(result) ? gone() : result);
  recorded.replayed =
      !std::holds_alternative<Queued>(result) && !std::holds_alternative<Granted>(result);
  return recorded;
}

Recorded ReceiptTable::record(const Receipt& receipt, const Result& result) {
  Receipt& call = rows_.edit(receipt);
  call.result = wire::encode(result);
  call.kept_until = now_ + kReceiptLasts;
  return Recorded{call.key.salt, /*replayed=*/false, call.result};
}

// A waiter that ended too soon to have lapsed was cleared by an operator. That ends an acquire, but
// not a preemption, which has already cost a holder its lease.
bool ReceiptTable::may_join_again(const Receipt& receipt, Token waiter) const {
  const Claim* claim = claims_.find(waiter);
  if (now_ >= receipt.wait.ends || (claim != nullptr && !claim->expired(now_))) return false;
  const LeaseTime latest_step = receipt.kept_until - kReceiptLasts;
  return receipt.wait.preempts || now_ >= latest_step + kSkippedWaiterLasts;
}

void ReceiptTable::collect_garbage(std::size_t steps, WallTime date) {
  rows_.collect_garbage(steps, [&](const Receipt& receipt) -> std::size_t {
    if (receipt.kept_until > now_ || is_kept_for_its_date(receipt, date)) return 0;
    forget(receipt);
    return 1;
  });
}

// To forget a key from a clock that is ahead would refuse the keys that right clocks have yet to
// make. But the log's date may be the wrong one, so such receipts may fill only half of the room.
bool ReceiptTable::is_kept_for_its_date(const Receipt& receipt, WallTime date) const {
  const WallTime in_use_until =
      nopaxos::wall_time_of(receipt.key.date) + kReceiptLasts - kMaxKeyLead;
  if (version_ < nopaxos::kVersion3 || date == WallTime{} || in_use_until <= date) return false;
  const Account* account = principals_.find(receipt.owner);
  return account != nullptr && size() <= limits_.max_results / 2 &&
         by_owner_.of(receipt.owner) <= account->policy.quota.results / 2;
}

void ReceiptTable::forget(const Receipt& receipt) {
  const ForgottenDates*& dates = forgotten_by_owner_[receipt.owner];
  if (dates == nullptr) dates = &forgotten_.add({receipt.owner});
  if (!dates->covers(receipt.key.date)) forgotten_.edit(*dates).cover(receipt.key.date);
  by_owner_.remove(receipt.owner);
  by_id_.erase(receipt);
  rows_.remove(receipt);
}

void ReceiptTable::index(const Receipt& receipt) {
  by_id_.insert(receipt);
  by_owner_.add(receipt.owner);
}

bool ReceiptTable::restore(Position position, Receipt receipt) {
  if (receipt.result.size() > kMaxRecordedResult || by_id_.find(id_of(receipt)) != nullptr) {
    return false;
  }
  const Receipt* row = rows_.restore(position, std::move(receipt));
  if (row != nullptr) index(*row);
  return row != nullptr;
}

bool ReceiptTable::restore(Position position, const PlainReceipt& plain) {
  return restore(position, Receipt{plain.owner, plain.key, plain.kept_until, Bytes(plain.result)});
}

bool ReceiptTable::restore(Position position, ForgottenDates forgotten) {
  nopaxos::Date previous;
  for (const auto [first, last] : forgotten.ranges) {
    if (first <= std::exchange(previous, last) || last < first) return false;
  }
  if (forgotten.ranges.size() > kMaxForgottenRanges) return false;
  const ForgottenDates* row = forgotten_.restore(position, std::move(forgotten));
  return row != nullptr && forgotten_by_owner_.emplace(row->owner, row).second;
}

}  // namespace tidelock::leases
