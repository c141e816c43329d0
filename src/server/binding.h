#pragma once

#include <string>

#include "net/address.h"
#include "net/host_port.h"

namespace tidelock::server {

// Where a server listens, if not at the addresses that the configuration advertises for it.
struct Binding {
  // Each is empty, HOST or HOST:PORT. With no port, the advertised one is used.
  std::string peers;
  std::string clients;  // If it is empty, the host of `peers`.

  // These may wait for a name server, and throw Error.
  //
  // Which of a name's addresses is the server's: one that its machine has. If it listens elsewhere,
  // the machine may have none, and the family is that of the place where it listens.
  [[nodiscard]] net::Address advertised_to_peers(const net::HostPort& name) const;
  [[nodiscard]] net::Address advertised_to_clients(const net::HostPort& name) const;
  [[nodiscard]] net::Address for_peers(const net::Address& advertised) const;
  [[nodiscard]] net::Address for_clients(const net::Address& advertised) const;
};

}  // namespace tidelock::server
