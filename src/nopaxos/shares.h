// Each call costs a machine two datagrams, and a machine can pass only so many. So a busy sequencer
// makes deputies of the standbys: each talks to a share of the clients, and forwards their calls
// by the dozen. Deputies order nothing, and clients check their answers as they would any other.
#pragma once

#include <array>
#include <optional>

#include "nopaxos/batch.h"
#include "nopaxos/group.h"

namespace tidelock::nopaxos {

// For what a sequencer itself asks of the state machine. It is at home everywhere. A client's id is
// 64 pseudorandom bits, and so in practice never zero.
inline constexpr ConnectionId kSequencersConnection{0};

// Which sequencer each connection should talk to. Few have to move when one comes, goes or takes
// over.
struct Shares {
  std::array<bool, kMaxSequencers> deputies{};
  std::uint8_t stamping = 0;

  [[nodiscard]] std::uint8_t home_of(ConnectionId connection) const;
  [[nodiscard]] bool belongs_at(std::uint8_t sequencer, ConnectionId connection) const {
    return connection == kSequencersConnection || home_of(connection) == sequencer;
  }
  [[nodiscard]] bool any_deputy() const { return deputies != decltype(deputies){}; }
};

// In the log, a forwarded call's id names its deputy, so the answer finds its way with no table.
[[nodiscard]] CallId through(std::uint8_t deputy, CallId call);
[[nodiscard]] std::optional<std::uint8_t> deputy_of(CallId call);
[[nodiscard]] CallId as_sent(CallId call);

}  // namespace tidelock::nopaxos
