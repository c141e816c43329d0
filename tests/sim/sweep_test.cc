#include "sim/sweep.h"

#include <gmock/gmock.h>

#include <thread>

#include "sim/fleet/scenario.h"
#include "sim/matrix/run.h"
#include "support/known_issue.h"

namespace tidelock::sim {
namespace {

// Always the same seeds, as many as take about a minute on this machine.
std::uint64_t seeds_for(unsigned cores) {
#ifdef __SANITIZE_ADDRESS__
  return std::clamp(100U * cores, 400U, 1000U);
#else
  return std::clamp(1000U * cores, 2000U, 8000U);
#endif
}

#ifdef __SANITIZE_ADDRESS__
constexpr std::uint64_t kMatrixSeeds = 20;
#else
constexpr std::uint64_t kMatrixSeeds = 200;
#endif

TEST(Sweep, EverySeedKeepsEveryPromiseAndEveryProbeFires) {
  const unsigned cores = std::clamp(std::thread::hardware_concurrency(), 1U, 16U);
  Sweep result = sweep(1, seeds_for(cores), cores);
  // Fleet seeds take the scenarios in turn, so a short sweep must go on with those alone.
  if (const std::uint64_t done = seeds_for(cores) / Plan::kFleetSeeds; done < scenarios().size()) {
    Sweep rest =
        sweep((done + 1) * Plan::kFleetSeeds, scenarios().size() - done, cores, Plan::kFleetSeeds);
    result.violations.merge(rest.violations);
    result.probes.add(rest.probes);
  }

  for (const auto& [seed, violation] : result.violations) {
    ADD_FAILURE() << "tidelock-sim --seed " << seed << " --trace\n" << violation;
  }
  EXPECT_THAT(result.silent_probes(), testing::IsEmpty());
}

TEST(Sweep, ServiceGoesOnThroughRandomLastingFaults) {
  const unsigned cores = std::clamp(std::thread::hardware_concurrency(), 1U, 4U);
  const Sweep result = sweep(1, kMatrixSeeds, cores, 1, std::string(kMatrixTrial));
  for (const auto& [seed, violation] : result.violations) {
    ADD_FAILURE() << "tidelock-sim --trial '" << kMatrixTrial << "' --seed " << seed << "\n"
                  << violation;
  }
}

TEST(Sweep, SeedsThatWereSlowOrStoodStillKeepEveryPromise) {
  for (const std::uint64_t seed : {9'400'336, 61'001'196, 940'001'288}) {
    EXPECT_THAT(sweep(seed, 1, 1, 1, std::string(kMatrixTrial)).violations, testing::IsEmpty());
  }
}

// Standstill.ASequencerWhoseOnlyMajority... forces what this seed meets when the election goes to
// s0. Any change of timing may decide that election, so only the story judges the slow call.
TEST(Sweep, TheSeedWhoseSequencerNeedsAVerySlowDiskKeepsEveryOtherPromise) {
  constexpr std::uint64_t kSeed = 940'003'630;
  const Sweep result = sweep(kSeed, 1, 1, 1, std::string(kMatrixTrial));
  EXPECT_THAT(result.violations,
              testing::Each(testing::Pair(kSeed, testing::HasSubstr("a call was slow"))));
}

// Any change of timing decides whether a call is slow in these, so only stories judge that.
TEST(Sweep, TheSeedsWhoseNeededSlowDiskMustWriteASnapshotKeepEveryOtherPromise) {
  for (const std::uint64_t seed : {9'400'154, 940'004'567}) {
    EXPECT_THAT(sweep(seed, 1, 1, 1, std::string(kMatrixTrial)).violations,
                testing::Each(testing::Pair(seed, testing::HasSubstr("a call was slow"))));
  }
}

// Whether a seed's world passes with each of many kinds of luck. Any change of timing redraws
// those.
bool world_keeps(Plan plan, int runs, const std::string& bound) {
  for (; runs > 0; --runs, ++plan.seed) {
    const std::optional<std::string> violation = run(plan).violation;
    if (!violation) continue;
    EXPECT_THAT(*violation, testing::HasSubstr(bound));
    return false;
  }
  return true;
}

// About half of this world's runs miss it.
TEST(UntracedSeeds, AFleetIsNormalSoonAfterAFloodBegins) {
  KNOWN_ISSUE(
      world_keeps(Plan::draw(71'232'715'973'723'040), 32, "the fleet is normal again in time"));
}

// About one in forty of this world's runs misses it.
TEST(UntracedSeeds, SixFailoversKeepNoShortLeaseAlive) {
  const Plan plan = plan_for(54'496'076'559'810'701, "repeated failovers");
  KNOWN_ISSUE(world_keeps(plan, 1000, "failovers keep no lease alive"));
}

TEST(Sweep, ASeedReplaysExactly) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const Outcome first = run(Plan::draw(seed));
    const Outcome again = run(Plan::draw(seed));
    EXPECT_EQ(first.fingerprint, again.fingerprint);
    EXPECT_EQ(first.probes.counts(), again.probes.counts());
    EXPECT_NE(first.fingerprint, run(Plan::draw(seed + 10)).fingerprint);
  }
}

}  // namespace
}  // namespace tidelock::sim
