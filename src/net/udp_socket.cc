#include "net/udp_socket.h"

#include <ctime>  // linux/errqueue.h needs it first.

#include <linux/errqueue.h>
#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "base/error.h"

namespace tidelock::net {
namespace {

template <class T>
int set_option(int fd, int level, int name, const T& value) {
  return ::setsockopt(fd, level, name, &value, sizeof value);
}

}  // namespace

UdpSocket::UdpSocket(const Address& local) : UdpSocket(local, Sharing::kAlone) {}

UdpSocket::UdpSocket(const Address& local, Sharing sharing)
    : socket_(::socket(local.raw()->sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
              "open a UDP socket") {
  if (sharing == Sharing::kMulticast) {
    require(set_option(fd(), SOL_SOCKET, SO_REUSEADDR, 1), "share a port");
  }
  // A group's socket must not keep the stand-in of a wildcard's from their port.
  if (sharing != Sharing::kAlone) {
    require(set_option(fd(), SOL_SOCKET, SO_REUSEPORT, 1), "share a port");
  }
  // A place to send from reaches both families, whatever net.ipv6.bindv6only says.
  if (local.is_ipv6() && local == local.any()) set_option(fd(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  if (::bind(fd(), local.raw(), local.size()) < 0) explain_bind_failure(local);
}

std::vector<UdpSocket> UdpSocket::steered(const Address& local, std::size_t count,
                                          std::size_t steering_offset) {
  // Sockets that share a port would quietly join another process's. One that does not share fails.
  const Address address = UdpSocket(local).address();
  std::vector<UdpSocket> sockets;
  while (sockets.size() < count) sockets.push_back({address, Sharing::kSteered});

  std::array<sock_filter, 3> steps{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<std::uint32_t>(steering_offset)),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, static_cast<std::uint32_t>(count)),
      BPF_STMT(BPF_RET | BPF_A, 0),
  }};
  const sock_fprog program{steps.size(), steps.data()};
  const int refused =
      set_option(sockets.front().fd(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, program);
  if (count > 1) require(refused, "steer datagrams among sockets");
  return sockets;
}

UdpSocket UdpSocket::member_of(const Address& group, const Address& local) {
  UdpSocket socket(group, Sharing::kMulticast);
  const ip_mreq membership{.imr_multiaddr = group.ipv4_host(), .imr_interface = local.ipv4_host()};
  require(set_option(socket.fd(), IPPROTO_IP, IP_ADD_MEMBERSHIP, membership),
          "join the multicast group " + group.text());
  return socket;
}

bool UdpSocket::is_free(const Address& local) {
  try {
    return UdpSocket(local).fd() >= 0;
  } catch (const Error&) {
    return false;
  }
}

bool UdpSocket::enlarge_buffers(int bytes) {
  // Only a privileged process may exceed the system's limit. Others get as much as that allows.
  for (const auto& [forced, plain] :
       {std::pair{SO_RCVBUFFORCE, SO_RCVBUF}, {SO_SNDBUFFORCE, SO_SNDBUF}}) {
    if (set_option(fd(), SOL_SOCKET, forced, bytes) == 0) continue;
    require(set_option(fd(), SOL_SOCKET, plain, bytes), "enlarge a socket's buffer");
  }
  int doubled = 0;  // The kernel reports twice what it has granted.
  socklen_t size = sizeof doubled;
  return ::getsockopt(fd(), SOL_SOCKET, SO_RCVBUF, &doubled, &size) == 0 && doubled / 2 >= bytes;
}

void UdpSocket::limit_backlog(int bytes) {
  // The kernel doubles what it is given, to allow for its own bookkeeping.
  if (set_option(fd(), SOL_SOCKET, SO_RCVBUFFORCE, bytes / 2) == 0) return;
  require(set_option(fd(), SOL_SOCKET, SO_RCVBUF, bytes / 2), "limit a socket's backlog");
}

bool UdpSocket::set_filter(std::span<const sock_filter> program) {
  if (program.empty()) return set_option(fd(), SOL_SOCKET, SO_DETACH_FILTER, 0) == 0;
  std::vector steps(program.begin(), program.end());
  const sock_fprog filter{static_cast<std::uint16_t>(steps.size()), steps.data()};
  return set_option(fd(), SOL_SOCKET, SO_ATTACH_FILTER, filter) == 0;
}

void UdpSocket::accept_gro_batches() { set_option(fd(), SOL_UDP, UDP_GRO, 1); }

void UdpSocket::report_unreachable() {
  if (address().is_ipv6())
    require(set_option(fd(), IPPROTO_IPV6, IPV6_RECVERR, 1), "ask for ICMP errors");
  require(set_option(fd(), IPPROTO_IP, IP_RECVERR, 1), "ask for ICMP errors");
}

void UdpSocket::send_multicast_from(const Address& local) {
  set_option(fd(), IPPROTO_IP, IP_MULTICAST_IF, local.ipv4_host());
}

// Both sockets need the option, so a second server still cannot bind here.
void UdpSocket::share_port_with_group() {
  require(set_option(fd(), SOL_SOCKET, SO_REUSEADDR, 1), "share a port");
  require(set_option(fd(), IPPROTO_IP, IP_MULTICAST_ALL, 0), "ignore multicast groups");
}

bool UdpSocket::send(const Address& to, ByteView datagram) const {
  // A failure may be news of an earlier datagram, which is no reason to lose this one.
  for (int tries = 0; tries < 2; ++tries) {
    if (::sendto(fd(), datagram.data(), datagram.size(), 0, to.raw(), to.size()) >= 0) return true;
  }
  if (errno != EAGAIN) return false;
  const std::optional other = stand_in();
  return other &&
         ::sendto(other->fd(), datagram.data(), datagram.size(), 0, to.raw(), to.size()) >= 0;
}

// Sockets that share a port have a program that picks the receiver by its position. A stand-in
// comes last, so no program picks it. Ours was bound alone, so a second server still cannot bind
// there.
std::optional<UdpSocket> UdpSocket::stand_in() const {
  int shared = 0;
  socklen_t size = sizeof shared;
  try {
    require(::getsockopt(fd(), SOL_SOCKET, SO_REUSEPORT, &shared, &size), "share a port");
    if (shared == 0) require(set_option(fd(), SOL_SOCKET, SO_REUSEPORT, 1), "share a port");
    UdpSocket other(address(), Sharing::kSteered);
    sock_filter the_first = BPF_STMT(BPF_RET | BPF_K, 0);
    if (shared == 0) {
      require(set_option(fd(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, sock_fprog{1, &the_first}),
              "steer datagrams among sockets");
    }
    in_addr interface {};
    size = sizeof interface;
    if (::getsockopt(fd(), IPPROTO_IP, IP_MULTICAST_IF, &interface, &size) == 0) {
      set_option(other.fd(), IPPROTO_IP, IP_MULTICAST_IF, interface);
    }
    return other;
  } catch (const Error&) {
    if (shared == 0) set_option(fd(), SOL_SOCKET, SO_REUSEPORT, 0);
    return std::nullopt;  // No descriptor is to be had.
  }
}

std::optional<UdpSocket::Backlog> UdpSocket::backlog() const {
  std::array<std::uint32_t, SK_MEMINFO_DROPS + 1> info{};
  socklen_t size = sizeof info;
  if (::getsockopt(fd(), SOL_SOCKET, SO_MEMINFO, info.data(), &size) != 0 || size < sizeof info) {
    return std::nullopt;
  }
  return Backlog{info[SK_MEMINFO_RMEM_ALLOC], info[SK_MEMINFO_DROPS], info[SK_MEMINFO_RCVBUF]};
}

std::optional<Address> UdpSocket::take_unreachable() const {
  while (true) {
    Address destination;
    alignas(cmsghdr) std::array<char, 256> control{};
    msghdr message{.msg_name = destination.raw(),
                   .msg_namelen = sizeof destination,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    if (::recvmsg(fd(), &message, MSG_ERRQUEUE) < 0) return std::nullopt;
    const cmsghdr* header = CMSG_FIRSTHDR(&message);
    sock_extended_err error{};
    if (header) std::memcpy(&error, CMSG_DATA(header), sizeof error);
    if (error.ee_errno == ECONNREFUSED) return destination.unmapped();
  }
}

Address UdpSocket::address() const {
  Address local;
  socklen_t size = sizeof local;
  require(::getsockname(fd(), local.raw(), &size), "read a socket's address");
  return local;
}

}  // namespace tidelock::net
