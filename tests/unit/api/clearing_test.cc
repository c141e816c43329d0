// What `revoke --waiters` does to a line whose waiters keep joining again.
#include <deque>

#include "api/administrator.h"
#include "unit/leases/gangs.h"

namespace tidelock::leases {
namespace {

using ClearingALongLine = Gangs;

TEST_F(ClearingALongLine, EndsAGangsWaitThoughLiveWaitersJoinAgain) {
  bob.hold("a", {1min});
  Job job(ada, "job", {"a", "b"});
  job.ask();
  ASSERT_EQ(stage(job), kWaiting);
  std::deque<std::pair<User, Handle>> waiters;
  for (int i = 0; i < 600; ++i) waiters.emplace_back(User(service), Handle{});
  for (auto& [user, place] : waiters) place = user.queue("a");

  auto cleared = api::clear_in_steps([&] {
    const auto step = as<LineCleared>(cat.write(ClearLine{"a"}));
    for (auto& [user, place] : waiters) {
      if (!is<Queued>(user.write(Confirm{place}))) place = user.queue("a");
    }
    return step;
  });
  ASSERT_GT(cleared.value(), waiters.size());
  EXPECT_TRUE(is<Failed>(settle(job)));
}

}  // namespace
}  // namespace tidelock::leases
