#include "server/binding.h"

#include <algorithm>

#include "base/error.h"

namespace tidelock::server {
namespace {

net::Address resolve_binding(const std::string& text, const net::Address& advertised) {
  const bool has_port =
      text.starts_with('[') ? !text.ends_with(']') : std::ranges::count(text, ':') == 1;
  const net::Address address =
      net::HostPort::parse(has_port ? text : fmt::format("{}:{}", text, advertised.port()))
          .resolve_local();
  if (address.port() == 0) throw Error("cannot listen on {}: the port must not be 0", text);
  if (address.is_ipv6() != advertised.is_ipv6()) {
    throw Error("cannot listen on {} and advertise {}: both must be IPv4, or both IPv6",
                address.text(), advertised.text());
  }
  return address;
}

}  // namespace

net::Address Binding::for_peers(const net::Address& advertised) const {
  return peers.empty() ? advertised : resolve_binding(peers, advertised);
}

net::Address Binding::for_clients(const net::Address& advertised) const {
  if (!clients.empty()) return resolve_binding(clients, advertised);
  return for_peers(advertised).with_port(advertised.port());
}

}  // namespace tidelock::server
