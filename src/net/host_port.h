#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "net/address.h"

namespace tidelock::net {

// An address as a person writes it: a DNS name or an IP address, and a port. Only the functions
// named resolve ask a name server. Code that must not wait for one uses a Resolver.
class HostPort {
 public:
  HostPort() = default;
  HostPort(const Address& address);  // NOLINT(google-explicit-constructor): nothing is lost.
  // Takes "NAME:PORT", "IPV4:PORT" or "[IPV6]:PORT". Throws Error.
  static HostPort parse(std::string_view text);

  [[nodiscard]] const std::string& host() const { return host_; }
  [[nodiscard]] std::uint16_t port() const { return port_; }
  [[nodiscard]] HostPort with_port(std::uint16_t port) const;
  [[nodiscard]] std::string text() const;
  // The address, if the host is written as an IP address.
  [[nodiscard]] const std::optional<Address>& literal() const { return literal_; }

  // Installers map a machine's own name to a loopback address, which no other machine can reach.
  // If one of `peers` is on another machine, such a name resolves to the address from which this
  // machine reaches that peer. The name "localhost" always means loopback.
  using Peers = std::shared_ptr<const std::vector<HostPort>>;
  void set_peers(Peers peers) { peers_ = std::move(peers); }

  // These may wait for a name server, and throw Error if the host has no address.
  //
  // All of the host's IPv4 addresses or, if it has none, all of its IPv6 addresses. They are
  // sorted, so that all machines agree on the first.
  [[nodiscard]] std::vector<Address> resolve_all() const;
  // The same, followed by the IPv6 addresses of a host that has both kinds.
  [[nodiscard]] std::vector<Address> resolve_both_families() const;
  [[nodiscard]] Address resolve() const { return literal_ ? *literal_ : resolve_all().front(); }
  // For listening: the first of both families' addresses that this machine has, or else the first.
  [[nodiscard]] Address resolve_local() const;
  // With these, a host without an address gives an empty list.
  [[nodiscard]] std::vector<Address> try_resolve_all() const;
  [[nodiscard]] std::vector<Address> try_resolve_both_families() const;

  friend bool operator==(const HostPort& left, const HostPort& right) {
    return left.host_ == right.host_ && left.port_ == right.port_;
  }

 private:
  [[nodiscard]] std::vector<Address> look_up_all() const;
  [[nodiscard]] std::optional<Address> source_towards_peers() const;

  std::string host_;
  std::uint16_t port_ = 0;
  std::optional<Address> literal_;
  Peers peers_;
};

// The first that this machine has, or else the first.
[[nodiscard]] Address first_local(const std::vector<Address>& addresses);
// Why this machine cannot send there, if its routing table shows that.
[[nodiscard]] std::optional<std::string> why_unroutable(const Address& destination);

// True only if that is known without a name server.
[[nodiscard]] bool families_differ(const HostPort& one, const HostPort& other);

// A place to send from, of the family of the first of `destinations`; IPv4 if there are none.
[[nodiscard]] Address wildcard_for(const std::vector<Address>& destinations);

}  // namespace tidelock::net
