#include "trail/recent.h"

#include <algorithm>
#include <deque>
#include <iterator>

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

Result<std::vector<Change>> changes_between(Client& client, const RecentQuery& query,
                                            Revision after, Revision end) {
  Result<Watch> watch = client.watch(query.name, {.after = after}).wait();
  if (!watch) return watch.failure();
  std::deque<Change> found;
  while (watch->revision() < end) {
    if (net::now() >= query.deadline) return past_deadline();
    Result<Changes> news = watch->next(20ms).wait();
    if (!news) return news.failure();
    for (Change& change : news->changes) {
      const bool is_asked_for =
          !query.token || change.token == query.token || change.replaces == query.token;
      if (change.name == query.name && is_asked_for) found.push_back(std::move(change));
      if (found.size() > kMostChanges) found.pop_front();
    }
  }
  return std::vector(found.begin(), found.end());
}

// A busy cluster forgets its oldest changes while they are read, so each further try skips more.
Result<std::vector<Change>> recent_changes(api::Engine& engine, Client& client,
                                           const RecentQuery& query) {
  for (unsigned sixteenths = 0;; sixteenths = std::max(2 * sixteenths, 1U)) {
    const leases::Request beyond = leases::Watch{query.name, leases::Revision{UINT64_MAX}};
    Result<leases::HistoryGone> kept = api::plain_call<leases::HistoryGone>(engine, beyond).wait();
    if (!kept) return kept.failure();
    const Revision skipped = lead(kept->newest, kept->earliest) / 16 * sixteenths;
    auto changes =
        changes_between(client, query, kept->earliest.value + skipped, kept->newest.value);
    if (changes || changes.failure().code != Failure::Code::kHistoryGone || sixteenths == 16)
      return changes;
  }
}

}  // namespace

Result<std::vector<Tenure>> recent_tenures(const std::shared_ptr<api::Engine>& engine,
                                           const RecentQuery& query) {
  Client client(engine);
  Result<NameInfo> info = with_all_holders(client, query);
  if (!info) return info.failure();
  Result<std::vector<Change>> changes = recent_changes(*engine, client, query);
  if (!changes) return changes.failure();

  std::vector tenures = tenures_in(changes.value(), info.value());
  std::erase_if(tenures, [&](const Tenure& each) {
    return query.token && each.holder.at("token") != *query.token;
  });
  tenures.erase(tenures.begin(),
                tenures.end() - static_cast<std::ptrdiff_t>(std::min(query.last, tenures.size())));
  return tenures;
}

}  // namespace tidelock::trail
