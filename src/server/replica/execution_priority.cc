#include "server/replica/execution_priority.h"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

namespace tidelock::server {
namespace {

// The helpers of a restore inherit the first name.
constexpr std::array<std::string_view, 3> kThreads{"execution", "lanes", "encoder"};
// A thread that was just being started has its parent's old policy, and perhaps no name yet.
constexpr Duration kRepeatAfter = 50ms;

// An operator who has chosen another policy for the process keeps it.
bool can_leave_idle_policy() {
  if (::sched_getscheduler(0) != SCHED_OTHER) return false;
  const int nice = ::getpriority(PRIO_PROCESS, 0);
  return ::setpriority(PRIO_PROCESS, 0, nice - 1) == 0 && ::setpriority(PRIO_PROCESS, 0, nice) == 0;
}

// The lease machine starts threads as it needs them, so only the kernel has the list. Any of them
// may end meanwhile, and a thread of another name may have inherited the idle policy.
void set_policies(bool yields) {
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/self/task", error), end;
       !error && task != end; task.increment(error)) {
    std::string name;
    std::getline(std::ifstream(task->path() / "comm"), name);
    const int policy = yields && std::ranges::count(kThreads, name) > 0 ? SCHED_IDLE : SCHED_OTHER;
    const sched_param none{};
    ::sched_setscheduler(std::stoi(task->path().filename()), policy, &none);
  }
}

}  // namespace

ExecutionPriority::ExecutionPriority() : can_yield_(can_leave_idle_policy()) {}

ExecutionPriority::~ExecutionPriority() {
  if (yields_) set_policies(/*yields=*/false);
}

void ExecutionPriority::set(bool yields, Instant now) {
  const bool changes = can_yield_ && yields != yields_;
  if (!changes && now < repeat_at_) return;
  yields_ = yields;
  repeat_at_ = changes ? now + kRepeatAfter : kNever;
  set_policies(yields);
}

}  // namespace tidelock::server
