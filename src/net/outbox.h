#pragma once

#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "net/network_queue.h"
#include "net/udp_socket.h"

namespace tidelock::net {

// Collects datagrams and sends them in order, many in one system call.
//
// Consecutive datagrams to one address form a train while all but the last have the same size. The
// kernel handles a train as one packet for most of its way (UDP segmentation offload).
class Outbox {
 public:
  // A server passes its `faults`, so that what it sends counts against its NetworkQueue.
  explicit Outbox(const UdpSocket& socket, const FaultBoard* faults = nullptr);

  void add(const Address& to, ByteView datagram);  // Copies it, and flushes when full.
  void flush();
  // When to flush again, even if nothing is added. Without faults: never.
  [[nodiscard]] Instant deadline() const { return lane_.next_release(); }

 private:
  static constexpr std::size_t kMaxDatagrams = 256;
  static constexpr std::size_t kMaxTrainLength = 32;

  struct Train {
    Address to;
    iovec extent{};
    std::uint16_t segment_size = 0;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(std::uint16_t))> control{};

    [[nodiscard]] bool can_take(const Address& destination, std::size_t size) const;
    [[nodiscard]] msghdr header();
  };

  void append(const Datagram& passed);
  void send_trains();
  void send_separately(const Train& train);

  const UdpSocket& socket_;
  QueueLane lane_;
  Bytes bytes_;  // Never grows beyond its first capacity, since the trains point into it.
  std::size_t datagrams_ = 0;
  std::vector<Train> trains_;
  std::vector<mmsghdr> headers_;
  bool offload_;
};

}  // namespace tidelock::net
