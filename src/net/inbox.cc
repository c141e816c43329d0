#include "net/inbox.h"

#include <algorithm>
#include <cerrno>

namespace tidelock::net {

Inbox::Inbox(std::size_t capacity) : buffers_(capacity), headers_(capacity), datagrams_(capacity) {
  for (std::size_t i = 0; i < capacity; ++i) {
    buffers_[i].extent = {buffers_[i].bytes.data(), buffers_[i].bytes.size()};
    headers_[i].msg_hdr = {.msg_name = datagrams_[i].peer.raw(),
                           .msg_namelen = sizeof(Address),
                           .msg_iov = &buffers_[i].extent,
                           .msg_iovlen = 1};
  }
}

std::span<const Datagram> Inbox::receive(const UdpSocket& socket) {
  const auto read = [&] {
    return ::recvmmsg(socket.fd(), headers_.data(), headers_.size(), 0, nullptr);
  };
  int result = read();
  if (result < 0 && errno != EAGAIN) result = read();  // That was news of something that we sent.

  count_ = std::max(0, result);
  for (std::size_t i = 0; i < count_; ++i) {
    datagrams_[i].bytes = {buffers_[i].bytes.data(), headers_[i].msg_len};
    headers_[i].msg_hdr.msg_namelen = sizeof(Address);
  }
  return {datagrams_.data(), count_};
}

}  // namespace tidelock::net
