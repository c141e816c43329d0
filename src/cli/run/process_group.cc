#include "cli/run/process_group.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <tuple>

#include "cli/proc.h"

namespace tidelock::cli {
namespace {

int open_controlling_terminal() { return ::open("/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC); }

// Forks a child that dies with this thread, and meanwhile gives each signal that it gets to
// `handle`. This process may have other threads, so the child makes only system calls.
pid_t fork_signal_handler(auto handle) {
  const pid_t parent = ::getpid();
  const std::vector<int> files = open_descriptors();
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, &before);
  const pid_t child = ::fork();
  if (child != 0) {
    ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
    net::require(child, "start a process");
    return child;
  }
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  // A parent in an outer PID namespace shows as 0, and takes this process with it anyway.
  if (::getppid() != parent && ::getppid() != 0) ::_exit(0);
  for (const int fd : files) ::close(fd);
  for (;;) handle(::sigwaitinfo(&all, nullptr));
}

void kill_and_reap(pid_t child) {
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
}

pid_t fork_relay() {
  // Ctrl-Z does not stop the session leader's group, since no shell could continue it. The kernel
  // drops that rule once a member has its parent in another group. Outer namespaces' ids show as 0.
  const bool has_no_shell = ::getpgrp() != 0 && ::getpgrp() == ::getsid(0);
  return fork_signal_handler([has_no_shell, wrapper = ::getpid()](int signal) {
    const bool stops = signal == SIGTSTP || signal == SIGTTIN || signal == SIGTTOU;
    if (has_no_shell && signal == SIGTSTP) {
      // The kernel signals a group one member at a time, and our SIGCONT must not overtake that.
      // A setpgid() that changes nothing waits for the lock that the kernel holds meanwhile.
      ::setpgid(0, ::getpgrp());
      ::kill(0, SIGCONT);
    }
    // Ctrl-Z discards a SIGCONT that is still pending here. The wrapper would then never have gone
    // on, and the shell would wait for ever to see it stop again.
    if (!has_no_shell && signal == SIGTSTP) ::kill(wrapper, SIGCONT);
    if (!has_no_shell && (stops || signal == SIGCONT)) ::kill(wrapper, signal);
  });
}

// From the background, this takes a blocked SIGTTOU.
void bring_to_foreground(int terminal, pid_t group) {
  sigset_t output;
  sigset_t before;
  ::sigemptyset(&output);
  ::sigaddset(&output, SIGTTOU);
  ::pthread_sigmask(SIG_BLOCK, &output, &before);
  ::tcsetpgrp(terminal, group);
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace

bool has_controlling_terminal() {
  const int terminal = open_controlling_terminal();
  if (terminal >= 0) ::close(terminal);
  return terminal >= 0;
}

pid_t move_to_new_group(pid_t pid) {
  const pid_t founder = fork_signal_handler([](int) {});
  const absl::Cleanup end_founder = [founder] { kill_and_reap(founder); };
  net::require(::setpgid(founder, founder), "make a process group");
  net::require(::setpgid(pid, founder), "join a process group");
  return founder;
}

TerminalJob::TerminalJob(pid_t reaper)
    : original_group_(::getpgrp()),
      leads_session_(::getsid(0) == ::getpid()),
      relay_(fork_relay()) {
  if (!leads_session_) {
    move_to_new_group(::getpid());
    return;
  }
  terminal_ = {open_controlling_terminal(), "open the terminal"};
  net::require(::setpgid(reaper, reaper), "make a process group");
  net::require(::setpgid(relay_, reaper), "join a process group");
  bring_to_foreground(terminal_.get(), reaper);
}

TerminalJob::~TerminalJob() {
  if (leads_session_) {
    bring_to_foreground(terminal_.get(), original_group_);
  } else {
    ::setpgid(0, original_group_);
  }
  kill_and_reap(relay_);
}

void TerminalJob::follow_sigstop() const {
  siginfo_t stopped{};
  ::waitid(P_PID, relay_, &stopped, WSTOPPED | WNOHANG);
  if (stopped.si_pid != 0 && !leads_session_) std::ignore = std::raise(SIGSTOP);
}

}  // namespace tidelock::cli
