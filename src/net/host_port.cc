#include "net/host_port.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <netdb.h>

#include <algorithm>
#include <limits>

#include "base/error.h"
#include "base/fork_guard.h"
#include "net/udp_socket.h"

namespace tidelock::net {
namespace {

// Returns getaddrinfo's code.
int look_up(const std::string& host, std::uint16_t port, int flags, std::vector<Address>& found) {
  const LookupGuard guard;
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_DGRAM};
  addrinfo* list = nullptr;
  if (const int failure = ::getaddrinfo(host.c_str(), nullptr, &hints, &list)) return failure;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    const ByteView bytes(reinterpret_cast<const char*>(entry->ai_addr), entry->ai_addrlen);
    found.push_back(Address::from_bytes(bytes).with_port(port));
  }
  ::freeaddrinfo(list);
  return 0;
}

bool is_name(std::string_view host) {
  const auto in_name = [](char c) { return absl::ascii_isalpha(c) || c == '-' || c == '_'; };
  const auto in_ip = [](char c) { return absl::ascii_isdigit(c) || c == '.'; };
  return std::ranges::any_of(host, in_name) &&
         std::ranges::all_of(host, [&](char c) { return in_name(c) || in_ip(c); });
}

}  // namespace

HostPort::HostPort(const Address& address)
    : host_(address.host()), port_(address.port()), literal_(address) {}

HostPort HostPort::parse(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  unsigned port = 0;
  if (colon != std::string_view::npos &&
      absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) &&
      port <= std::numeric_limits<std::uint16_t>::max()) {
    std::string_view host = text.substr(0, colon);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    HostPort parsed;
    parsed.host_ = host;
    parsed.port_ = port;
    if (is_name(host)) return parsed;
    std::vector<Address> found;
    if (look_up(parsed.host_, port, AI_NUMERICHOST, found) == 0) return found.front();
  }
  throw Error("\"{}\" is not an address: use HOST:PORT, with a port up to 65535", text);
}

HostPort HostPort::with_port(std::uint16_t port) const {
  if (literal_) return literal_->with_port(port);
  HostPort moved = *this;
  moved.port_ = port;
  return moved;
}

std::string HostPort::text() const {
  return literal_ ? literal_->text() : fmt::format("{}:{}", host_, port_);
}

std::vector<Address> HostPort::resolve_all() const {
  if (literal_) return {*literal_};
  std::vector<Address> found;
  if (const int failure = look_up(host_, port_, 0, found)) {
    throw Error("cannot resolve the host \"{}\": {}", host_, ::gai_strerror(failure));
  }
  if (!std::ranges::all_of(found, &Address::is_ipv6)) {
    std::erase_if(found, [](const Address& address) { return address.is_ipv6(); });
  }
  std::ranges::sort(found, {}, &Address::bytes);
  found.erase(std::unique(found.begin(), found.end()), found.end());
  return found;
}

Address HostPort::resolve_local() const {
  const std::vector<Address> all = resolve_all();
  const auto local = std::ranges::find_if(
      all, [](const Address& address) { return UdpSocket::is_free(address.with_port(0)); });
  return local == all.end() ? all.front() : *local;
}

std::vector<Address> HostPort::try_resolve_all() const {
  try {
    return resolve_all();
  } catch (const Error&) {
    return {};
  }
}

Address wildcard_for(const std::vector<Address>& destinations) {
  return destinations.empty() ? Address::resolve("0.0.0.0:0") : destinations.front().any();
}

bool families_differ(const HostPort& one, const HostPort& other) {
  return one.literal() && other.literal() && one.literal()->is_ipv6() != other.literal()->is_ipv6();
}

}  // namespace tidelock::net
