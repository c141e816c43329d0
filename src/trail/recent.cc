#include "trail/recent.h"

#include <algorithm>
#include <deque>
#include <iterator>
#include <set>

#include "api/calls.h"
#include "net/clock.h"

namespace tidelock::trail {
namespace {

constexpr std::size_t kMostChanges = 10'000;  // The newest are kept.

Failure past_deadline() {
  return {Failure::Code::kNotExecuted, "the history took too long to read"};
}

// One `get` has room for only a few. The changes show whoever comes or goes between two pages.
Result<NameInfo> with_all_holders(Client& client, const RecentQuery& query) {
  NameInfo all{.name = query.name};
  while (net::now() < query.deadline) {
    const Token after = all.holders.empty() ? 0 : all.holders.back().token;
    Result<NameInfo> page = client.get(query.name, after).wait();
    if (!page) return page.failure();
    if (page->holders.empty()) return all;
    std::ranges::move(page->holders, std::back_inserter(all.holders));
  }
  return past_deadline();
}

struct RecentChanges {
  std::deque<Change> changes;
  bool lacks_earlier = false;

  // Only a lease's latest value is shown, so a run of values takes the room of one.
  void add(Change change) {
    const bool repeats = !changes.empty() && changes.back().keeps_actor && change.keeps_actor &&
                         changes.back().token == change.token;
    if (repeats) changes.pop_back();
    changes.push_back(std::move(change));
    if (changes.size() <= kMostChanges) return;
    changes.pop_front();
    lacks_earlier = true;
  }
};

Result<leases::HistoryGone> kept_history(api::Engine& engine, const RecentQuery& query) {
  const leases::Request beyond = leases::Watch{query.name, leases::Revision{UINT64_MAX}};
  return api::plain_call<leases::HistoryGone>(engine, beyond).wait();
}

Result<RecentChanges> changes_between(Client& client, const RecentQuery& query, Revision after,
                                      Revision end) {
  Result<Watch> watch = client.watch(query.name, {.after = after}).wait();
  if (!watch) return watch.failure();
  RecentChanges found{.lacks_earlier = after > 0};
  while (watch->revision() < end) {
    if (net::now() >= query.deadline) return past_deadline();
    Result<Changes> news = watch->next(20ms).wait();
    if (!news) return news.failure();
    for (Change& change : news->changes) {
      const bool is_asked_for =
          !query.token || change.token == query.token || change.replaces == query.token;
      if (change.name == query.name && is_asked_for) found.add(std::move(change));
    }
  }
  return found;
}

// A busy cluster forgets its oldest changes while they are read, so each further try skips more.
Result<RecentChanges> recent_changes(api::Engine& engine, Client& client,
                                     const RecentQuery& query) {
  for (unsigned sixteenths = 0;; sixteenths = std::max(2 * sixteenths, 1U)) {
    Result<leases::HistoryGone> kept = kept_history(engine, query);
    if (!kept) return kept.failure();
    const Revision skipped = lead(kept->newest, kept->earliest) / 16 * sixteenths;
    auto changes =
        changes_between(client, query, kept->earliest.value + skipped, kept->newest.value);
    if (changes || changes.failure().code != Failure::Code::kHistoryGone || sixteenths == 16)
      return changes;
  }
}

// `get` hides a lease that has ended before its change is recorded, as in a mass expiry.
void note_unrecorded_ends(std::vector<Tenure>& tenures, const NameInfo& info,
                          const std::deque<Change>& changes, Revision listed_after) {
  std::set<Token> may_last;
  for (const Holder& holder : info.holders) may_last.insert(holder.token);
  for (const Change& change : changes) {
    if (change.revision > listed_after) may_last.insert(change.token);
  }
  for (Tenure& tenure : tenures) {
    if (!may_last.contains(tenure.holder.at("token"))) tenure.ending.emplace("ended", "unknown");
  }
}

}  // namespace

Result<RecentTenures> recent_tenures(const std::shared_ptr<api::Engine>& engine,
                                     const RecentQuery& query) {
  Client client(engine);
  Result<leases::HistoryGone> before = kept_history(*engine, query);
  if (!before) return before.failure();
  Result<NameInfo> info = with_all_holders(client, query);
  if (!info) return info.failure();
  Result<RecentChanges> recent = recent_changes(*engine, client, query);
  if (!recent) return recent.failure();

  std::vector tenures = tenures_in(recent->changes, info.value());
  note_unrecorded_ends(tenures, info.value(), recent->changes, before->newest.value);
  std::erase_if(tenures, [&](const Tenure& each) {
    return query.token && each.holder.at("token") != *query.token;
  });
  tenures.erase(tenures.begin(),
                tenures.end() - static_cast<std::ptrdiff_t>(std::min(query.last, tenures.size())));
  // Whoever began after the first of these is among the changes too.
  const auto began_it = [&](const Change& change) {
    const bool is_new =
        change.kind == Change::Kind::kGranted || change.kind == Change::Kind::kTransferred;
    return is_new && tenures.front().holder.at("token") == change.token;
  };
  const bool has_all = !tenures.empty() && (query.token || tenures.size() == query.last) &&
                       std::ranges::any_of(recent->changes, began_it);
  return RecentTenures{std::move(tenures), has_all || !recent->lacks_earlier};
}

}  // namespace tidelock::trail
