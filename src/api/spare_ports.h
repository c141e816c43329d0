#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "net/udp_socket.h"

namespace tidelock::api {

// The sockets from which a client probes during a silence. They are few, and each keeps to its
// targets, since a NAT holds a port for every pair of a source and a destination.
class SparePorts {
 public:
  static constexpr std::size_t kMost = 10;
  static constexpr Duration kRenewalInterval = 30s;  // A NAT forgets a silent pair in this time.

  // The targets are of one family. Throws Error if no socket is to be had.
  void probe(const std::vector<net::Address>& targets, ByteView datagram, Instant now);
  // Exchanges `own` for a spare whose probe has been answered, unless `own` has a datagram too.
  [[nodiscard]] bool exchange_if_answered(net::UdpSocket& own);
  void ignore_answers();  // Those to all probes so far.
  void close() { spares_.clear(); }

 private:
  struct Spare {
    net::UdpSocket socket;
    std::vector<net::Address> targets;
    bool awaits_answer = false;
  };

  std::vector<Spare> spares_;  // The least recently used is first.
  Instant renew_at_;
};

}  // namespace tidelock::api
