#pragma once

#include <array>
#include <vector>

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
  // Whether to refuse this call, so that its client asks all sequencers and finds its deputy. One that
  // keeps coming back is served, since it may be unable to reach its deputy.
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

  std::vector<std::uint8_t> times_sent_away_;  // Lately. Connections may share a count.
  Instant forget_at_;

  std::array<Bytes, kMaxSequencers> outputs_;  // Of one slot, for each sequencer.
};

}  // namespace tidelock::nopaxos
