#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>

#include "nopaxos/agenda.h"
#include "nopaxos/network.h"
#include "nopaxos/sequencer/courier.h"
#include "nopaxos/settings.h"

namespace tidelock::nopaxos {

// The standbys, as the stamping sequencer uses them while it is busy. See shares.h.
class Deputies final : public Courier {
 public:
  Deputies(const Settings& settings, const Session& session, Network& network, Courier& own_doors);

  // We were a deputy until now, so the load is there, and so are the other deputies.
  void inherit(const Shares& shares, Instant now);
  void heard_from(std::uint8_t deputy, Instant now);
  void count_call() { ++calls_; }
  // Whether to refuse this call, so that its client asks all sequencers and finds its deputy. It is
  // seldom the same client twice, so one that cannot reach its deputy is still served.
  [[nodiscard]] bool send_away(ConnectionId connection);
  void advance(Agenda& agenda, Duration linger);

  void deliver(const Certificate& certificate, ByteView outputs) override;

  [[nodiscard]] const Shares& shares() const { return shares_; }

 private:
  void appoint(Instant now, Duration linger);
  void add(std::uint8_t to, const Certificate& certificate, const Output& output);
  void pass_on(std::uint8_t to, const Certificate& certificate);

  const Settings& settings_;
  SessionNumber session_;
  Network& network_;
  Courier& own_doors_;

  std::uint64_t calls_ = 0;  // In this period.
  Instant next_period_;
  std::optional<Instant> last_busy_;
  Instant appoint_at_;
  std::array<Instant, kMaxSequencers> heard_at_{};
  Shares shares_;

  absl::flat_hash_set<ConnectionId> sent_away_;  // Lately. The pace bounds them.
  Instant forget_at_;
  unsigned may_send_away_ = 0;

  std::array<Bytes, kMaxSequencers> outputs_;  // Of one slot, for each sequencer.
};

}  // namespace tidelock::nopaxos
