// Every scenario, with a fleet that is large enough for a keeper of 1,000 leases.
#include <gmock/gmock.h>

#include "sim/fleet/run.h"
#include "sim/fleet/scenario.h"
#include "support/known_issue.h"

namespace tidelock::sim {
namespace {

#ifdef __SANITIZE_ADDRESS__
constexpr std::uint64_t kSeeds = 1;
#else
constexpr std::uint64_t kSeeds = 2;
#endif

constexpr std::string_view kDeadProxies = "A dead holder's lease can pass on many seconds late";
constexpr std::string_view kSearch = "After most frontends were down";
constexpr std::string_view kBacklog = "In an overload, and in the backlog after an outage";

// The scenarios that break P8a, each with the first words of its entry in docs/known-issues.md.
const std::map<std::string_view, std::string_view> kLateHandovers{
    {"proxies-paused", kDeadProxies},
    {"16-of-16-proxies-die", kDeadProxies},
    {"proxies-killed-slow-fallback", kDeadProxies},
    {"proxies-killed-narrow-fallback", kDeadProxies},
    {"proxies-killed-partial-fallback", kDeadProxies},
    {"most-proxies-killed", kDeadProxies},
    {"proxies-paused-no-fallback", kSearch},
    {"brief-outage", kBacklog},
    {"outage-5s", kBacklog},
    {"outage-60s", kBacklog},
    {"power-cut", kBacklog},
    {"lost-site", kBacklog},
    {"starved-leader", kBacklog},
    {"starved-replicas", kBacklog},
    {"burst-6", kBacklog},
    {"burst-3-thin", kBacklog},
    {"burst-6-thin", kBacklog},
    {"back-pressure", kBacklog},
    {"lasting-overload", kBacklog},
};

using AtThePeak = testing::TestWithParam<std::size_t>;

TEST_P(AtThePeak, EveryBoundHolds) {
  const Scenario& scenario = scenarios()[GetParam()];
  FleetReport latest;
  for (std::uint64_t seed = 1; seed <= kSeeds; ++seed) {
    Cluster cluster(peak_plan(scenario, kScaleOfTests, seed));
    const FleetReport report = run_fleet(cluster);
    EXPECT_THAT(report.misses, testing::IsEmpty())
        << "tidelock-fleet " << scenario.name << " --seeds " << seed << " --timeline\n"
        << report.figures;
    if (report.beyond_outages >= latest.beyond_outages) latest = report;
  }
  const auto issue = kLateHandovers.find(scenario.name);
  if (issue == kLateHandovers.end()) {
    EXPECT_TRUE(latest.keeps_p8a()) << latest.figures;
  } else if (!HasFailure()) {
    fmt::print("known issue: {}\n{}\n", issue->second, latest.figures);
    if (kSeeds == 1) GTEST_SKIP() << "one seed need not show it";
    KNOWN_ISSUE(latest.keeps_p8a());
  }
}

std::string name_of(const testing::TestParamInfo<std::size_t>& test) {
  std::string name(scenarios()[test.param].name);
  std::ranges::replace(name, '-', '_');
  return name;
}

INSTANTIATE_TEST_SUITE_P(Fleet, AtThePeak, testing::Range<std::size_t>(0, scenarios().size()),
                         name_of);

}  // namespace
}  // namespace tidelock::sim
