// A gateway cancels a request by a release of nothing under that request's idempotency key.
#include "leases/operations/relay.h"
#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

TEST(Cancellations, ReplaceARecordedPauseFromVersion5) {
  for (const nopaxos::ClusterVersion version : {nopaxos::kVersion4, nopaxos::kVersion5}) {
    Service paused({.grants_from = 1s}, version);
    User user(paused);
    const IdempotencyKey key{.id = {{1}, {7}}, .date = {1ULL << 50}, .request = {1}, .salt = {1}};
    const Relay waits{Acquire{"a", {1}, {10s}, 1min}, key};
    ASSERT_TRUE(is<Recorded>(user.write(waits)));
    user.write(Relay{Release{}, key});
    paused.pass(1s);
    user.write(waits);
    EXPECT_EQ(paused.get("a").holder_count, version == nopaxos::kVersion4 ? 1 : 0);
  }
}

}  // namespace
}  // namespace tidelock::leases
