// What `revoke --waiters` does to a wait queue whose waiters keep joining again.
#include <deque>

#include "api/administrator.h"
#include "unit/leases/gangs.h"

namespace tidelock::leases {
namespace {

using ClearingALongQueue = Gangs;

TEST_F(ClearingALongQueue, EndsAGangsWaitThoughLiveWaitersJoinAgain) {
  bob.hold("a", {1min});
  Job job(ada, "job", {"a", "b"});
  job.ask();
  ASSERT_EQ(stage(job), kWaiting);
  std::deque<std::pair<User, Handle>> waiters;
  for (int i = 0; i < 600; ++i) waiters.emplace_back(User(service), Handle{});
  for (auto& [user, waiter] : waiters) waiter = user.queue("a");

  auto cleared = api::clear_in_steps([&] {
    const auto step = as<WaitQueueCleared>(cat.write(ClearWaitQueue{"a"}));
    for (auto& [user, waiter] : waiters) {
      if (!is<Queued>(user.write(Confirm{waiter}))) waiter = user.queue("a");
    }
    return step;
  });
  ASSERT_GT(cleared.value(), waiters.size());
  EXPECT_TRUE(is<Failed>(settle(job)));
}

}  // namespace
}  // namespace tidelock::leases
