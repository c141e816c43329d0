#pragma once

#include "sim/cluster.h"

namespace tidelock::sim {

struct Flood {
  enum class Kind : std::uint8_t {
    kNewCalls,       // Reads, and renewals of leases that do not exist.
    kFalselyUrgent,  // The same, but each claims to be urgent.
    kCopies,         // As many as a datagram may hold, of a call whose answer is large.
  };

  double datagrams_per_second = 1000;
  std::vector<Address> targets;  // Each connection keeps to one of these frontends.
  std::size_t connections = 20;
  nopaxos::Credential credential = kDefaultCredential;
  Kind kind = Kind::kNewCalls;
  const ClientHost* host = nullptr;  // If it is set, the flood has this client's address.
};

// One host that has a valid key and follows none of a client's rules. It ignores every reply.
class Flooder {
 public:
  Flooder(Cluster& cluster, Flood flood);
  Flooder(const Flooder&) = delete;
  ~Flooder() { *stopped_ = true; }

  [[nodiscard]] Address address() const { return host_.address(); }
  [[nodiscard]] std::uint64_t datagrams_sent() const { return sent_; }
  [[nodiscard]] std::uint64_t datagrams_received() const { return host_.datagrams_received(); }

 private:
  void send_next();
  void put_new_calls(Bytes& datagram);
  void put_copies(Bytes& datagram) const;

  World& world_;
  Flood flood_;
  const ClientHost& host_;
  std::uint64_t sent_ = 0;
  std::vector<nopaxos::ConnectionId> connections_;
  nopaxos::CallId last_call_;
  std::shared_ptr<bool> stopped_ = std::make_shared<bool>();  // The timeline outlives the flooder.
};

}  // namespace tidelock::sim
