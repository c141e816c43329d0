#pragma once

#include <sys/socket.h>

#include <array>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "net/udp_socket.h"
#include "wire/limits.h"

namespace tidelock::net {

struct Datagram {
  Address peer;    // Its sender or its receiver: whichever is not us.
  ByteView bytes;  // One that was too long is cut to just over wire::kMaxDatagram.
};

// A copy of a datagram, to be delivered later.
struct OwnedDatagram {
  Address peer;
  Bytes bytes;

  [[nodiscard]] Datagram view() const { return {peer, bytes}; }
};

// Room to receive many datagrams in one system call. One inbox can serve any number of sockets.
class Inbox {
 public:
  explicit Inbox(std::size_t capacity = 64) : Inbox(capacity, kJustTooLong) {}
  // A socket that accepts GRO batches needs this kind, which takes them apart.
  static Inbox for_gro_batches() { return {kGroBatchesAtOnce, kLongestGroBatch}; }

  // What waits at `socket`, as much as fits. It is valid until the next call.
  std::span<const Datagram> receive(const UdpSocket& socket);
  // Whether the last receive() may have left some behind.
  [[nodiscard]] bool was_filled() const { return filled_ == buffers_.size(); }

 private:
  static constexpr std::size_t kJustTooLong = wire::kMaxDatagram + 1;
  static constexpr std::size_t kLongestGroBatch = 64 << 10;
  static constexpr std::size_t kGroBatchesAtOnce = 16;

  struct Buffer {
    iovec extent{};
    Address peer;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  };

  Inbox(std::size_t capacity, std::size_t longest);
  void prepare(std::size_t i);

  std::vector<char> bytes_;
  std::vector<Buffer> buffers_;
  std::vector<mmsghdr> headers_;
  std::vector<Datagram> datagrams_;
  std::size_t filled_ = 0;
};

}  // namespace tidelock::net
