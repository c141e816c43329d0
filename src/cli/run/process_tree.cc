#include "cli/run/process_tree.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "base/error.h"
#include "cli/run/descendants.h"
#include "net/clock.h"

namespace tidelock::cli {
namespace {

constexpr Millis kRouseEvery = 5ms;

Error cannot_contain(const Job& job, std::string_view why) {
  if (!job.in_namespace) return Error("cannot prepare to run the command: {}", why);
  return Error(
      "cannot give the command a PID namespace ({}); allow user namespaces, or pass "
      "--no-namespace for a weaker guarantee",
      why);
}

}  // namespace

ProcessTree::ProcessTree(const Job& job, Duration leeway)
    : in_namespace_(job.in_namespace), leeway_(leeway) {
  if (::getpid() == 1) {
    throw Error("no timer can kill process 1; run this under an init, as with `docker run --init`");
  }
  sigevent kill{};
  kill.sigev_notify = SIGEV_SIGNAL;
  kill.sigev_signo = SIGKILL;
  net::require(::timer_create(CLOCK_BOOTTIME, &kill, &fuse_), "create a timer");
  std::signal(SIGCHLD, SIG_DFL);  // If it were ignored, exit codes would be lost.
  if (!in_namespace_) net::require(::prctl(PR_SET_CHILD_SUBREAPER, 1), "adopt orphans");

  std::array<int, 2> sockets{};
  net::require(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()),
               "make a socket");
  std::array<int, 2> pipe{};
  net::require(::pipe2(pipe.data(), O_CLOEXEC), "make a pipe");
  ends_ = {{sockets[0], "make a socket"}, {pipe[1], "make a pipe"}};
  reaper_ = fork_reaper(job, ends_, {{sockets[1], "make a socket"}, {pipe[0], "make a pipe"}});
  if (reaper_ < 0) throw cannot_contain(job, std::strerror(errno));
  handle_ =
      net::Descriptor(static_cast<int>(::syscall(SYS_pidfd_open, reaper_, 0)), "watch a child");

  std::array<char, 256> message{};
  ::recv(ends_.socket.get(), message.data(), message.size() - 1, 0);
  if (message.data() != kReady) throw cannot_contain(job, message.data());
  // If the reaper is killed its work falls to us, and so we must wake even if we were stopped.
  if (!in_namespace_) signal_on_hangup(ends_.socket.get(), ::getpid(), SIGCONT);
}

ProcessTree::~ProcessTree() {
  finish();
  ::timer_delete(fuse_);
}

void ProcessTree::set_fuse(Clock::time_point when) {
  order({Order::Kind::kDeadline, static_cast<std::uint64_t>(when.time_since_epoch().count())});
  const itimerspec setting = net::boottime_alarm(Instant(when.time_since_epoch()));
  net::require(::timer_settime(fuse_, TIMER_ABSTIME, &setting, nullptr), "set a timer");
}

void ProcessTree::order(Order order) const {
  ::send(ends_.socket.get(), &order, sizeof order, MSG_NOSIGNAL | MSG_DONTWAIT);
}

bool ProcessTree::gone(Millis wait) const {
  pollfd exited{.fd = fd(), .events = POLLIN};
  return ::poll(&exited, 1, static_cast<int>(wait.count())) > 0;
}

int ProcessTree::finish() {
  if (exit_code_) return *exit_code_;
  ::shutdown(ends_.socket.get(), SHUT_WR);
  if (in_namespace_) {
    ::kill(reaper_, SIGKILL);
  } else {
    ends_.lifeline = {};  // The kernel kills the command's group at once, however busy the machine.
    // The reaper has work to do, and if we are both stopped, only our death will wake it.
    for (Millis wait{}; !gone(wait); wait = kRouseEvery) {
      set_fuse(Clock::now() + leeway_);
      ::kill(reaper_, SIGCONT);
    }
  }
  const itimerspec never{};
  ::timer_settime(fuse_, 0, &never, nullptr);

  int status = 0;
  ::waitpid(reaper_, &status, 0);
  if (!in_namespace_ && WIFSIGNALED(status)) kill_descendants(Killer::kWrapper);
  return exit_code_.emplace(exit_code_of(status));
}

}  // namespace tidelock::cli
