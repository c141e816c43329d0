// A call for a gang is busy only if the service met an obstacle.
#include "sim/story.h"
#include "support/known_issue.h"

namespace tidelock::sim {
namespace {

TEST(SilentGang, OfUnusedNamesIsNotBusy) {
  Cluster cluster;
  ClientHost& ada = cluster.add_client({.retry_for = 1h});
  const CallPtr lease = cluster.await(ada.acquire("job", {.ttl = 1min}));
  std::vector<Bytes> names(1000);
  for (std::size_t i = 0; i < names.size(); ++i) names[i] = fmt::format("m/{}", i);
  const std::uint64_t before = ada.calls_begun();
  const CallPtr call = ada.acquire_gang(lease->holding(), names, {});
  cluster.run_until("it sends the names", [&] { return ada.calls_begun() > before + 1; });
  ASSERT_FALSE(call->ended());
  ada.pause();
  cluster.run_for(leases::kGangSilence + 1s);
  ada.resume();
  KNOWN_ISSUE(cluster.await(call)->as<leases::Busy>() == nullptr);
}

}  // namespace
}  // namespace tidelock::sim
