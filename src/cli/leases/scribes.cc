#include "cli/leases/scribes.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>

#include "cli/output.h"
#include "cli/proc.h"
#include "net/clock.h"
#include "net/poller.h"

namespace tidelock::cli {
namespace {

// Closing anything else does not wait for a filesystem.
bool is_file(int fd) {
  struct stat status {};
  return ::fstat(fd, &status) == 0 && (S_ISREG(status.st_mode) || S_ISDIR(status.st_mode));
}

// A key may have been given as /dev/stdin or /dev/fd/3. Closing a mere path flushes nothing.
void keep_only_the_name(int fd) {
  const int path = ::open(fmt::format("/proc/self/fd/{}", fd).c_str(), O_PATH | O_CLOEXEC);
  ::close(fd);
  if (path < 0) return;
  ::dup2(path, fd);
  ::close(path);
}

// Returns errno, or 0.
int write_whole(int fd, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = ::write(fd, text.data(), text.size());
    if (written < 0) return errno;
    text.remove_prefix(written);
  }
  return 0;
}

// Sends back the errno of its first failure, or 0 at the end.
[[noreturn]] void become_scribe(int socket, int stream) {
  sigset_t all;
  sigfillset(&all);
  ::sigprocmask(SIG_BLOCK, &all, nullptr);
  // It keeps the files, with any lock on them. A pipe must end even if it is stuck.
  for (const int fd : open_descriptors()) {
    if (fd != socket && fd != stream && !is_file(fd)) ::close(fd);
  }
  int error = 0;
  const auto tell = [&] { ::send(socket, &error, sizeof error, MSG_NOSIGNAL); };
  std::array<char, 4096> text{};
  for (ssize_t size = 0; (size = ::read(socket, text.data(), text.size())) > 0;) {
    if (error != 0) continue;
    error = write_whole(stream, {text.data(), static_cast<std::size_t>(size)});
    if (error != 0) tell();
  }
  if (::close(stream) != 0 && error == 0) error = errno;
  tell();
  ::_exit(0);
}

net::Descriptor hand_over(int stream) {
  std::array<int, 2> ends{};
  net::require(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), "make a socket");
  net::Descriptor ours(ends[0], "make a socket");
  const net::Descriptor theirs(ends[1], "make a socket");
  const pid_t scribe = ::fork();
  net::require(scribe, "start a process to write the output");
  if (scribe == 0) {
    ::close(ours.get());
    become_scribe(theirs.get(), stream);
  }
  net::require(::fcntl(ours.get(), F_SETFL, O_NONBLOCK), "redirect the output");
  net::require(::dup2(ours.get(), stream), "redirect the output");
  return ours;
}

}  // namespace

Scribes::Scribes() : output_(hand_over(STDOUT_FILENO)), errors_(hand_over(STDERR_FILENO)) {
  std::signal(SIGPIPE, SIG_IGN);  // One thread may write after another has ended the streams.
  for (const int fd : open_descriptors()) {
    if (is_file(fd)) keep_only_the_name(fd);
  }
}

void Scribes::check() const {
  int error = EPIPE;  // If it was killed.
  const ssize_t size = ::recv(output_.get(), &error, sizeof error, MSG_PEEK);
  if ((size >= 0 || errno != EAGAIN) && error != 0) lose_output(error);
}

void Scribes::finish(Instant until) const {
  const auto end = [until](const net::Descriptor& socket) {
    ::shutdown(socket.get(), SHUT_WR);
    net::Poller poller;
    poller.watch(socket.get());
    while (net::now() < until && poller.wait_until(until).empty()) continue;
  };
  end(output_);
  check();
  end(errors_);
}

}  // namespace tidelock::cli
