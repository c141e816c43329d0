#include "cli/leases/scribes.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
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

bool is_pipe_or_socket(int fd) {
  struct stat status {};
  return ::fstat(fd, &status) == 0 && (S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode));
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

// Waits until there is text on `socket`, or else returns true: the other end of `stream` has
// closed.
bool closes_before_next_text(int stream, int socket) {
  std::array<pollfd, 2> fds{{{.fd = socket, .events = POLLIN}, {.fd = stream}}};
  return ::poll(fds.data(), fds.size(), -1) > 0 && fds[1].revents != 0;
}

// Sends back the errno of its first failure, or 0 at the end. Signals the eventfd `abandoned`,
// unless it is -1, when the stream's reader has gone.
[[noreturn]] void become_scribe(int socket, int stream, int abandoned) {
  sigset_t all;
  sigfillset(&all);
  ::sigprocmask(SIG_BLOCK, &all, nullptr);
  // It keeps the files, with any lock on them. A pipe must end even if it is stuck.
  for (const int fd : open_descriptors()) {
    if (fd != socket && fd != stream && fd != abandoned && !is_file(fd)) ::close(fd);
  }
  int error = 0;
  const auto tell = [&] { ::send(socket, &error, sizeof error, MSG_NOSIGNAL); };
  std::array<char, 4096> text{};
  const bool watches = abandoned >= 0 && is_pipe_or_socket(stream);
  for (bool is_first_text = true;; is_first_text = false) {
    if (watches && closes_before_next_text(stream, socket)) ::eventfd_write(abandoned, 1);
    const ssize_t size = ::read(socket, text.data(), text.size());
    if (size <= 0) break;
    if (error != 0) continue;
    error = write_whole(stream, {text.data(), static_cast<std::size_t>(size)});
    // A reader may leave once it has the grant. Only one that left before has lost anything.
    if (!is_first_text && (error == EPIPE || error == ECONNRESET)) error = 0;
    if (error != 0) tell();
  }
  if (::close(stream) != 0 && error == 0) error = errno;
  tell();
  ::_exit(0);
}

net::Descriptor hand_over(int stream, int abandoned = -1) {
  std::array<int, 2> ends{};
  net::require(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), "make a socket");
  net::Descriptor ours(ends[0], "make a socket");
  const net::Descriptor theirs(ends[1], "make a socket");
  const pid_t scribe = ::fork();
  net::require(scribe, "start a process to write the output");
  if (scribe == 0) {
    ::close(ours.get());
    become_scribe(theirs.get(), stream, abandoned);
  }
  net::require(::fcntl(ours.get(), F_SETFL, O_NONBLOCK), "redirect the output");
  net::require(::dup2(ours.get(), stream), "redirect the output");
  return ours;
}

}  // namespace

Scribes::Scribes()
    : abandoned_(::eventfd(0, 0), "make an eventfd"),
      output_(hand_over(STDOUT_FILENO, abandoned_.get())),
      errors_(hand_over(STDERR_FILENO)) {
  std::signal(SIGPIPE, SIG_IGN);  // One thread may write after another has ended the streams.
  for (const int fd : open_descriptors()) {
    if (is_file(fd)) keep_only_the_name(fd);
  }
}

bool Scribes::abandoned() const {
  pollfd signalled{.fd = abandoned_.get(), .events = POLLIN};
  return ::poll(&signalled, 1, 0) > 0;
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
