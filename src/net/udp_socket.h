#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "net/address.h"
#include "net/descriptor.h"

struct sock_filter;

namespace tidelock::net {

// A UDP socket that never blocks. Read it with an Inbox; write it with send() or an Outbox. Setting
// one up throws Error, but a datagram that cannot be sent is lost like any other.
class UdpSocket {
 public:
  explicit UdpSocket(const Address& local);  // Port zero takes any free port.

  // `count` sockets on one address. A datagram goes to the one whose position is its big-endian
  // 32-bit word at `steering_offset`, modulo `count`.
  static std::vector<UdpSocket> steered(const Address& local, std::size_t count,
                                        std::size_t steering_offset);
  // Receives what is sent to the IPv4 multicast `group`, on the interface that has `local`.
  static UdpSocket member_of(const Address& group, const Address& local);

  [[nodiscard]] static bool is_free(const Address& local);  // Whether we could listen there now.

  // Room for a pause of a good part of a second. False if the system allows less.
  bool enlarge_buffers(int bytes = 16 << 20);
  void limit_backlog(int bytes);  // The kernel drops what arrives beyond it.
  // The kernel also drops what this program does. False if it refuses to. An empty one ends that.
  bool set_filter(std::span<const sock_filter> program);
  void
  accept_gro_batches();  // Whole, where the kernel can; see Outbox, and Inbox::for_gro_batches().
  void report_unreachable();  // Keep ICMP errors. The owner must then take them.

  // These two are for a socket on the wildcard address.
  // Sends to multicast groups by the interface that has `local` now, if any has.
  void send_multicast_from(const Address& local);
  void share_port_with_group();  // Lets member_of() have our port, and takes none of its datagrams.

  // False, with errno set, if this machine could not send it.
  bool send(const Address& to, ByteView datagram) const;
  // A socket that sends from this one's address and port, and has an empty buffer. This one still
  // receives everything. Use it when this one's buffer is full, and close it at once.
  //
  // Datagrams for a dead machine on our subnet wait 3 s for ARP in their socket's buffer, and a
  // stock kernel lets two such machines fill it. See journal/dead-peers.md.
  [[nodiscard]] std::optional<UdpSocket> stand_in() const;
  struct Backlog {
    std::uint32_t bytes = 0;    // That wait to be read, with the kernel's bookkeeping.
    std::uint32_t dropped = 0;  // Datagrams that found no room, or were filtered, modulo 2^32.
    std::uint32_t room = 0;     // The most `bytes`.
  };
  [[nodiscard]] std::optional<Backlog> backlog() const;  // Nothing if the kernel does not say.
  // The next address that answered one of our datagrams with "nothing listens here".
  [[nodiscard]] std::optional<Address> take_unreachable() const;

  [[nodiscard]] Address address() const;
  [[nodiscard]] int fd() const { return socket_.get(); }

 private:
  enum class Sharing { kAlone, kSteered, kMulticast };
  UdpSocket(const Address& local, Sharing sharing);

  Descriptor socket_;
};

}  // namespace tidelock::net
