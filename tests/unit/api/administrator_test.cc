#include "api/administrator.h"

#include <gtest/gtest.h>

namespace tidelock::api {
namespace {

Failure::Code failure_after(int steps) {
  const auto step = [&]() -> Result<leases::WaitQueueCleared> {
    if (steps-- > 0) return leases::WaitQueueCleared{.removed = 32, .left = 9};
    return Failure{Failure::Code::kNotExecuted};
  };
  return clear_in_steps(step).failure().code;
}

TEST(ClearingAQueue, SaysThatNothingWasDoneOnlyIfNothingWas) {
  EXPECT_EQ(failure_after(0), Failure::Code::kNotExecuted);
  EXPECT_EQ(failure_after(1), Failure::Code::kUnknown);
}

}  // namespace
}  // namespace tidelock::api
