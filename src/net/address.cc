#include "net/address.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <netdb.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <limits>

#include "base/error.h"
#include "net/descriptor.h"

namespace tidelock::net {

Address Address::resolve(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  unsigned port = 0;
  if (colon == 0 || colon == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) ||
      port > std::numeric_limits<std::uint16_t>::max()) {
    throw Error("\"{}\" is not an address: use HOST:PORT, with a port up to 65535", text);
  }
  std::string host(text.substr(0, colon));
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);

  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int failure = ::getaddrinfo(host.c_str(), nullptr, &hints, &found)) {
    throw Error("cannot resolve the host \"{}\": {}", host, ::gai_strerror(failure));
  }
  // Machines differ in which family they list first, and must all choose alike: IPv4.
  const addrinfo* chosen = found;
  while (chosen->ai_family != AF_INET && chosen->ai_next) chosen = chosen->ai_next;
  Address address;
  std::memcpy(&address.storage_, chosen->ai_addr, chosen->ai_addrlen);
  ::freeaddrinfo(found);
  return address.with_port(port);
}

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
