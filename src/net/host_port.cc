#include "net/host_port.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <netdb.h>

#include <algorithm>
#include <limits>
#include <utility>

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

// Debian gives a machine's own name 127.0.1.1, and others 127.0.0.1, 127.0.0.2 or ::1. An address
// beyond 127.0.0.0/23 was chosen on purpose.
bool is_installers_loopback(const Address& address) {
  const ByteView ip = address.ip();
  return address.is_loopback() && (address.is_ipv6() || (ip[1] == 0 && (ip[2] == 0 || ip[2] == 1)));
}

bool means_loopback(const std::string& host) {
  const std::string name = absl::AsciiStrToLower(host);
  return name.find("localhost") != std::string::npos || name == "ip6-loopback";
}

std::vector<Address> first_family_of(std::vector<Address> found) {
  const bool is_ipv6 = !found.empty() && found.front().is_ipv6();
  std::erase_if(found, [&](const Address& address) { return address.is_ipv6() != is_ipv6; });
  return found;
}

// It only asks the routing table, and sends nothing.
Address source_towards(const Address& destination) {
  const UdpSocket socket(destination.any());
  const std::string action = "find a route to " + destination.host();
  require(::connect(socket.fd(), destination.raw(), destination.size()), action);
  Address source;
  socklen_t size = sizeof source;
  require(::getsockname(socket.fd(), source.raw(), &size), action);
  return source;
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
  return first_family_of(resolve_both_families());
}

std::vector<Address> HostPort::resolve_both_families() const {
  std::vector<Address> found = look_up_all();
  const auto is_preferred_loopback = [&](const Address& address) {
    return address.is_ipv6() == found.front().is_ipv6() && is_installers_loopback(address);
  };
  if (literal_ || !peers_ || means_loopback(host_) ||
      std::ranges::none_of(found, is_preferred_loopback)) {
    return found;
  }
  const std::optional<Address> source = source_towards_peers();
  if (!source) return found;
  const bool was_ipv6 = found.front().is_ipv6();
  std::erase_if(found, [](const Address& address) { return address.is_loopback(); });
  if (found.empty() || found.front().is_ipv6() != was_ipv6)
    found.assign(1, source->with_port(port_));
  return found;
}

// Empty if the peers are all on this machine.
std::optional<Address> HostPort::source_towards_peers() const {
  bool has_local_peer = false;
  std::string failure;
  for (const HostPort& peer : *peers_) {
    if (peer.host_ == host_) continue;
    try {
      const Address there = peer.look_up_all().front();
      const Address source = there.is_loopback() ? there : source_towards(there);
      if (source.ip() != there.ip()) return source;
      has_local_peer = true;
    } catch (const Error& error) {
      failure = error.what();
    }
  }
  if (has_local_peer || failure.empty()) return std::nullopt;
  throw Error(
      "\"{}\" is a loopback address here (see /etc/hosts), and no other server shows which address "
      "to use instead: {}",
      host_, failure);
}

std::vector<Address> HostPort::look_up_all() const {
  if (literal_) return {*literal_};
  std::vector<Address> found;
  if (const int failure = look_up(host_, port_, 0, found)) {
    throw Error("cannot resolve the host \"{}\": {}", host_, ::gai_strerror(failure));
  }
  std::ranges::sort(found, {},
                    [](const Address& each) { return std::pair(each.is_ipv6(), each.bytes()); });
  found.erase(std::unique(found.begin(), found.end()), found.end());
  return found;
}

Address HostPort::resolve_local() const { return first_local(resolve_both_families()); }

std::vector<Address> HostPort::try_resolve_all() const {
  return first_family_of(try_resolve_both_families());
}

std::vector<Address> HostPort::try_resolve_both_families() const {
  try {
    return resolve_both_families();
  } catch (const Error&) {
    return {};
  }
}

Address first_local(const std::vector<Address>& addresses) {
  const auto local = std::ranges::find_if(
      addresses, [](const Address& address) { return UdpSocket::is_free(address.with_port(0)); });
  return local == addresses.end() ? addresses.front() : *local;
}

std::optional<std::string> why_unroutable(const Address& destination) {
  try {
    std::ignore = source_towards(destination);
    return std::nullopt;
  } catch (const Error& error) {
    return error.what();
  }
}

Address wildcard_for(const std::vector<Address>& destinations) {
  return destinations.empty() ? Address::resolve("0.0.0.0:0") : destinations.front().any();
}

bool families_differ(const HostPort& one, const HostPort& other) {
  return one.literal() && other.literal() && one.literal()->is_ipv6() != other.literal()->is_ipv6();
}

}  // namespace tidelock::net
