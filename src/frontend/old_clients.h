#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>

#include "frontend/stats.h"

namespace tidelock::frontend {

// The connected clients of version 5, which check votes against a fixed number of replicas, so that
// a change of members would cut them off. One counts as connected while it has called lately, or
// while a lease that it won or renewed here may still run, until it says goodbye.
class OldClients {
 public:
  static constexpr Duration kSilence = 10s;

  explicit OldClients(std::size_t most) : most_(most) {}

  void on_datagram(const nopaxos::Caller& caller, const Host& host, Instant now);
  void on_answer(nopaxos::ConnectionId connection, ByteView result, Instant now);
  void forget_departed(Instant now);
  void add_to(Stats& stats, Instant now) const;

 private:
  struct Client {
    leases::PrincipalId principal = 0;
    Host host{};
    Instant connected_until = Instant::min();
    bool said_goodbye = false;  // Kept, so that a late copy of a call does not bring it back.
  };

  std::size_t most_;
  absl::btree_map<nopaxos::ConnectionId, Client> clients_;
  Instant forget_at_ = Instant::min();
};

// The encoded Result as such a client must get it. Release 0.2.0 never gave a change that replaces
// its own token, and a watcher that adds the one token and then drops the other would lose a
// holder.
[[nodiscard]] Bytes result_for_old_client(ByteView result);

}  // namespace tidelock::frontend
