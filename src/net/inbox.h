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

// Room to receive many datagrams in one system call. One inbox can serve any number of sockets.
class Inbox {
 public:
  explicit Inbox(std::size_t capacity = 64);

  // What waits at `socket`, as much as fits. It is valid until the next call.
  std::span<const Datagram> receive(const UdpSocket& socket);
  // Whether the last receive() may have left some behind.
  [[nodiscard]] bool was_filled() const { return count_ == datagrams_.size(); }

 private:
  struct Buffer {
    iovec extent;
    std::array<char, wire::kMaxDatagram + 1> bytes;
  };

  std::vector<Buffer> buffers_;
  std::vector<mmsghdr> headers_;
  std::vector<Datagram> datagrams_;
  std::size_t count_ = 0;
};

}  // namespace tidelock::net
