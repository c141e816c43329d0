#include "net/inbox.h"

#include <netinet/udp.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

namespace tidelock::net {
namespace {

// The size of each datagram of a GSO batch, but perhaps the last. A lone datagram is a batch of
// one.
std::size_t segment_size(const mmsghdr& gso_batch) {
  const cmsghdr* option = CMSG_FIRSTHDR(&gso_batch.msg_hdr);
  int size = 0;
  if (option != nullptr && option->cmsg_level == SOL_UDP && option->cmsg_type == UDP_GRO) {
    std::memcpy(&size, CMSG_DATA(option), sizeof size);
  }
  return size > 0 ? size : gso_batch.msg_len;
}

}  // namespace

Inbox::Inbox(std::size_t capacity, std::size_t longest)
    : bytes_(capacity * longest), buffers_(capacity), headers_(capacity) {
  for (std::size_t i = 0; i < capacity; ++i) {
    buffers_[i].extent = {&bytes_[i * longest], longest};
    prepare(i);
  }
}

void Inbox::prepare(std::size_t i) {
  Buffer& buffer = buffers_[i];
  headers_[i].msg_hdr = {.msg_name = buffer.peer.raw(),
                         .msg_namelen = sizeof(Address),
                         .msg_iov = &buffer.extent,
                         .msg_iovlen = 1,
                         .msg_control = buffer.control.data(),
                         .msg_controllen = buffer.control.size()};
}

std::span<const Datagram> Inbox::receive(const UdpSocket& socket) {
  const auto read = [&] {
    return ::recvmmsg(socket.fd(), headers_.data(), headers_.size(), 0, nullptr);
  };
  int result = read();
  if (result < 0 && errno != EAGAIN) result = read();  // That was news of something that we sent.

  filled_ = std::max(0, result);
  datagrams_.clear();
  for (std::size_t i = 0; i < filled_; ++i) {
    ByteView rest(static_cast<const char*>(buffers_[i].extent.iov_base), headers_[i].msg_len);
    const std::size_t size = segment_size(headers_[i]);
    do {
      datagrams_.push_back({buffers_[i].peer, rest.substr(0, std::min(size, kJustTooLong))});
      rest.remove_prefix(std::min(size, rest.size()));
    } while (!rest.empty());
    prepare(i);
  }
  return datagrams_;
}

}  // namespace tidelock::net
