#include "server/replica/crash_reporter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "leases/machine/gang_at_work.h"
#include "nopaxos/execution.h"

namespace tidelock::server {
namespace {

TEST(CrashReport, NamesTheGangThatIsWorkedOnOutsideAnyRequest) {
  std::vector<nopaxos::Slot> told;
  const CrashReporter reporter("replica-1", [&](nopaxos::Slot slot) { told.push_back(slot); });
  leases::Name name{.text = ByteView("job/\"17")};
  const leases::Claim lease{{.owner = 7}, &name};
  const auto line = [&] {
    testing::internal::CaptureStderr();
    reporter.report();
    return testing::internal::GetCapturedStderr();
  };
  nopaxos::this_threads_execution = {{81}};
  {
    const leases::GangAtWork noted(&lease);
    EXPECT_THAT(line(), testing::HasSubstr(R"(slot=81 principal=7 gang="job/.17" advice=)"));
  }
  EXPECT_THAT(line(), testing::HasSubstr("slot=81 advice="));
  nopaxos::this_threads_execution = {};
  EXPECT_THAT(told, testing::ElementsAre(nopaxos::Slot{81}, nopaxos::Slot{81}));
}

}  // namespace
}  // namespace tidelock::server
