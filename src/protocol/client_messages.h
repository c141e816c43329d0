// What clients and frontends say to each other. A datagram holds one or more messages.
#pragma once

#include <absl/container/inlined_vector.h>

#include <chrono>
#include <cstdint>
#include <variant>
#include <vector>

#include "protocol/batch.h"
#include "protocol/entry.h"
#include "protocol/priority.h"
#include "protocol/stream_messages.h"
#include "protocol/view.h"

namespace tidelock::nopaxos {

// "In this view my log is on disk, with no gap, up to this mark."
struct Vote {
  ReplicaIndex replica = 0;
  View view;
  Mark mark;
};

// The replicas whose votes count for the certificates after it.
struct Members {
  absl::InlinedVector<ReplicaIndex, kMaxReplicas> voters;

  [[nodiscard]] static Members of(const Membership& group);
};

// The evidence that the leader of `view` executed `slot`, and that the slot is committed.
struct Certificate {
  View view;
  Slot slot;
  absl::InlinedVector<Vote, kMaxReplicas / 2 + 1> votes;

  // True if the leader and a majority voted alike, in `view`, for a log that includes `slot`.
  [[nodiscard]] bool proves_committed(const Members& members) const;
  [[nodiscard]] bool proves_committed(Group group) const {
    return proves_committed(Members::of(group));
  }
};

// Where a frontend listens for clients.
struct Endpoint {
  Bytes ip;  // 4 or 16 bytes, in network order.
  std::uint16_t port = 0;

  [[nodiscard]] bool valid() const { return ip.size() == 4 || ip.size() == 16; }
  friend auto operator<=>(const Endpoint&, const Endpoint&) = default;
};

// Names one list of the frontends that are in service. Zero means that none is known.
using RouteDigest = Ordinal<struct RouteDigestTag>;

using Micros = std::chrono::microseconds;

// Frontends drop a datagram with a later timestamp, so that sums of timestamps cannot overflow.
inline constexpr Micros kMaxTimestamp{std::int64_t{1} << 52};
// A frontend never advises a longer wait, and never defers a call for longer. So a holder with a
// TTL of 3 s has at least five tries at each renewal.
inline constexpr Micros kMaxWait = 100ms;
inline constexpr Micros kMaxDeferral = 200ms;
// A pace holds back only calls that keep no lease, and leaves them several tries before a timeout.
inline constexpr Micros kMaxPace = 1s;
// Frontends drop a datagram with more, so that one datagram can cause only so much work.
inline constexpr std::size_t kMaxCallsPerDatagram = 64;

// Begins each datagram from a client.
struct Preamble {
  Micros timestamp{};  // On the client's clock, from any origin.
  Micros wait{};       // The frontend defers at once any call that will take much longer.
  RouteDigest route;   // Of the last Route that the client followed.
};

struct Call {
  CallId id;
  ByteView body;
  Priority priority = Priority::kOrdinary;
};

// Begins each datagram from a frontend, unless the datagram holds only notices.
struct Advice {
  // A Preamble's timestamp, plus the time since the frontend read it. The client's clock is ahead
  // of this value by the network's round trip.
  Micros echo{};
  Micros wait{};  // Most calls are being answered within this time. Put it in the next Preamble.
};

// The frontends that this connection should use, best first. It follows the Advice when the
// client's Preamble had another digest.
struct Route {
  RouteDigest digest;
  Endpoint sender;  // A client that knows it by another address cannot use these addresses.
  std::vector<Endpoint> frontends;
};

// The best frontends for a client in that zone. They go before those of the Route.
struct ZoneRoute {
  Bytes zone;
  std::vector<Endpoint> frontends;
};

// More frontends to try if all those of the Route before it fail.
struct Fallbacks {
  std::vector<Endpoint> proxies;
  std::vector<Endpoint> sequencers;
  std::vector<ZoneRoute> zones{};
};

// The Answers after it in this datagram come from this slot.
struct Certified {
  Certificate certificate;
};

// The reply to `call`, or a notice if `call` is zero.
struct Answer {
  CallId call;
  ByteView body;
};

// "Do not send this call again until `delay` after the Advice's echo." The frontend may be working
// on the call, or may have refused this copy. Neither proves anything about the call's effect.
struct Deferral {
  enum class Reason : std::uint8_t { kInProgress, kOverloaded, kOverRate, kLast = kOverRate };
  CallId call;
  Reason reason = Reason::kInProgress;
  Micros delay{};
};

// Follows the Advice while the frontend has no spare capacity.
struct Crowded {};

// What a connection may send of ordinary calls while the frontend is overloaded. It follows all
// other messages, since a client before release 0.6.0 stops reading at it. An Advice with no Credit
// in its datagram lifts both limits.
struct Credit {
  Micros pace{};            // The least time between two datagrams.
  std::uint32_t calls = 0;  // The most that may be open. With zero, there is no such limit.
};

using ToFrontend = std::variant<Call, Preamble, Pull>;
using ToClient = std::variant<Certified, Answer, Deferral, Advice, Route, Members, Fallbacks,
                              Pulled, Crowded, Credit>;

}  // namespace tidelock::nopaxos
