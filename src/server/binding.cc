#include "server/binding.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "net/udp_socket.h"

namespace tidelock::server {
namespace {

net::HostPort parse_binding(const std::string& text, std::uint16_t usual_port) {
  const bool has_port =
      text.starts_with('[') ? !text.ends_with(']') : std::ranges::count(text, ':') == 1;
  return net::HostPort::parse(has_port ? text : fmt::format("{}:{}", text, usual_port));
}

// All of them, if the name has none of that family.
std::vector<net::Address> in_family_of(const std::string& binding, const net::HostPort& name) {
  const bool is_ipv6 = parse_binding(binding, name.port()).resolve_local().is_ipv6();
  std::vector<net::Address> all = name.resolve_both_families();
  if (std::ranges::count(all, is_ipv6, &net::Address::is_ipv6) == 0) return all;
  std::erase_if(all, [&](const net::Address& each) { return each.is_ipv6() != is_ipv6; });
  return all;
}

net::Address own_address_of(const net::HostPort& name) {
  const std::vector<net::Address> all = name.resolve_both_families();
  const net::Address own = net::first_local(all);
  if (all.size() == 1 || net::UdpSocket::is_free(own.with_port(0))) return own;
  std::vector<std::string> hosts;
  std::ranges::transform(all, std::back_inserter(hosts), &net::Address::host);
  throw Error(
      "cannot listen on {}: this machine has none of its addresses, which are {}; run this on that "
      "one",
      name.text(), fmt::join(hosts, ", "));
}

net::Address resolve_binding(const std::string& text, const net::Address& advertised) {
  const net::Address address = parse_binding(text, advertised.port()).resolve_local();
  if (address.port() == 0) throw Error("cannot listen on {}: the port must not be 0", text);
  if (address.is_ipv6() != advertised.is_ipv6()) {
    throw Error("cannot listen on {} and advertise {}: both must be IPv4, or both IPv6",
                address.text(), advertised.text());
  }
  return address;
}

}  // namespace

net::Address Binding::advertised_to_peers(const net::HostPort& name) const {
  return peers.empty() ? own_address_of(name) : in_family_of(peers, name).front();
}

net::Address Binding::advertised_to_clients(const net::HostPort& name) const {
  const std::string& binding = clients.empty() ? peers : clients;
  return binding.empty() ? own_address_of(name) : net::first_local(in_family_of(binding, name));
}

net::Address Binding::for_peers(const net::Address& advertised) const {
  return peers.empty() ? advertised : resolve_binding(peers, advertised);
}

net::Address Binding::for_clients(const net::Address& advertised) const {
  if (!clients.empty()) return resolve_binding(clients, advertised);
  return for_peers(advertised).with_port(advertised.port());
}

}  // namespace tidelock::server
