#include "audit/recorder/witness.h"

#include <algorithm>
#include <iterator>
#include <thread>

namespace tidelock::audit {
namespace {

Record begin(const std::string& client, const char* op, const Claim& claim) {
  return {{"op", op},
          {"client", client},
          {"name", claim.name},
          {"presented", claim.handle.token},
          {"value", claim.terms.value},
          {"limit", claim.terms.limit},
          {"ttl_ms", claim.terms.ttl.count()},
          {"waits", claim.terms.wait != Millis{}},
          {"sent", now()}};
}

template <class T>
Record end(Record record, const Result<T>& result) {
  record["ended"] = now();
  record["outcome"] = result ? "done" : outcome_of(result.failure());
  if (!result && result.failure().busy) record.update(shown(*result.failure().busy));
  return record;
}

// Read it before noting the call's end. Later, it could be from a renewal that was sent since.
Record granted(const Lease& lease) {
  return {{"token", lease.token()}, {"safe_until", nanoseconds(lease.safe_until())}};
}

Record end_grant(Record record, Result<Lease>& result) {
  if (result) record.update(granted(result.value()));
  return end(std::move(record), result);
}

void describe(Record& /*record*/, Released /*answer*/) {}
void describe(Record& record, Clock::time_point until) {
  record["safe_until"] = nanoseconds(until);
}
void describe(Record& record, const Validity& validity) {
  if (!validity.current) record["outcome"] = "gone";
}

Record told(const std::string& watcher, const Change& change) {
  const std::int64_t at = now();
  Record record{{"op", "change"},     {"name", change.name},         {"token", change.token},
                {"watcher", watcher}, {"revision", change.revision}, {"sent", at},
                {"ended", at}};
  const bool ends = change.kind == Change::Kind::kReleased || change.kind == Change::Kind::kExpired;
  record["ends"] = ends ? change.token : change.replaces;
  const bool ticket = change.kind == Change::Kind::kTransferred;
  if (ticket || change.kind == Change::Kind::kGranted) {
    record["holders"].push_back(
        {{"token", change.token}, {"value", change.value}, {"ticket", ticket}});
  }
  return record;
}

}  // namespace

std::string outcome_of(const Failure& failure) {
  using enum Failure::Code;
  switch (failure.code) {
    case kBusy:
      return failure.busy ? "busy" : "wait_over";
    case kGone:
      return "gone";
    case kRevoked:
      return "revoked";
    case kNotExecuted:
      return "not_executed";
    case kTooLate:
      return "too_late";
    case kStaleGrant:
      return "stale_grant";
    case kUnknown:
      return "unknown";
    case kFull:
      return "full";
    case kInvalid:
      return "invalid";
    case kDenied:
      return "denied";
    case kRejected:
      return "rejected";
    default:
      return failure.message;  // Nothing here deserves it, so the checker will object.
  }
}

Record shown(const NameInfo& info) {
  Record holders = Record::array();
  for (const Holder& holder : info.holders) {
    holders.push_back({{"token", holder.token},
                       {"value", holder.value},
                       {"limit", holder.limit},
                       {"ticket", holder.in_transfer},
                       {"revoked", holder.revoked}});
  }
  return {{"holder_count", info.holder_count},
          {"waiter_count", info.waiter_count},
          {"holders", std::move(holders)}};
}

std::optional<Held> Witness::acquire(const std::string& name, LeaseOptions terms) {
  terms.value = history_.unique_word();
  const Claim claim{name, terms};
  const Record record = begin(label_, "acquire", claim);
  Result<Lease> result = client_.acquire(name, terms).wait();
  const Record ended = end_grant(record, result);
  return note_grant(ended, claim, std::move(result));
}

// It is recorded as one acquire for each name. A refusal speaks only of the name in the way.
std::vector<Held> Witness::acquire_all(const std::vector<std::string>& names, LeaseOptions terms) {
  terms.value = history_.unique_word();
  const Record record = begin(label_, "acquire", {.terms = terms});
  Result<std::vector<Lease>> result = client_.acquire_all(names, terms).wait();
  std::vector<Record> grants;
  if (result) std::ranges::transform(result.value(), std::back_inserter(grants), granted);
  const Record ended = end(record, result);

  std::vector<Held> all;
  for (const std::string& name : names) {
    Record part = ended;
    part["name"] = name;
    if (result) {
      part.update(grants.at(all.size()));
      all.push_back(*note_grant(part, {name, terms}, std::move(result.value().at(all.size()))));
      continue;
    }
    if (result.failure().busy && result.failure().busy->name != name) {
      part.update(shown({}));
      part["outcome"] = "not_executed";
    }
    history_.add(part);
  }
  return all;
}

// Likewise. It must have left no lease on a name that it has passed over.
std::vector<Held> Witness::acquire_some(const std::vector<std::string>& names, std::size_t count,
                                        LeaseOptions terms) {
  terms.value = history_.unique_word();
  const Record record = begin(label_, "acquire", {.terms = terms});
  Result<std::vector<Lease>> result = client_.acquire_all(names, terms, count).wait();
  std::vector<Record> grants;
  if (result) std::ranges::transform(result.value(), std::back_inserter(grants), granted);
  const Record ended = end(record, result);

  std::vector<Held> won;
  for (const std::string& name : names) {
    Record part = ended;
    part["name"] = name;
    if (result && won.size() < count && result->at(won.size()).name() == name) {
      part.update(grants.at(won.size()));
      won.push_back(*note_grant(part, {name, terms}, std::move(result.value().at(won.size()))));
      continue;
    }
    if (result || (result.failure().busy && result.failure().busy->name != name)) {
      part.update(shown({}));
      part["outcome"] = "not_executed";
    }
    history_.add(part);
  }
  return won;
}

std::optional<Held> Witness::redeem(const Claim& ticket) {
  Claim claim = ticket;
  claim.terms.value = history_.unique_word();
  const Record record = begin(label_, "redeem", claim);
  Result<Lease> result = client_.redeem(ticket.handle, claim.terms).wait();
  const Record ended = end_grant(record, result);
  return note_grant(ended, claim, std::move(result));
}

std::optional<Held> Witness::note_grant(const Record& record, Claim claim, Result<Lease> result) {
  history_.add(record);
  if (!result) return std::nullopt;
  claim.handle = {result->token()};
  claim.terms.wait = {};
  return Held{std::move(claim), std::move(result).value()};
}

template <class T>
Witness::Ending Witness::ending(Record record, Pending<T> call) {
  return [this, record, pending = std::make_shared<Pending<T>>(std::move(call))] {
    Result<T> result = pending->wait();
    Record ended = end(record, result);
    if (result) describe(ended, result.value());
    history_.add(ended);
    return ended["outcome"] != "gone";
  };
}

void Witness::renew(Held& held, Millis ttl) {
  Record record = begin(label_, "renew", held.claim);
  record["ttl_ms"] = ttl.count();
  ending(record, held.lease.renew(ttl))();
}

Witness::Ending Witness::begin_renew(const Claim& claim) {
  const Record record = begin(label_, "renew", claim);
  return ending(record, client_.renew(claim.handle, claim.terms.ttl));
}

Witness::Ending Witness::begin_release(const Claim& claim) {
  const Record record = begin(label_, "release", claim);
  return ending(record, client_.release(claim.handle));
}

Witness::Ending Witness::begin_validate(const Claim& claim) {
  const Record record = begin(label_, "validate", claim);
  return ending(record, client_.validate(claim.name, claim.handle.token));
}

std::optional<Claim> Witness::transfer(const Claim& claim) {
  Record record = begin(label_, "transfer", claim);
  Result<Handle> ticket = client_.transfer(claim.handle).wait();
  if (ticket) record["token"] = ticket->token;
  history_.add(end(record, ticket));
  if (!ticket) return std::nullopt;
  return Claim{claim.name, claim.terms, ticket.value()};
}

void Witness::revoke(const Claim& claim) {
  Record record = begin(label_, "revoke", claim);
  Result<Revocation> result = client_.revoke(claim.name, claim.handle.token).wait();
  record = end(record, result);
  if (result && result->holders == 0) record["outcome"] = "gone";
  history_.add(record);
}

void Witness::get(const std::string& name) {
  Record record{{"op", "get"}, {"name", name}, {"sent", now()}};
  Result<NameInfo> result = client_.get(name).wait();
  record = end(record, result);
  if (result) record.update(shown(result.value()));
  history_.add(record);
}

void Witness::probe() {
  const std::string prefix = "probe/" + history_.unique_word() + '/';
  const Record record{{"op", "probe"}, {"client", label_}, {"name", prefix}, {"sent", now()}};
  std::vector<std::string> names;
  for (const char last : {'0', '1', '2'}) names.push_back(prefix + std::string(190, last));
  const LeaseOptions terms{.ttl = Millis(5000), .value = std::string(256, 'v')};
  Result<std::vector<Lease>> leases = client_.acquire_all(names, terms).wait();
  history_.add(leases ? end(record, client_.list(prefix).wait()) : end(record, leases));
}

void Witness::watch(const std::string& prefix, const std::stop_token& stop) {
  Result<Watch> watch = client_.watch(prefix, {.interval = Millis(5)}).wait();
  const std::string watcher = history_.unique_word();
  while (watch && !stop.stop_requested()) {
    Result<Changes> news = watch->next(Millis(100)).wait();
    if (!news && news.failure().code == Failure::Code::kHistoryGone) return;
    if (!news) continue;
    for (const Change& change : news->changes) history_.add(told(watcher, change));
  }
}

void Witness::mirror(const std::string& prefix, const std::stop_token& stop) {
  constexpr int kLooks = 50;
  constexpr Millis kPause(40);
  Result<Mirror> mirror = client_.mirror(prefix).wait();
  for (int look = 0; look < kLooks && !stop.stop_requested(); ++look) {
    const Revision before = mirror ? mirror->revision() : 0;
    std::this_thread::sleep_for(kPause);
    if (!mirror) continue;
    Result<MirrorUpdate> update = mirror->next(before, Millis(0)).wait();
    if (!update || update->names.empty()) continue;
    const std::string& name = update->names[look % update->names.size()];
    const Snapshot snapshot = mirror->snapshot(name);
    const std::int64_t at = now();
    Record record{{"op", "mirrored"},
                  {"name", name},
                  {"revision", snapshot.revision},
                  {"sent", at},
                  {"ended", at}};
    if (!snapshot.names.empty() && snapshot.names.front().name == name) {
      for (const Holder& each : snapshot.names.front().holders)
        record["tokens"].push_back(each.token);
    }
    history_.add(record);
  }
}

std::optional<std::vector<NameInfo>> Witness::list(const std::string& prefix) {
  std::vector<NameInfo> names;
  for (std::optional<std::string> after = ""; after;) {
    Result<Page> page = client_.list(prefix, *after).wait();
    if (!page) return std::nullopt;
    names.insert(names.end(), page->names.begin(), page->names.end());
    after = page->after;
  }
  return names;
}

}  // namespace tidelock::audit
