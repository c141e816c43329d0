#include "net/poller.h"

#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <algorithm>
#include <cerrno>

#include "net/clock.h"
#include "net/cores.h"

namespace tidelock::net {
namespace {

constexpr Duration kLongestWait = 1h;
constexpr Duration kLongestSpin = 300us;
constexpr Duration kLongestExpectation = 1ms;
constexpr std::size_t kCoresToSpin = 16;

// By default the kernel may let a thread's timers run 50 us late.
void sharpen_timers() {
  [[maybe_unused]] thread_local const int once = ::prctl(PR_SET_TIMERSLACK, Duration(1us).count());
}

int wait_on(int epoll, std::span<epoll_event> events, Duration timeout) {
  const timespec time{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  const int room = static_cast<int>(events.size());
  const int count = ::epoll_pwait2(epoll, events.data(), room, &time, nullptr);
  if (count >= 0 || errno == EINTR) return count;

  // Kernels before 5.11, and some sandboxes, lack that call.
  pollfd readable{.fd = epoll, .events = POLLIN};
  ::ppoll(&readable, 1, &time, nullptr);
  return ::epoll_wait(epoll, events.data(), room, 0);
}

}  // namespace

Poller::Poller(Idling idling)
    : epoll_(::epoll_create1(EPOLL_CLOEXEC), "create a poller"),
      idling_(idling),
      may_spin_(usable_cores() >= kCoresToSpin),
      usual_wait_(kLongestSpin) {}

void Poller::watch(int fd, std::uint64_t token) {
  epoll_event event{.events = EPOLLIN, .data = {.u64 = token}};
  require(::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event), "watch a descriptor");
}

void Poller::forget(int fd) {
  require(::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr), "stop watching a descriptor");
}

void Poller::expect(Instant now) { expected_by_ = now + kLongestExpectation; }

Duration Poller::time_to_spin(Instant now) const {
  const bool busy = usual_wait_ < kLongestSpin / 2;
  if (!busy) return std::max(expected_by_, now) - now;
  return idling_ == Idling::kSpinWhenBusy ? kLongestSpin : 0ns;
}

std::span<const Ready> Poller::wait_for(Duration timeout) {
  if (!may_spin_ || timeout <= 0ns) return poll(timeout);
  const Instant began = now();
  const Duration spin = std::min(time_to_spin(began), timeout);
  std::span<const Ready> ready;
  Duration waited{};
  for (; ready.empty() && waited < spin; waited = now() - began) {
    ready = poll(0ns);
    // The kernel often queues a thread that we have just woken behind us, on our own core.
    if (ready.empty()) ::sched_yield();
  }
  if (ready.empty() && waited < timeout) ready = poll(timeout - waited);
  usual_wait_ += (std::min(now() - began, 4 * kLongestSpin) - usual_wait_) / 16;
  return ready;
}

std::span<const Ready> Poller::poll(Duration timeout) {
  sharpen_timers();
  const std::size_t count =
      std::max(0, wait_on(epoll_.get(), events_, std::clamp(timeout, 0ns, kLongestWait)));
  for (std::size_t i = 0; i < count; ++i) {
    ready_[i] = {.token = events_[i].data.u64, .error = (events_[i].events & EPOLLERR) != 0};
  }
  return {ready_.data(), count};
}

std::span<const Ready> Poller::wait_until(Instant deadline) { return wait_for(deadline - now()); }

Waker::Waker() : event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create a waker") {}

void Waker::wake() const { ::eventfd_write(fd(), 1); }

void Waker::clear() const {
  eventfd_t wakes = 0;
  ::eventfd_read(fd(), &wakes);
}

}  // namespace tidelock::net
