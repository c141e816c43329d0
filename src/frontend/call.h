// A client's call, from its first copy's arrival until the frontend forgets its answer.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"
#include "nopaxos/frontend_messages.h"

namespace tidelock::frontend {

// The IP address that a datagram came from, as IPv6. An IPv4 address is mapped (::ffff:a.b.c.d).
using Host = std::array<std::uint8_t, 16>;

struct CallKey {
  nopaxos::ConnectionId connection;
  nopaxos::CallId id;

  friend bool operator==(const CallKey&, const CallKey&) = default;
};

// The Preamble of a call's latest copy, and when that copy arrived.
struct Arrival {
  nopaxos::Preamble preamble;
  Instant at;
};

struct ConnectionQueue;
struct Flow;

struct Call {
  enum class Stage : std::uint8_t { kFree, kQueued, kForwarded, kAnswered };

  [[nodiscard]] bool open() const { return stage == Stage::kQueued || stage == Stage::kForwarded; }

  // How long it has waited for room in the window. Lingering is shorter, and counts as no wait.
  [[nodiscard]] Duration time_in_backlog(Instant now) const {
    const Duration waited = (stage == Stage::kQueued ? now : forwarded_at) - began_at;
    return waited > 4ms ? waited : 0ns;
  }

  CallKey key;
  Stage stage = Stage::kFree;
  bool urgent = false;
  bool outside_window = false;
  std::uint8_t resends = 0;  // It stops counting at 255.
  std::uint32_t cost = 0;
  Bytes encoded;  // The Request while the call is open, and then the messages that answer it.

  Arrival latest;
  Instant began_at;
  Instant defer_at;  // The client will send another copy unless it hears from us by then.

  Flow* flow = nullptr;                    // While it is open.
  const ConnectionQueue* queue = nullptr;  // While it is queued.
  Call* next = nullptr;                    // In that queue.

  Instant forwarded_at;            // For the first time.
  nopaxos::ForwardNumber forward;  // The latest that carried it.
};

}  // namespace tidelock::frontend
