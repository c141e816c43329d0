#include "net/poller.h"

#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <algorithm>
#include <cerrno>

#include "base/cores.h"
#include "net/clock.h"
#include "net/faults.h"

namespace tidelock::net {
namespace {

constexpr Duration kLongestWait = 1h;
constexpr Duration kShortestDoze = 20us;  // Falling asleep and waking cost about as much.
constexpr std::size_t kCoresToSpin = 16;
constexpr Duration kSpinRound = 8us;

const FaultBoard* spinning_board = nullptr;

// Polling without a pause would slow the other thread of this processor core.
void pause_until(Instant end) {
  while (now() < end) {
#ifdef __x86_64__
    for (int i = 0; i < 32; ++i) __builtin_ia32_pause();
#endif
  }
}

// By default the kernel may let a thread's timers run 50 us late.
void sharpen_timers() {
  [[maybe_unused]] thread_local const int once = ::prctl(PR_SET_TIMERSLACK, Duration(1us).count());
}

timespec timespec_of(Duration time) {
  return {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()};
}

int wait_on(int epoll, std::span<epoll_event> events, Duration timeout) {
  const timespec time = timespec_of(timeout);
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
    : epoll_(::epoll_create1(EPOLL_CLOEXEC), "create a poller"), policy_(idling) {}

void Poller::watch(int fd, std::uint64_t token) {
  epoll_event event{.events = EPOLLIN, .data = {.u64 = token}};
  require(::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event), "watch a descriptor");
}

void Poller::forget(int fd) {
  require(::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr), "stop watching a descriptor");
}

std::span<const Ready> Poller::wait_for(Duration timeout) {
  if (timeout <= 0ns) return poll(timeout);
  const Instant began = now();
  const Duration awake = std::min(policy_.time_to_spin(began), timeout);
  const bool spins = awake > 0ns && has_cores_to_spin();
  std::span<const Ready> ready = spins ? spin(began, began + awake) : poll(timeout);
  if (spins && ready.empty()) ready = poll(timeout - (now() - began));
  policy_.note_wait(now() - began);
  return ready;
}

std::span<const Ready> Poller::spin(Instant began, Instant until) {
  std::span<const Ready> ready;
  for (Instant time = began; time < until && (ready = poll(0ns)).empty();) {
    // The kernel often queues a thread that we have just woken behind us, on our own core.
    if (policy_.yields(time)) ::sched_yield();
    pause_until(time + kSpinRound);
    const Instant before = std::exchange(time, now());
    policy_.note_round(time - before, time);
    if (time - before < SpinPolicy::kSlowRound) spun_ += time - before;
  }
  if (spinning_board != nullptr && spun_ >= 1ms) {
    spinning_board->add_time_spun(std::chrono::floor<std::chrono::milliseconds>(spun_));
    spun_ %= 1ms;
  }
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

void Poller::doze_until(Instant deadline, int fd) const {
  if (policy_.requests_are_rare()) return;
  const Instant began = now();
  if (deadline < began + kShortestDoze) return;
  const timespec time = timespec_of(deadline - began);
  pollfd woken{.fd = fd, .events = POLLIN};
  ::ppoll(&woken, 1, &time, nullptr);
}

bool has_cores_to_spin() {
  thread_local const bool has = usable_cores() >= kCoresToSpin;
  return has;
}

void count_spinning_on(const FaultBoard& board) { spinning_board = &board; }

Waker::Waker() : event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create a waker") {}

void Waker::wake() const { ::eventfd_write(fd(), 1); }

void Waker::clear() const {
  eventfd_t wakes = 0;
  ::eventfd_read(fd(), &wakes);
}

}  // namespace tidelock::net
