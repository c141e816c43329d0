#include "server/replica/execution_priority.h"

#include <gtest/gtest.h>
#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>
#include <future>
#include <optional>
#include <thread>

namespace tidelock::server {
namespace {

class Sleeper {
 public:
  explicit Sleeper(const char* name) { ::pthread_setname_np(thread_.native_handle(), name); }
  ~Sleeper() { done_.set_value(); }

  [[nodiscard]] int policy() { return ::sched_getscheduler(id_.get()); }

 private:
  std::promise<void> done_;
  std::promise<pid_t> started_;
  std::shared_future<pid_t> id_ = started_.get_future();
  std::jthread thread_{[this] {
    started_.set_value(::gettid());
    done_.get_future().wait();
  }};
};

constexpr Instant kNow{1h};

TEST(ExecutionPriority, OnlyTheLeaseMachinesThreadsYieldAndTheyComeBack) {
  Sleeper execution("execution");
  Sleeper wal("journal");
  std::optional<ExecutionPriority> priority(std::in_place);
  if (!priority->can_yield()) GTEST_SKIP() << "this process may not raise a priority";

  priority->set(true, kNow);
  EXPECT_EQ(execution.policy(), SCHED_IDLE);
  EXPECT_EQ(wal.policy(), SCHED_OTHER);
  EXPECT_EQ(::sched_getscheduler(0), SCHED_OTHER);
  priority->set(false, kNow);
  EXPECT_EQ(execution.policy(), SCHED_OTHER);

  priority->set(true, kNow);
  priority.reset();
  EXPECT_EQ(execution.policy(), SCHED_OTHER);
}

TEST(ExecutionPriority, AThreadThatWasJustBeingStartedComesBackToo) {
  ExecutionPriority priority;
  if (!priority.can_yield()) GTEST_SKIP() << "this process may not raise a priority";
  priority.set(true, kNow);
  priority.set(false, kNow);

  std::promise<void> done;
  std::jthread late([&] { done.get_future().wait(); });
  const sched_param none{};
  ::pthread_setschedparam(late.native_handle(), SCHED_IDLE, &none);
  priority.set(false, kNow + 1s);
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    EXPECT_EQ(::sched_getscheduler(std::stoi(task.path().filename())), SCHED_OTHER);
  }
  done.set_value();
}

TEST(ExecutionPriorityDeathTest, WithoutTheRightToComeBackNoThreadYields) {
  const auto policy_of_a_plain_user = [] {
    constexpr uid_t kNobody = 65534;
    const rlimit none{};
    ::setrlimit(RLIMIT_NICE, &none);
    std::ignore = ::setuid(kNobody);
    Sleeper execution("execution");
    ExecutionPriority priority;
    priority.set(true, kNow);
    ::_exit(execution.policy());
  };
  EXPECT_EXIT(policy_of_a_plain_user(), testing::ExitedWithCode(SCHED_OTHER), "");
}

}  // namespace
}  // namespace tidelock::server
