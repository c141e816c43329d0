#include "server/replica/bulk_requests.h"

#include <gtest/gtest.h>

namespace tidelock::server {
namespace {

struct Bulk : testing::Test {
  bool ask_for(std::uint32_t count) {
    return requests.keep(nopaxos::replica_node(1), nopaxos::LogRequest{{{1, count}}});
  }
  // Each answer takes 100 us.
  std::size_t serve_after(Duration other_work) {
    const Instant began = now;
    requests.serve(other_work, [&] { return now; }, [&](auto&&...) { now += 100us; });
    return (now - began) / 100us;
  }

  BulkRequests requests;
  Instant now;
};

TEST_F(Bulk, StampsAndSmallRepairsDoNotWait) {
  EXPECT_FALSE(requests.keep(nopaxos::replica_node(1), nopaxos::Stamp{}));
  EXPECT_FALSE(ask_for(2));
  EXPECT_TRUE(requests.empty());
}

TEST_F(Bulk, GetsHalfOfATurnAndHasABoundedQueue) {
  for (int i = 0; i < 1000; ++i) ASSERT_TRUE(ask_for(32));
  EXPECT_EQ(serve_after(10us), 3U);
  EXPECT_EQ(serve_after(2ms), 20U);
  EXPECT_EQ(serve_after(1s), BulkRequests::kMostWaiting - 23);
  EXPECT_TRUE(requests.empty());
}

}  // namespace
}  // namespace tidelock::server
