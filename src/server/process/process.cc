#include "server/process/process.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>

#include "base/error.h"

namespace tidelock::server {
namespace {

constexpr int kForever = -1;
constexpr int kLongestExitMs = 10'000;

bool becomes_readable(int fd, int wait_ms) {
  pollfd watched{.fd = fd, .events = POLLIN};
  while (::poll(&watched, 1, wait_ms) < 0 && errno == EINTR) continue;
  return watched.revents != 0;
}

}  // namespace

std::vector<char*> argv_of(std::vector<std::string>& words) {
  std::vector<char*> argv(words.size() + 1);
  for (std::size_t i = 0; i < words.size(); ++i) argv[i] = words[i].data();
  return argv;
}

// A tether is a pair of sockets. The descendants inherit one end, and the kernel is told to send
// SIGKILL to their process group when that end becomes readable, as it does when ours shuts.
Tether::~Tether() {
  if (::shutdown(our_end_.get(), SHUT_WR) == 0) becomes_readable(our_end_.get(), kLongestExitMs);
}

Process Process::spawn(const Launch& launch) { return start(launch, std::nullopt); }

Process Process::spawn(const Launch& launch, Tether& tether) {
  std::array<int, 2> ends{};
  net::require(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "make a tether");
  tether.our_end_ = {ends[0], "make a tether"};
  const net::Descriptor their_end(ends[1], "make a tether");

  Process process = start(launch, their_end.get());
  net::require(::fcntl(their_end.get(), F_SETSIG, SIGKILL), "tie a tether");
  net::require(::fcntl(their_end.get(), F_SETOWN, -process.pid()), "tie a tether");
  net::require(::fcntl(their_end.get(), F_SETFL, O_ASYNC), "tie a tether");
  return process;
}

Process Process::start(const Launch& launch, std::optional<int> tether_end) {
  posix_spawn_file_actions_t files;
  posix_spawnattr_t attributes;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawnattr_init(&attributes);
  const absl::Cleanup release = [&] {
    ::posix_spawn_file_actions_destroy(&files);
    ::posix_spawnattr_destroy(&attributes);
  };
  ::posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  if (!launch.log.empty()) {
    ::posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, launch.log.c_str(),
                                       O_WRONLY | O_CREAT | O_APPEND, 0644);
    ::posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  }
  if (tether_end) ::posix_spawn_file_actions_adddup2(&files, *tether_end, *tether_end);
  sigset_t none;
  ::sigemptyset(&none);
  ::posix_spawnattr_setsigmask(&attributes, &none);
  ::posix_spawnattr_setflags(&attributes,
                             POSIX_SPAWN_SETSIGMASK | (tether_end ? POSIX_SPAWN_SETSID : 0));

  std::vector<std::string> words = launch.arguments;
  words.insert(words.begin(), "tidelock");
  const std::vector<char*> argv = argv_of(words);
  pid_t pid = 0;
  errno = ::posix_spawn(&pid, launch.program.c_str(), &files, &attributes, argv.data(), environ);
  if (errno != 0) throw Error("cannot run {}: {}", launch.program.string(), net::last_error());
  return {pid, ::syscall(SYS_pidfd_open, pid, 0)};
}

std::optional<Process> Process::adopt(pid_t pid) {
  const long handle = ::syscall(SYS_pidfd_open, pid, 0);
  if (handle < 0) return std::nullopt;
  return Process(pid, handle);
}

Process::Process(pid_t pid, long handle)
    : pid_(pid), handle_(static_cast<int>(handle), "watch a process") {}

void Process::signal(int number) const {
  ::syscall(SYS_pidfd_send_signal, fd(), number, nullptr, 0);
}

void Process::kill() const {
  signal(SIGKILL);
  static_cast<void>(has_exited(kForever));
}

bool Process::has_exited(int wait_ms) const {
  if (!becomes_readable(fd(), wait_ms)) return false;
  siginfo_t ending{};
  ::waitid(P_PIDFD, fd(), &ending, WEXITED | WNOHANG);  // If it is our child, leave no zombie.
  return true;
}

}  // namespace tidelock::server
