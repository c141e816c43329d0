#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace tidelock::net {

// An IPv4 or IPv6 address and a port.
class Address {
 public:
  // Takes "HOST:PORT" or "[IPV6]:PORT", and may wait for a name server. Throws Error.
  static Address resolve(std::string_view text);
  // The wildcard of the same family, on a port of the kernel's choice: a place to send from.
  [[nodiscard]] Address any() const;

  [[nodiscard]] std::uint16_t port() const { return ntohs(storage_.v4.sin_port); }
  [[nodiscard]] Address with_port(std::uint16_t port) const;
  // An IPv6 socket shows an IPv4 peer as ::ffff:A.B.C.D. This gives the IPv4 address.
  [[nodiscard]] Address unmapped() const;
  [[nodiscard]] bool is_ipv6() const { return storage_.any.sa_family == AF_INET6; }
  [[nodiscard]] bool is_multicast() const;
  [[nodiscard]] bool is_loopback() const;
  [[nodiscard]] std::string host() const;
  [[nodiscard]] std::string text() const;

  [[nodiscard]] ByteView bytes() const { return {reinterpret_cast<const char*>(raw()), size()}; }
  [[nodiscard]] static Address from_bytes(ByteView bytes);

  // The IP address alone: 4 or 16 bytes, in network order.
  [[nodiscard]] ByteView ip() const;
  [[nodiscard]] static Address from_ip(ByteView ip, std::uint16_t port);

  // For system calls. There is room for either family.
  [[nodiscard]] sockaddr* raw() { return &storage_.any; }
  [[nodiscard]] const sockaddr* raw() const { return &storage_.any; }
  [[nodiscard]] socklen_t size() const { return is_ipv6() ? sizeof storage_ : sizeof storage_.v4; }
  [[nodiscard]] in_addr ipv4_host() const { return storage_.v4.sin_addr; }

  friend bool operator==(const Address& left, const Address& right);

 private:
  union {
    sockaddr_in6 v6;  // The largest, so that it is the one to be zeroed.
    sockaddr_in v4;
    sockaddr any;
  } storage_{};
};

// Throws the Error for a bind to `local` that has just failed.
[[noreturn]] void explain_bind_failure(const Address& local);

}  // namespace tidelock::net
