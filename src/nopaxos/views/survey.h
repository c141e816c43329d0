#pragma once

#include <array>
#include <optional>

#include "nopaxos/state/context.h"

namespace tidelock::nopaxos {

// While nothing is being saved, replicas find out which links work. Under a partial partition that
// shows who should lead, and with which sequencer, without trying each for several timeouts.
class Survey {
 public:
  explicit Survey(Context& context) : context_(context) {}

  void note_sequencer(std::uint8_t index) { known_[index] = true; }
  void note_echo(std::uint8_t sequencer_index) { echoed_at_[sequencer_index] = context_.now(); }
  void record(ReplicaIndex from, const Links& links) { heard_[from] = {links, context_.now()}; }
  // Only a verified replica takes part, since no other could help to save anything.
  void advance(bool held_up, Trust trust);

  // The sequencers that this replica could serve with: it, they and a majority hear each other.
  [[nodiscard]] Sequencers usable() const;
  // Whether this replica cannot serve and knows of another that can.
  [[nodiscard]] bool outdone() const { return outdone_since_.has_value(); }
  // For so long that the other has not merely learned the same good news a little sooner.
  [[nodiscard]] bool long_outdone() const;

 private:
  struct Heard {
    Links links;
    Instant at;
  };

  [[nodiscard]] bool fresh(Instant instant) const;
  [[nodiscard]] bool can_serve() const;
  [[nodiscard]] bool peer_can_serve() const;
  void announce() const;

  Context& context_;
  Sequencers known_{};
  std::array<Instant, kMaxSequencers> echoed_at_{};
  std::array<Heard, kMaxReplicas> heard_{};
  Instant announce_at_;
  std::optional<Instant> outdone_since_;
};

}  // namespace tidelock::nopaxos
