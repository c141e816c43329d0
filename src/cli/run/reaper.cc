#include "cli/run/reaper.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <optional>
#include <thread>

#include "base/error.h"
#include "net/clock.h"
#include "net/poller.h"
#include "tidelock/types.h"

namespace tidelock::cli {
namespace {

constexpr int kCannotExecute = 126;
constexpr int kNotFound = 127;
constexpr int kSignalled = 128;
constexpr int kKilled = kSignalled + SIGKILL;
constexpr Duration kAlarmSlack = 1ms;

struct Owner {
  uid_t user = ::geteuid();
  gid_t group = ::getegid();
};

void write_setting(const char* file, const std::string& text) {
  const net::Descriptor fd(::open(file, O_WRONLY | O_CLOEXEC), "set up a user namespace");
  net::require(::write(fd.get(), text.data(), text.size()), "set up a user namespace");
}

// In a user namespace of its own, the command is still who it was.
void stay(Owner owner) {
  write_setting("/proc/self/setgroups", "deny");
  write_setting("/proc/self/uid_map", fmt::format("{0} {0} 1", owner.user));
  write_setting("/proc/self/gid_map", fmt::format("{0} {0} 1", owner.group));
}

void take_charge(const Job& job) {
  if (job.in_namespace) {
    net::require(::mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr), "set mounts apart");
    net::require(::mount("proc", "/proc", "proc", MS_NOSUID | MS_NODEV | MS_NOEXEC, nullptr),
                 "mount /proc");
  } else {
    net::require(::prctl(PR_SET_CHILD_SUBREAPER, 1), "adopt orphans");
  }
  // When the first process of a namespace dies, the kernel kills the rest. Without a namespace we
  // must do that ourselves, and so be awake even if we were stopped along with the wrapper.
  net::require(::prctl(PR_SET_PDEATHSIG, job.in_namespace ? SIGKILL : SIGCONT), "follow a parent");
}

[[noreturn]] void become_command(Job job, Token token) {
  ::setenv("TIDELOCK_NAME", job.lease_name.c_str(), 1);
  ::setenv("TIDELOCK_TOKEN", std::to_string(token).c_str(), 1);
  ::sigprocmask(SIG_SETMASK, &job.signal_mask, nullptr);
  std::vector<char*> words;
  words.reserve(job.command.size() + 1);
  for (std::string& word : job.command) words.push_back(word.data());
  words.push_back(nullptr);
  ::execvp(words.front(), words.data());
  const int error = errno;
  fmt::print(stderr, "tidelock: cannot run {}: {}\n", words.front(), std::strerror(error));
  ::_exit(error == ENOENT ? kNotFound : kCannotExecute);
}

// Its signal is SIGCONT, which wakes this process even if it has been stopped.
timer_t create_alarm() {
  sigevent wake{};
  wake.sigev_notify = SIGEV_SIGNAL;
  wake.sigev_signo = SIGCONT;
  timer_t alarm{};
  net::require(::timer_create(CLOCK_BOOTTIME, &wake, &alarm), "create a timer");
  return alarm;
}

// Until the command exits, the wrapper hangs up or the deadline passes. The deadline is for a
// wrapper that cannot die: SIGKILL ends no thread in uninterruptible sleep, or at a tracer's stop.
int supervise(const Job& job, int wrapper) {
  sigset_t all;
  sigfillset(&all);
  ::sigprocmask(SIG_BLOCK, &all, nullptr);
  const net::Descriptor signals(::signalfd(-1, &all, SFD_CLOEXEC | SFD_NONBLOCK), "watch children");
  timer_t alarm = create_alarm();
  net::Poller poller;
  poller.watch(signals.get());
  poller.watch(wrapper);
  ::send(wrapper, kReady.data(), kReady.size(), MSG_NOSIGNAL);

  pid_t command = 0;
  for (Instant deadline = kNever;;) {
    poller.wait_until(kNever);
    for (signalfd_siginfo info{}; ::read(signals.get(), &info, sizeof info) > 0;) continue;
    int status = 0;
    for (pid_t child = 0; (child = ::waitpid(-1, &status, WNOHANG)) > 0;) {
      if (child == command) return exit_code_of(status);
    }

    std::optional<Token> start;
    Order order;
    ssize_t received = 0;
    while ((received = ::recv(wrapper, &order, sizeof order, MSG_DONTWAIT)) > 0) {
      if (order.kind == Order::Kind::kDeadline) deadline = Instant(Duration(order.value));
      if (order.kind == Order::Kind::kSignal && command > 0)
        ::kill(command, static_cast<int>(order.value));
      if (order.kind != Order::Kind::kStart) continue;
      start = order.value;
      break;  // The signals that follow are for the command.
    }
    if (received == 0 || (received < 0 && errno != EAGAIN)) return kKilled;
    if (net::now_counting_suspend() >= deadline) return kKilled;
    if (deadline != kNever) {
      const itimerspec setting = net::boottime_alarm(deadline, kAlarmSlack);
      net::require(::timer_settime(alarm, TIMER_ABSTIME, &setting, nullptr), "set a timer");
    }
    if (start) {
      command = ::fork();
      net::require(command, "start the command");
      if (command == 0) become_command(job, *start);
    }
  }
}

[[noreturn]] void become_reaper(const Job& job, std::optional<Owner> owner, int wrapper) {
  int code = kCannotExecute;
  try {
    if (owner) stay(*owner);
    take_charge(job);
    code = supervise(job, wrapper);
  } catch (const Error& error) {
    ::send(wrapper, error.what(), std::strlen(error.what()), MSG_NOSIGNAL);
  }
  // The kernel would empty the namespace only after closing our files, and that can block. For its
  // first process, -1 means all the others in there.
  if (job.in_namespace && ::getpid() == 1) ::kill(-1, SIGKILL);
  if (!job.in_namespace) kill_descendants();
  ::_exit(code);
}

pid_t fork_with(long flags) {
  return static_cast<pid_t>(
      ::syscall(SYS_clone, flags | SIGCHLD, nullptr, nullptr, nullptr, nullptr));
}

// Not from /proc/self/task/*/children, which some kernels lack. The highest ids come first: they
// are usually the newest, and a process that keeps forking escapes a list that has had time to age.
void kill_children() {
  std::vector<pid_t> all;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", ignored)) {
    all.push_back(static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10)));
  }
  std::for_each(all.rbegin(), all.rend(), [](pid_t pid) {
    siginfo_t info{};
    const bool ours = pid > 0 && ::waitid(P_PID, pid, &info, WEXITED | WNOHANG | WNOWAIT) == 0;
    if (ours) ::kill(pid, SIGKILL);
  });
}

}  // namespace

pid_t fork_reaper(const Job& job, const net::Descriptor& wrapper_end,
                  const net::Descriptor& reaper_end) {
  constexpr long kApart = CLONE_NEWPID | CLONE_NEWNS;
  std::optional<Owner> owner;
  pid_t pid = job.in_namespace ? fork_with(kApart) : ::fork();
  if (pid < 0 && errno == EPERM && job.in_namespace) {
    owner.emplace();
    pid = fork_with(kApart | CLONE_NEWUSER);
  }
  if (pid != 0) return pid;
  ::close(wrapper_end.get());
  become_reaper(job, owner, reaper_end.get());
}

// The children of each one that dies become ours, for the next round.
void kill_descendants() {
  for (pid_t reaped = 0; reaped >= 0; std::this_thread::sleep_for(1ms)) {
    kill_children();
    while ((reaped = ::waitpid(-1, nullptr, WNOHANG)) > 0) continue;
  }
}

int exit_code_of(int status) {
  return WIFEXITED(status) ? WEXITSTATUS(status) : kSignalled + WTERMSIG(status);
}

}  // namespace tidelock::cli
