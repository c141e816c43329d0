#include "nopaxos/snapshots/log_fetch.h"

#include <algorithm>

#include "nopaxos/snapshots/snapshot_donor.h"
#include "nopaxos/views/adoption.h"

namespace tidelock::nopaxos {
namespace {

constexpr Duration kLoanRenewalInterval = kLoanLasts / 10;
constexpr Duration kCaughtUpAfter = 1s;

}  // namespace

LogFetch::LogFetch(Context& context, LogStore& log_store, ReplicaIndex donor, Duration timeout)
    : context_(context),
      log_store_(log_store),
      donor_(donor),
      timeout_(timeout),
      fetcher_(context.settings),
      lagged_at_(context.now()) {}

void LogFetch::need(Slot trimmed, Slot end) {
  if (!pulling()) progressed_at_ = context_.now();
  needed_ = trimmed;
  newest_ = end;
  fetcher_.keep_up_with(end.value);
}

void LogFetch::receive(const LogEntry& entry) {
  if (entry.committed && can_run(entry) &&
      fetcher_.arrived(entry.mark.slot.value, batch_bytes(entry), context_.now())) {
    early_.emplace(entry.mark.slot, entry);
    probes_answered_ = 0;
  } else if (pulling() && entry.mark.slot > needed_) {
    ++probes_answered_;
  }
}

bool LogFetch::advance(bool keeps_up) {
  // Any LogRequest renews the loan. This one asks for nothing.
  if (context_.agenda.every(kLoanRenewalInterval, renew_at_)) context_.send(donor_, LogRequest{});
  if (!keeps_up) lagged_at_ = context_.now();
  if (!append_arrived()) return true;
  if (!pulling()) return context_.now() - lagged_at_ >= kCaughtUpAfter;

  const std::uint64_t first = log_store_.sync_point().next().value;
  const auto have = [&](std::uint64_t slot) { return early_.contains(Slot{slot}); };
  // The donor is not to blame while this replica's own pace or full WAL holds it back.
  if (!fetcher_.awaits_answers() || have(first)) {
    progressed_at_ = context_.now();
    probes_answered_ = 0;
  }
  fetcher_.set_urgency(context_.urgency);
  for (ItemRequest& request : fetcher_.due(first, needed_.value, have, context_.agenda)) {
    context_.send(donor_, LogRequest{std::move(request.items)});
  }
  // A donor that has trimmed the entries says nothing, like one that is paused. But it answers a
  // probe for the newest entry, and then there is no point in waiting for it.
  const Timing& timing = context_.timing();
  if (context_.agenda.every(timing.heartbeat, probe_at_)) {
    context_.send(donor_, LogRequest{{{newest_.value, 1}}});
  }
  // A donor may have used up our timeout already, by its silence while we wrote its snapshot.
  const RoundTrip& trip = context_.detector.seen().round_trips[donor_];
  const bool gone = trip.echoed && context_.now() - trip.sampled_at > timeout_ &&
                    log_store_.log().end() < needed_;
  return probes_answered_ * timing.heartbeat > timing.donor_timeout ||
         context_.agenda.reached(progressed_at_ + (gone ? timing.donor_timeout : timeout_));
}

bool LogFetch::append_arrived() {
  const Log& log = log_store_.log();
  early_.erase(early_.begin(), early_.upper_bound(log_store_.sync_point()));
  while (pulling() && early_.contains(log_store_.sync_point().next())) {
    const Slot committed = log_store_.sync_point();
    if (committed == log.end() && log_store_.wal_space().full()) break;
    if (log_store_.is_backlogged()) break;
    LogEntry next = std::move(early_.extract(committed.next()).mapped());
    if (log.prefix(committed).extended_by(next.entry).mark != next.mark) return false;
    if (!log.holds(next.mark)) {
      log_store_.truncate(committed);
      log_store_.append(std::move(next.entry));
    }
    log_store_.advance_sync_point(committed.next());
    progressed_at_ = context_.now();
    context_.agenda.continue_at_once();
  }
  return true;
}

}  // namespace tidelock::nopaxos
