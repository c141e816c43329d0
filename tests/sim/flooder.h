#pragma once

#include "sim/cluster.h"

namespace tidelock::sim {

struct Flood {
  double datagrams_per_second = 1000;
  std::vector<Address> targets;  // Each connection keeps to one of these frontends.
  std::size_t connections = 20;
  nopaxos::Credential credential = kDefaultCredential;
};

// One host that has a valid key and follows none of a client's rules. It sends full datagrams of
// reads and of renewals of leases that do not exist, and ignores every reply.
class Flooder {
 public:
  Flooder(Cluster& cluster, Flood flood);
  Flooder(const Flooder&) = delete;
  ~Flooder() { *stopped_ = true; }

  [[nodiscard]] Address address() const { return address_; }

 private:
  void send_next();

  World& world_;
  Flood flood_;
  Address address_;
  std::vector<nopaxos::ConnectionId> connections_;
  nopaxos::CallId last_call_;
  std::shared_ptr<bool> stopped_ = std::make_shared<bool>();  // The timeline outlives the flooder.
};

}  // namespace tidelock::sim
