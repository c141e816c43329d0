// Preloaded into a test and all that it starts, this holds threads up as a busy machine would, so
// that rare races show. $STALLS chooses how:
//
//   loops   An event loop stops for 60 to 300 ms about every 5 s, which causes failovers.
//   jitter  A thread sleeps for up to 30 ms around a call that tells another process something.
//
// See journal/flaky-tests.md.
#include <dlfcn.h>
#include <sys/epoll.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <ctime>

namespace {

constexpr std::int64_t kMilli = 1'000'000;
constexpr std::int64_t kSecond = 1000 * kMilli;

bool is_chosen(const char* mode) {
  const char* chosen = std::getenv("STALLS");  // NOLINT(concurrency-mt-unsafe): nothing sets it.
  return chosen != nullptr && std::strstr(chosen, mode) != nullptr;
}

const bool kStallsLoops = is_chosen("loops");
const bool kJitters = is_chosen("jitter");

std::int64_t draw_below(std::int64_t bound) {
  std::uint64_t bits = 0;
  if (::getrandom(&bits, sizeof bits, 0) < 0) return 0;
  return static_cast<std::int64_t>(bits % static_cast<std::uint64_t>(bound));
}

std::int64_t now() {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

void sleep_for(std::int64_t nanoseconds) {
  const int error = errno;
  const timespec time{.tv_sec = nanoseconds / kSecond, .tv_nsec = nanoseconds % kSecond};
  ::nanosleep(&time, nullptr);
  errno = error;
}

void stall_now_and_then() {
  if (!kStallsLoops) return;
  thread_local std::int64_t due = now() + draw_below(10 * kSecond);
  if (now() < due) return;
  sleep_for(60 * kMilli + draw_below(240 * kMilli));
  due = now() + draw_below(10 * kSecond);
}

// A thread sleeps at most a twentieth of the time, so that hot loops keep their speed.
void jitter() {
  thread_local std::int64_t rests_until = 0;
  if (!kJitters || now() < rests_until || draw_below(3) != 0) return;
  const std::int64_t pause = draw_below(30 * kMilli);
  sleep_for(pause);
  rests_until = now() + 20 * pause;
}

template <class Function>
Function* next(Function* /*replacement*/, const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

template <class... Arguments>
auto with_jitter(auto* function, Arguments... arguments) {
  jitter();
  const auto result = function(arguments...);
  jitter();
  return result;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int epoll_pwait2(int epoll, epoll_event* events, int room, const timespec* timeout,
                            const sigset_t* mask) {
  static const auto real = next(epoll_pwait2, "epoll_pwait2");
  const int count = real(epoll, events, room, timeout, mask);
  stall_now_and_then();
  return count;
}

extern "C" int kill(pid_t process, int signal) noexcept {
  static const auto real = next(kill, "kill");
  return with_jitter(real, process, signal);
}

extern "C" pid_t fork() noexcept {
  static const auto real = next(fork, "fork");
  return with_jitter(real);
}

extern "C" ssize_t write(int file, const void* bytes, std::size_t size) {
  static const auto real = next(write, "write");
  return with_jitter(real, file, bytes, size);
}

extern "C" int bind(int socket, const sockaddr* address, socklen_t size) noexcept {
  static const auto real = next(bind, "bind");
  return with_jitter(real, socket, address, size);
}

extern "C" int sendmmsg(int socket, mmsghdr* messages, unsigned count, int flags) {
  static const auto real = next(sendmmsg, "sendmmsg");
  return with_jitter(real, socket, messages, count, flags);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
