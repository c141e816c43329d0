#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "frontend/frontend.h"
#include "sim/process.h"

namespace tidelock::sim {

// A server that runs the real frontend. Clients reach it in plaintext.
class FrontendHost : public Server, private frontend::Outlet {
 public:
  using Server::Server;

  virtual void drain() = 0;  // As on SIGTERM. Lost if it is not running.

  [[nodiscard]] frontend::Stats stats() const { return frontend_->stats(now()); }

 protected:
  [[nodiscard]] frontend::Frontend& frontend() { return *frontend_; }
  [[nodiscard]] bool has_frontend() const { return frontend_ != nullptr; }
  void start_frontend();
  void stop_frontend();
  void receive_from_client(const Packet& packet, Instant now);

 private:
  struct Client {
    Address address;
    RateLimit bucket;
  };

  void to_client(nopaxos::ConnectionId connection, ByteView messages) override;
  void to_sequencer(std::uint8_t sequencer, const nopaxos::Upstream& message) override;

  std::unique_ptr<frontend::Frontend> frontend_;
  absl::flat_hash_map<nopaxos::ConnectionId, Client> clients_;  // Those that it has heard from.
};

}  // namespace tidelock::sim
