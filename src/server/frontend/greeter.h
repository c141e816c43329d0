#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.h"
#include "net/address.h"
#include "seal/gate.h"

namespace tidelock::server {

// Seals one frontend's welcomes on a thread of its own, so that a fleet that starts does not hold
// up the calls of those that run. The thread starts with the first welcome. One thread at a time
// calls the methods.
class Greeter {
 public:
  // An empty datagram means that the client's public key was unusable.
  using Send = absl::FunctionRef<void(const net::Address& to, ByteView datagram)>;
  static constexpr std::size_t kMaxWaiting = 4096;  // Twice a Gate's burst.

  // False if too many wait already.
  [[nodiscard]] bool add(const net::Address& to, seal::Welcome welcome);
  // Passes on the welcomes that are sealed. Returns when to call it again.
  [[nodiscard]] Instant collect(Instant now, Send send);
  // How many welcomes a second the thread has lately kept up with, given the CPU that it gets.
  [[nodiscard]] std::uint32_t pace() const { return pace_.load(std::memory_order_relaxed); }

 private:
  struct Job {
    net::Address to;
    seal::Welcome welcome;
    Bytes datagram;
  };

  void run(const std::stop_token& stop);

  std::size_t uncollected_ = 0;
  std::atomic<std::uint32_t> pace_ = seal::Gate::kFirstWelcomeRate;
  std::mutex mutex_;  // For the next two.
  std::vector<Job> waiting_;
  std::vector<Job> sealed_;
  std::condition_variable_any has_work_;
  std::jthread thread_;
};

}  // namespace tidelock::server
