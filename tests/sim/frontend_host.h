#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>

#include "frontend/frontend.h"
#include "frontend/triage.h"
#include "sim/process.h"

namespace tidelock::sim {

// Marks a datagram whose sender has no key. A real frontend's Gate would drop it.
inline constexpr nopaxos::Credential kStranger{UINT64_MAX};

// A server that runs the real frontend, on a thread of its own. Clients reach it in plaintext. Each
// of their datagrams takes the thread some time, and waits in a socket while the thread is busy.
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
  // These two only queue their input for the thread's next turn.
  void receive_from_client(const Packet& packet);
  void receive_from_sequencer(const Packet& packet) { from_sequencers_.push_back(packet); }
  Instant advance_frontend(Instant now);

 private:
  struct Client {
    Address address;
    RateLimit bucket;
  };

  void read_client_socket(Instant now);
  void read(const Packet& packet, Instant now);
  void spend(Duration work);
  void to_client(nopaxos::ConnectionId connection, ByteView messages) override;
  void to_sequencer(std::uint8_t sequencer, const nopaxos::Upstream& message) override;

  std::unique_ptr<frontend::Frontend> frontend_;
  absl::flat_hash_map<nopaxos::ConnectionId, Client> clients_;  // Those that it has heard from.
  std::deque<Packet> from_clients_;
  std::optional<frontend::Triage> triage_;  // If reading takes time.
  std::int64_t read_ = 0;                   // These two are of the present socketful.
  std::uint64_t dropped_ = 0;
  std::vector<Packet> from_sequencers_;
  TrueTime busy_until_{};
};

}  // namespace tidelock::sim
