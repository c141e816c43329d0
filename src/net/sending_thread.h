#pragma once

#include <atomic>
#include <cstdint>
#include <thread>
#include <vector>

#include "net/udp_gso_batches.h"

namespace tidelock::net {

// Makes an Outbox's system calls on another thread, in order. One thread calls the methods.
class SendingThread {
 public:
  explicit SendingThread(const UdpSocket& socket);
  ~SendingThread();  // Sends what it was given first.

  [[nodiscard]] bool is_busy() const { return sent_.load(std::memory_order_acquire) != given_; }
  // Exchanges `gso_batches` for empty ones. It waits while the thread is kDepth exchanges behind.
  void send(GsoBatches& gso_batches);

 private:
  static constexpr std::uint32_t kDepth = 8;

  void run();

  // The thread owns the batches from `sent_` up to `given_`. An empty one stops it.
  std::vector<GsoBatches> ring_;
  std::atomic<std::uint32_t> given_ = 0;
  std::atomic<std::uint32_t> sent_ = 0;
  std::thread thread_;
};

}  // namespace tidelock::net
