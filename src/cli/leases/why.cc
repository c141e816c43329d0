// `tidelock why`: who has held a name and how each lease ended, from the cluster's own history.
#include <deque>

#include "api/calls.h"
#include "api/setup.h"
#include "cli/leases/access.h"
#include "cli/output.h"
#include "trail/query.h"

namespace tidelock::cli {
namespace {

constexpr std::size_t kMostChanges = 10'000;  // The newest are kept.

struct Why {
  std::string name;
  std::optional<Token> token;
  std::size_t last = 10;
  Access access;

  void declare(CLI::App& app) {
    app.add_option("name", name, "The lease's name")->required();
    app.add_option("--token", token, "Only this lease");
    app.add_option("--last", last, "How many holders to show, up to the newest")
        ->check(CLI::Range(1, 1000))
        ->capture_default_str();
    access.declare(app);
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const api::Setup setup = api::read_setup(access.client_options(options));
    const auto engine =
        std::make_shared<api::Engine>(setup.config, setup.settings, setup.key, setup.sources);
    Client client(engine);
    Result<NameInfo> info = client.get(name).wait();
    if (!info) return report(options, info.failure());
    Result<std::vector<Change>> changes = recent_changes(*engine, client);
    if (!changes) return report(options, changes.failure());

    std::vector tenures = trail::tenures_in(changes.value(), info.value());
    std::erase_if(tenures, [&](auto& each) { return token && each.holder.at("token") != *token; });
    const std::span shown = std::span(tenures).last(std::min(last, tenures.size()));
    print(options, {{"name", name}, {"holder_count", shown.size()}});
    for (const trail::Tenure& tenure : shown) print(options, tenure.json());
    if (!shown.empty()) return Exit::kDone;
    warn("tidelock: the cluster remembers no such holder; `tidelock audit` keeps a longer trail\n");
    return Exit::kRefused;
  }

  // A busy cluster forgets its oldest changes while they are read, so each further try skips more.
  Result<std::vector<Change>> recent_changes(api::Engine& engine, Client& client) const {
    for (unsigned sixteenths = 0;; sixteenths = std::max(2 * sixteenths, 1U)) {
      const leases::Request beyond = leases::Watch{name, leases::Revision{UINT64_MAX}};
      Result<leases::HistoryGone> kept =
          api::plain_call<leases::HistoryGone>(engine, beyond).wait();
      if (!kept) return kept.failure();
      const Revision skipped = lead(kept->newest, kept->earliest) / 16 * sixteenths;
      auto changes = changes_between(client, kept->earliest.value + skipped, kept->newest.value);
      if (changes || changes.failure().code != Failure::Code::kHistoryGone || sixteenths == 16)
        return changes;
    }
  }

  Result<std::vector<Change>> changes_between(Client& client, Revision after, Revision end) const {
    Result<Watch> watch = client.watch(name, {.after = after}).wait();
    if (!watch) return watch.failure();
    std::deque<Change> found;
    while (watch->revision() < end) {
      Result<Changes> news = watch->next(20ms).wait();
      if (!news) return news.failure();
      for (Change& change : news->changes) {
        const bool is_asked_for = !token || change.token == token || change.replaces == token;
        if (change.name == name && is_asked_for) found.push_back(std::move(change));
        if (found.size() > kMostChanges) found.pop_front();
      }
    }
    return std::vector(found.begin(), found.end());
  }
};

}  // namespace

void add_why(Commands& commands) {
  commands.add<Why>("why", "Show who has held a name lately, and how each lease ended");
}

}  // namespace tidelock::cli
