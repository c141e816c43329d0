#include "net/outbox.h"

#include <netinet/udp.h>

#include <cerrno>
#include <cstring>

#include "base/check.h"
#include "net/clock.h"
#include "wire/limits.h"

namespace tidelock::net {
namespace {

// A kernel that does not know the option would send a train as one long datagram.
bool can_offload(const UdpSocket& socket) {
  const int no_default_size = 0;
  return ::setsockopt(socket.fd(), SOL_UDP, UDP_SEGMENT, &no_default_size, sizeof(int)) == 0;
}

}  // namespace

bool Outbox::Train::can_take(const Address& destination, std::size_t size) const {
  return size <= segment_size && extent.iov_len % segment_size == 0 &&
         extent.iov_len < kMaxTrainLength * segment_size && destination == to;
}

msghdr Outbox::Train::header() {
  msghdr header{
      .msg_name = to.raw(), .msg_namelen = to.size(), .msg_iov = &extent, .msg_iovlen = 1};
  if (extent.iov_len == segment_size) return header;

  header.msg_control = control.data();
  header.msg_controllen = control.size();
  cmsghdr* option = CMSG_FIRSTHDR(&header);
  option->cmsg_len = CMSG_LEN(sizeof segment_size);
  option->cmsg_level = SOL_UDP;
  option->cmsg_type = UDP_SEGMENT;
  std::memcpy(CMSG_DATA(option), &segment_size, sizeof segment_size);
  return header;
}

Outbox::Outbox(const UdpSocket& socket, const FaultBoard* faults)
    : socket_(socket), lane_(faults, Direction::kSent), offload_(can_offload(socket)) {
  bytes_.reserve(kMaxDatagrams * wire::kMaxDatagram);
}

void Outbox::add(const Address& to, ByteView datagram) {
  check(!datagram.empty() && datagram.size() <= wire::kMaxDatagram, "a datagram fits the MTU");
  if (!lane_.enabled()) return append({to, datagram});
  lane_.pass({to, datagram}, now(), [&](const Datagram& passed) { append(passed); });
}

void Outbox::flush() {
  if (lane_.enabled()) lane_.release(now(), [&](const Datagram& passed) { append(passed); });
  send_trains();
}

void Outbox::append(const Datagram& passed) {
  const auto& [to, datagram] = passed;
  if (!offload_ || trains_.empty() || !trains_.back().can_take(to, datagram.size())) {
    trains_.push_back({.to = to,
                       .extent = {bytes_.data() + bytes_.size(), 0},
                       .segment_size = static_cast<std::uint16_t>(datagram.size())});
  }
  bytes_.append(datagram);
  trains_.back().extent.iov_len += datagram.size();
  if (++datagrams_ == kMaxDatagrams) send_trains();
}

void Outbox::send_trains() {
  headers_.clear();
  for (Train& train : trains_) headers_.push_back({.msg_hdr = train.header()});
  for (std::size_t next = 0; next < headers_.size();) {
    const int sent = ::sendmmsg(socket_.fd(), &headers_[next], headers_.size() - next, 0);
    if (sent > 0) {
      next += sent;
      continue;
    }
    if (errno == EIO) offload_ = false;  // The network device cannot do it.
    send_separately(trains_[next++]);
  }
  trains_.clear();
  bytes_.clear();
  datagrams_ = 0;
}

void Outbox::send_separately(const Train& train) {
  const ByteView all(static_cast<const char*>(train.extent.iov_base), train.extent.iov_len);
  for (std::size_t offset = 0; offset < all.size(); offset += train.segment_size) {
    socket_.send(train.to, all.substr(offset, train.segment_size));
  }
}

}  // namespace tidelock::net
