// The way round a broken link between a frontend and the sequencer that stamps:
//
//   frontend <-> standby <-> replica <-> sequencer
//
// If both sequencers reach a majority, some replica reaches both. So a cut needs no failover, and
// the clients on both sides of it are served.
#pragma once

#include <optional>

#include "nopaxos/agenda.h"
#include "nopaxos/network.h"
#include "nopaxos/settings.h"

namespace tidelock::nopaxos {

// The other sequencer of a detour, and the replica between the two.
struct Via {
  std::uint8_t sequencer = 0;
  ReplicaIndex replica = 0;

  friend auto operator<=>(Via, Via) = default;
};

void send_down(Network& network, Node frontend, std::optional<Via> via, Downstream message);

// The standby's part: it finds the replica, or finds that there is none.
class Detour {
 public:
  Detour(const Settings& settings, std::uint8_t self, Network& network)
      : settings_(settings), self_(self), network_(network) {}

  // Probes by way of every replica. Call it for as long as some frontend is cut off.
  void advance(std::uint8_t stamper, const Membership& group, Agenda& agenda);
  void close() { search_.reset(); }
  // `served` is this sequencer's own count, for the probes that it returns.
  void receive(Via from, const DetourProbe& probe, std::uint8_t served);
  void pass_on(Node frontend, const Upstream& message);

  // Whether a majority has kept returning our probes, and the sequencer that stamps has returned
  // none. Then the fault is that sequencer's.
  [[nodiscard]] bool is_blocked() const {
    return search_ && search_->in_vain_for > settings_.frontend_timeout();
  }
  // As the sequencer that stamps last said. If it has returned no probe, that is unknown until its
  // silence is its own fault, and then it is zero.
  [[nodiscard]] std::optional<std::size_t> served_directly() const {
    if (!search_) return std::nullopt;
    return is_blocked() ? search_->served.value_or(0) : search_->served;
  }

 private:
  struct Search {
    std::uint8_t stamper = 0;
    Instant probe_at{};
    ReplicaSet looped{};     // These have returned a probe to ourselves, since the last round.
    Duration in_vain_for{};  // Counted in rounds, so that a pause of our own adds nothing.
    std::optional<std::size_t> served{};
    std::optional<ReplicaIndex> replica{};
    Instant proven_at{};  // When the last probe was sent that came back by way of `replica`.
  };

  const Settings& settings_;
  std::uint8_t self_;
  Network& network_;
  std::optional<Search> search_;
};

}  // namespace tidelock::nopaxos
