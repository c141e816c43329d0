// Every scenario, with a fleet that is large enough for a keeper of 1,000 leases.
#include <gmock/gmock.h>

#include "sim/fleet/run.h"
#include "sim/fleet/scenario.h"
#include "sim/holders.h"

namespace tidelock::sim {
namespace {

#ifdef __SANITIZE_ADDRESS__
constexpr std::uint64_t kSeeds = 1;
#else
constexpr std::uint64_t kSeeds = 2;
#endif

// In these the service is in trouble, so a dead holder's lease may pass on 5 s late. Each scenario
// has a bound of its own too, which is mostly tighter.
const std::set<std::string_view> kTroubles{"proxies-paused",
                                           "16-of-16-proxies-die",
                                           "proxies-killed-slow-fallback",
                                           "most-proxies-killed",
                                           "proxies-paused-no-fallback",
                                           "brief-outage",
                                           "outage-5s",
                                           "outage-60s",
                                           "power-cut",
                                           "lost-site",
                                           "starved-leader",
                                           "starved-replicas",
                                           "burst-6",
                                           "burst-3-thin",
                                           "burst-6-thin",
                                           "back-pressure",
                                           "lasting-overload"};
// In these some waiters are unheard while other clients are served, so only their own bounds apply.
const std::set<std::string_view> kWaitersCutOff{"proxies-killed-narrow-fallback",
                                                "proxies-killed-partial-fallback"};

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
  if (kTroubles.contains(scenario.name)) {
    EXPECT_LE(latest.beyond_outages, kLateInTrouble) << latest.figures;
  } else if (!kWaitersCutOff.contains(scenario.name)) {
    EXPECT_TRUE(latest.keeps_p8a()) << latest.figures;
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
