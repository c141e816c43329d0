#include "net/address.h"

#include <arpa/inet.h>

#include <array>
#include <cerrno>

#include "base/error.h"
#include "net/descriptor.h"
#include "net/host_port.h"

namespace tidelock::net {

Address Address::resolve(std::string_view text) { return HostPort::parse(text).resolve(); }

Address Address::from_bytes(ByteView bytes) {
  Address address;
  bytes.copy(reinterpret_cast<char*>(&address.storage_), sizeof address.storage_);
  return address;
}

Address Address::any() const {
  Address wildcard;
  wildcard.storage_.any.sa_family = storage_.any.sa_family;
  return wildcard;
}

Address Address::with_port(std::uint16_t port) const {
  Address moved = *this;
  moved.storage_.v4.sin_port = htons(port);  // Both families keep it in the same place.
  return moved;
}

Address Address::unmapped() const {
  if (!is_ipv6() || !IN6_IS_ADDR_V4MAPPED(&storage_.v6.sin6_addr)) return *this;
  return from_ip(ip().substr(sizeof(in6_addr) - sizeof(in_addr)), port());
}

bool Address::is_multicast() const {
  return is_ipv6() ? IN6_IS_ADDR_MULTICAST(&storage_.v6.sin6_addr)
                   : IN_MULTICAST(ntohl(ipv4_host().s_addr));
}

bool Address::is_loopback() const {
  return is_ipv6() ? IN6_IS_ADDR_LOOPBACK(&storage_.v6.sin6_addr)
                   : ntohl(ipv4_host().s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

std::string Address::host() const {
  std::array<char, INET6_ADDRSTRLEN> host{};
  const void* bits = &storage_.v4.sin_addr;
  if (is_ipv6()) bits = &storage_.v6.sin6_addr;
  return ::inet_ntop(is_ipv6() ? AF_INET6 : AF_INET, bits, host.data(), host.size());
}

std::string Address::text() const {
  return is_ipv6() ? fmt::format("[{}]:{}", host(), port()) : fmt::format("{}:{}", host(), port());
}

ByteView Address::ip() const {
  if (is_ipv6()) return {reinterpret_cast<const char*>(&storage_.v6.sin6_addr), sizeof(in6_addr)};
  return {reinterpret_cast<const char*>(&storage_.v4.sin_addr), sizeof(in_addr)};
}

Address Address::from_ip(ByteView ip, std::uint16_t port) {
  Address address;
  if (ip.size() == sizeof(in6_addr)) {
    address.storage_.v6.sin6_family = AF_INET6;
    ip.copy(reinterpret_cast<char*>(&address.storage_.v6.sin6_addr), sizeof(in6_addr));
  } else {
    address.storage_.v4.sin_family = AF_INET;
    ip.copy(reinterpret_cast<char*>(&address.storage_.v4.sin_addr), sizeof(in_addr));
  }
  return address.with_port(port);
}

bool operator==(const Address& left, const Address& right) {
  if (left.is_ipv6() != right.is_ipv6() || left.port() != right.port()) return false;
  return left.is_ipv6()
             ? IN6_ARE_ADDR_EQUAL(&left.storage_.v6.sin6_addr, &right.storage_.v6.sin6_addr)
             : left.ipv4_host().s_addr == right.ipv4_host().s_addr;
}

void explain_bind_failure(const Address& local) {
  const char* advice = "";
  if (errno == EADDRINUSE) advice = "; stop the process that has it, or choose another port";
  if (errno == EADDRNOTAVAIL) advice = "; use an address of this machine, or run this on that one";
  const std::string reason = last_error();
  throw Error("cannot listen on {}: {}{}", local.text(), reason, advice);
}

}  // namespace tidelock::net
