#pragma once

#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "net/udp_socket.h"

namespace tidelock::net {

// Datagrams that wait to leave in one system call. Those for one address keep their order.
//
// Datagrams for one address form a GSO batch while all but the last have the same size. The kernel
// handles a GSO batch as one packet for most of its way (UDP segmentation offload).
class GsoBatches {
 public:
  // Where store() has put a datagram.
  struct Stored {
    std::uint32_t offset = 0;
    std::uint16_t size = 0;
  };

  explicit GsoBatches(const UdpSocket& socket);

  [[nodiscard]] Stored store(ByteView datagram);
  void add(const Address& to, Stored datagram);  // One may go to many addresses.
  void send();

  [[nodiscard]] std::size_t count() const { return gso_batches_.size(); }
  [[nodiscard]] std::size_t datagrams() const { return segments_.size(); }
  [[nodiscard]] std::size_t stored() const { return stored_; }

 private:
  struct GsoBatch {
    Address to;
    std::uint16_t segment_size = 0;
    std::uint16_t length = 0;
    bool closed = false;  // A shorter datagram has ended it.
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(std::uint16_t))> control{};

    [[nodiscard]] bool can_take(const Address& destination, std::size_t size) const;
    [[nodiscard]] msghdr header(iovec* extents);
  };
  struct Segment {
    Stored datagram;
    std::uint32_t gso_batch = 0;
  };

  void lay_out();
  void send_separately(std::size_t gso_batch);

  const UdpSocket* socket_;
  bool offload_;
  Bytes bytes_;
  std::size_t stored_ = 0;
  std::vector<GsoBatch> gso_batches_;
  std::vector<Segment> segments_;
  // By a hash of the address: the last GSO batch that was begun, counted from 1.
  std::array<std::uint32_t, 128> latest_{};
  std::vector<iovec> extents_;  // These two are kept for their capacity.
  std::vector<mmsghdr> headers_;
};

}  // namespace tidelock::net
