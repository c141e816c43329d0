// `tidelock why`: who has held a name and how each lease ended, from the cluster's own history.
#include "api/setup.h"
#include "cli/leases/access.h"
#include "cli/output.h"
#include "trail/recent.h"

namespace tidelock::cli {
namespace {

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
    Result<trail::RecentTenures> recent = trail::recent_tenures(engine, {name, token, last});
    if (!recent) return report(options, recent.failure());

    const auto& [tenures, is_complete] = recent.value();
    print(options, {{"name", name}, {"holder_count", tenures.size()}, {"complete", is_complete}});
    for (const trail::Tenure& tenure : tenures) print(options, tenure.json());
    if (!tenures.empty()) return Exit::kDone;
    warn("tidelock: the cluster remembers no such holder; `tidelock audit` keeps a longer trail\n");
    return Exit::kRefused;
  }
};

}  // namespace

void add_why(Commands& commands) {
  commands.add<Why>("why", "Show who has held a name lately, and how each lease ended");
}

}  // namespace tidelock::cli
