#pragma once

#include <optional>
#include <span>

#include "base/bytes.h"
#include "net/network_queue.h"
#include "net/sending_thread.h"
#include "net/udp_gso_batches.h"

namespace tidelock::net {

// Collects datagrams and sends many in one system call, as GsoBatches. Those for one address keep
// their order.
class Outbox {
 public:
  // A server passes its `faults`, so that what it sends counts against its NetworkQueue.
  explicit Outbox(const UdpSocket& socket, const FaultBoard* faults = nullptr);

  static constexpr std::size_t kCoresForASendingThread = 4;
  // From now on, large batches leave from another thread, and may do so after flush() has returned.
  void start_sending_thread() { thread_.emplace(socket_); }
  // While that thread rests, it gets a batch only if an earlier one is still with it.
  void rest_sending_thread(bool rests) { thread_rests_ = rests; }

  // These copy the datagram, and flush when full.
  void add(const Address& to, ByteView datagram) { add({&to, 1}, datagram); }
  void add(std::span<const Address> to, ByteView datagram);
  void flush();
  // When to flush again, even if nothing is added. Without faults: never.
  [[nodiscard]] Instant deadline() const { return lane_.next_release(); }

 private:
  static constexpr std::size_t kMaxStored = 256;
  // A smaller batch is sent in about the time that it takes to wake the other thread.
  static constexpr std::size_t kDatagramsWorthAThread = 40;
  static constexpr std::size_t kGsoBatchesWorthAThread = 12;

  void send_gso_batches();

  const UdpSocket& socket_;
  QueueLane lane_;
  GsoBatches gso_batches_{socket_};
  std::optional<SendingThread> thread_;
  bool thread_rests_ = false;
};

}  // namespace tidelock::net
