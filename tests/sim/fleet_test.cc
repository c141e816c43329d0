// Every scenario, with a fleet that is large enough for a keeper of 1,000 leases.
#include <gmock/gmock.h>

#include "sim/fleet/run.h"
#include "sim/fleet/scenario.h"

namespace tidelock::sim {
namespace {

#ifdef __SANITIZE_ADDRESS__
constexpr std::uint64_t kSeeds = 1;
#else
constexpr std::uint64_t kSeeds = 2;
#endif

using AtThePeak = testing::TestWithParam<std::size_t>;

TEST_P(AtThePeak, EveryBoundHolds) {
  const Scenario& scenario = scenarios()[GetParam()];
  for (std::uint64_t seed = 1; seed <= kSeeds; ++seed) {
    Cluster cluster(peak_plan(scenario, kScaleOfTests, seed));
    const FleetReport report = run_fleet(cluster);
    EXPECT_THAT(report.misses, testing::IsEmpty())
        << "tidelock-fleet " << scenario.name << " --seeds " << seed << " --timeline\n"
        << report.figures;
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
