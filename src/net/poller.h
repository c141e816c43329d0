// Waiting for descriptors, for a time, or for another thread.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <cstdint>
#include <span>

#include "base/time.h"
#include "net/descriptor.h"
#include "net/spin_policy.h"

namespace tidelock::net {

struct Ready {
  std::uint64_t token = 0;
  bool error = false;  // For a UDP socket: take_unreachable() has something.
};

// Waits to the microsecond. One thread waits at a time.
class Poller {
 public:
  static constexpr std::size_t kMaxReady = 256;

  using Idling = SpinPolicy::Idling;

  // It spins only if the process has cores to spare.
  explicit Poller(Idling idling = Idling::kSleep);

  // Reports `token` for as long as `fd` is readable, until it is closed or forgotten.
  void watch(int fd, std::uint64_t token = 0);
  void forget(int fd);
  // Readable while any that it watches is, so that another event loop can do the waiting.
  [[nodiscard]] int fd() const { return epoll_.get(); }

  // As in SpinPolicy.
  void set_idling(Idling idling) { policy_.set_idling(idling); }
  void expect(Instant now) { policy_.expect(now); }
  void expect_nothing() { policy_.expect_nothing(); }

  // What is ready, valid until the next wait. It may be nothing, even before the time is up.
  std::span<const Ready> wait_for(Duration timeout);
  std::span<const Ready> wait_until(Instant deadline);  // On the clock of now(), or kNever.
  // While requests are frequent, sleeps until `deadline`, and lets only `fd` end that sooner.
  // Datagrams that come meanwhile share one wake-up, and their senders pay for none.
  void doze_until(Instant deadline, int fd) const;

 private:
  std::span<const Ready> spin(Instant began, Instant until);
  std::span<const Ready> poll(Duration timeout);

  Descriptor epoll_;
  SpinPolicy policy_;
  Duration spun_{};  // And not yet counted.
  std::array<epoll_event, kMaxReady> events_{};
  std::array<Ready, kMaxReady> ready_{};
};

[[nodiscard]] bool has_cores_to_spin();

class FaultBoard;

// From now on, every Poller of this process adds its spinning to `board`. Call it before any waits.
void count_spinning_on(const FaultBoard& board);

// Lets any thread end a Poller's wait.
class Waker {
 public:
  Waker();

  void wake() const;
  void clear() const;  // Call it before looking for the work that the wake-up announced.
  [[nodiscard]] int fd() const { return event_.get(); }

 private:
  Descriptor event_;
};

}  // namespace tidelock::net
