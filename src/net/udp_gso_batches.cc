#include "net/udp_gso_batches.h"

#include <netinet/udp.h>

#include <cerrno>
#include <cstring>
#include <optional>
#include <span>
#include <utility>

#include "wire/limits.h"

namespace tidelock::net {
namespace {

constexpr std::size_t kMaxGsoBatchLength = 44;
static_assert(kMaxGsoBatchLength * wire::kMaxDatagram < 65'000, "a train is one IP packet");

// A kernel that does not know the option would send a GSO batch as one long datagram.
bool can_offload(const UdpSocket& socket) {
  const int no_default_size = 0;
  return ::setsockopt(socket.fd(), SOL_UDP, UDP_SEGMENT, &no_default_size, sizeof(int)) == 0;
}

// Neighbouring ports and neighbouring hosts differ in it.
std::size_t hash_of(const Address& address) {
  return 11 * address.port() + static_cast<unsigned char>(address.ip().back());
}

}  // namespace

bool GsoBatches::GsoBatch::can_take(const Address& destination, std::size_t size) const {
  return !closed && size <= segment_size && length < kMaxGsoBatchLength && destination == to;
}

msghdr GsoBatches::GsoBatch::header(iovec* extents) {
  msghdr header{.msg_name = to.raw(), .msg_namelen = to.size(), .msg_iov = extents};
  if (length == 1) return header;

  header.msg_control = control.data();
  header.msg_controllen = control.size();
  cmsghdr* option = CMSG_FIRSTHDR(&header);
  option->cmsg_len = CMSG_LEN(sizeof segment_size);
  option->cmsg_level = SOL_UDP;
  option->cmsg_type = UDP_SEGMENT;
  std::memcpy(CMSG_DATA(option), &segment_size, sizeof segment_size);
  return header;
}

GsoBatches::GsoBatches(const UdpSocket& socket) : socket_(&socket), offload_(can_offload(socket)) {}

GsoBatches::Stored GsoBatches::store(ByteView datagram) {
  const Stored stored{static_cast<std::uint32_t>(bytes_.size()),
                      static_cast<std::uint16_t>(datagram.size())};
  bytes_.append(datagram);
  ++stored_;
  return stored;
}

void GsoBatches::add(const Address& to, Stored datagram) {
  std::uint32_t& latest = latest_[hash_of(to) % latest_.size()];
  if (!offload_ || latest == 0 || !gso_batches_[latest - 1].can_take(to, datagram.size)) {
    gso_batches_.push_back({.to = to, .segment_size = datagram.size});
    latest = gso_batches_.size();
  }
  GsoBatch& gso_batch = gso_batches_[latest - 1];
  ++gso_batch.length;
  gso_batch.closed = datagram.size < gso_batch.segment_size;
  segments_.push_back({datagram, latest - 1});
}

// Gives each GSO batch its run of extents. Datagrams that lie side by side share one.
void GsoBatches::lay_out() {
  extents_.resize(segments_.size());
  headers_.clear();
  iovec* next = extents_.data();
  for (GsoBatch& gso_batch : gso_batches_) {
    headers_.push_back({.msg_hdr = gso_batch.header(next)});
    next += gso_batch.length;
  }
  for (const auto& [datagram, gso_batch] : segments_) {
    msghdr& header = headers_[gso_batch].msg_hdr;
    char* const start = &bytes_[datagram.offset];
    const std::span extents(header.msg_iov, header.msg_iovlen);
    if (!extents.empty() &&
        static_cast<char*>(extents.back().iov_base) + extents.back().iov_len == start) {
      extents.back().iov_len += datagram.size;
    } else {
      header.msg_iov[header.msg_iovlen++] = {start, datagram.size};
    }
  }
}

void GsoBatches::send() {
  if (stored_ == 0) return;
  lay_out();
  std::optional<UdpSocket> stand_in;
  std::optional<std::size_t> stood_in_at;
  for (std::size_t next = 0; next < headers_.size();) {
    const int fd = stand_in ? stand_in->fd() : socket_->fd();
    const int sent = ::sendmmsg(fd, &headers_[next], headers_.size() - next, 0);
    if (sent > 0) {
      next += sent;
      continue;
    }
    if (errno == EAGAIN && std::exchange(stood_in_at, next) != next) {
      stand_in = socket_->stand_in();
      continue;
    }
    if (errno == EIO) offload_ = false;  // The network device cannot do it.
    send_separately(next++);
  }
  bytes_.clear();
  stored_ = 0;
  gso_batches_.clear();
  segments_.clear();
  latest_ = {};
}

void GsoBatches::send_separately(std::size_t gso_batch) {
  const msghdr& header = headers_[gso_batch].msg_hdr;
  const std::size_t size = gso_batches_[gso_batch].segment_size;
  for (const iovec& extent : std::span(header.msg_iov, header.msg_iovlen)) {
    const ByteView all(static_cast<const char*>(extent.iov_base), extent.iov_len);
    for (std::size_t offset = 0; offset < all.size(); offset += size) {
      socket_->send(gso_batches_[gso_batch].to, all.substr(offset, size));
    }
  }
}

}  // namespace tidelock::net
