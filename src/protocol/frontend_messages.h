// What frontends and sequencers say to each other. None of it affects safety: to the protocol, a
// frontend is a part of the network, which may lose, repeat and delay. See
// docs/internals/frontends.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <tuple>
#include <variant>
#include <vector>

#include "protocol/client_messages.h"
#include "protocol/frontend_id.h"
#include "wire/codec.h"
#include "wire/limits.h"

namespace tidelock::nopaxos {

using ForwardNumber = Ordinal<struct ForwardNumberTag>;

// The number of the cluster key that a client's call came under.
using KeyEpoch = std::uint32_t;
inline constexpr KeyEpoch kNoKey = UINT32_MAX;  // For a frontend's own calls. It is never retired.

// ---- From a frontend

// Requests for the sequencer to stamp. A Forward is never sent again: its requests go into a later
// one. An empty Forward asks what became of the earlier ones.
struct Forward {
  Incarnation incarnation;  // The frontend's. Each incarnation counts its Forwards from 1.
  ForwardNumber number;
  ByPriority<ByteView> requests;  // Any number of Request.
  bool tests_link = false;        // It asks for an Answers at once, however slow the group is.
  KeyEpoch key = kNoKey;  // Of all its requests. The frontend may have missed its retirement.
};

// A Forward in fewer bytes, for a sequencer whose HeartbeatReply asks for that.
struct CompactForward {
  Incarnation incarnation;
  ForwardNumber number;
  ByteView batch;            // A compact one whose header means nothing, or no bytes.
  std::uint64_t urgent = 0;  // A bit for each of its requests, from the lowest.
  ByPriority<std::uint64_t> first_tickets;  // See Ticket.
  bool tests_link = false;
  KeyEpoch key = kNoKey;
};

// How much one principal asks of one frontend, in units of cost a second. The urgent calls of its
// busiest hosts have Demands of their own.
struct Demand {
  std::uint16_t principal = 0;
  std::uint32_t limit = 0;  // For all frontends together.
  std::uint32_t rate = 0;
  std::uint32_t urgent_rate = 0;  // A part of `rate`.
  std::uint16_t host = 0;         // A digest of its address. Zero for all that has no other Demand.
};
inline constexpr std::size_t kMaxDemands = 56;  // So that a heartbeat fits a message.

// To every sequencer, so that a standby knows the frontends when it takes over.
struct FrontendHeartbeat {
  Endpoint endpoint;
  bool in_service = false;   // No other frontend would do better, and it is not stopping.
  bool cut_off = false;      // It has no direct link with the sequencer that stamps.
  bool urgent_late = false;  // Due renewals are not being served (rule 5).
  bool has_clients = false;  // One has called just now. An operator's health check does not count.
  std::optional<Duration> awaits_proxies_for;  // Doubt's, before cluster version 4.
  std::uint32_t busy_hosts = 0;                // That have ordinary calls open.
  RouteDigest route;                           // Of the last InService that it received.
  std::vector<Demand> demands;
  // The `sent_at` of the recipient's last HeartbeatReply, plus the time since the frontend read it,
  // up to one heartbeat_interval. Nothing if no reply has come lately.
  std::optional<Instant> echo;
  Bytes padding;  // It begins with a HeartbeatExtension and a SecondExtension.
};

// Release 0.2 sends zeros in its place, and ignores it.
struct HeartbeatExtension {
  std::uint8_t threads = 0;  // How many frontends its process has.
  bool loses_calls = false;  // A renewal in flight has been lost twice. In release 0.3, any call.
  bool stalled = false;      // No call has been answered for Timing::outage.
};

inline HeartbeatExtension extension_of(const FrontendHeartbeat& heartbeat) {
  HeartbeatExtension extension;
  wire::Cursor padding(heartbeat.padding);
  wire::get(padding, extension);
  return extension;
}

// Releases 0.2 and 0.3 send zeros in its place, and ignore it.
struct SecondExtension {
  // A link that loses this would lose renewals too.
  static constexpr std::size_t kSmallRequest = 128;
  static constexpr Duration kYouth = 10s;  // No recovery from a power cut lasts longer.

  bool loses_large_calls = false;  // As `loses_calls`, of those that say nothing about renewals.
  bool leaving = false;            // It is stopping, and sends its clients to the other frontends.
  bool is_new = false;             // It has yet to hear of any session.
  // kYouth, less all the time that it has been in service. Zero once no recovery goes on.
  Duration young_for{};
  // It knows the requests of this cluster version, and spoils any later one. Zero up to 0.5.0.
  std::uint8_t latest_version = 0;
};

inline SecondExtension second_extension_of(const FrontendHeartbeat& heartbeat) {
  HeartbeatExtension first;
  SecondExtension second;
  wire::Cursor padding(heartbeat.padding);
  wire::get(padding, first);
  wire::get(padding, second);
  return second;
}

struct Upstream {
  std::uint8_t thread = 0;
  std::variant<Forward, FrontendHeartbeat, Fetch, CompactForward> body;
};

// ---- To a frontend. A standby's own message is always a HeartbeatReply.

// The most that one frontend may forward for a principal that is over its rate.
struct Allowance {
  std::uint16_t principal = 0;
  std::uint32_t rate = 0;  // Of ordinary calls.
  std::uint32_t urgent_rate = 0;
  std::uint16_t host = 0;  // If not zero, this only limits that host's part of the urgent calls.
};

inline constexpr std::uint32_t kMaxUrgentShareFactor = 4;

// A sequencer also sends this unasked when it begins to stamp.
struct HeartbeatReply {
  bool stamping = false;
  bool hears_majority = false;                 // Of the replicas, within the frontend_timeout.
  Duration linger{};                           // The least time between two rounds of Forwards.
  std::uint32_t busy_hosts = 0;                // The most that any frontend has reported.
  std::uint32_t urgent_share_factor = 1;       // For each host's share, while commits are slow.
  bool commits_slowly = false;                 // The last commit was slow.
  std::optional<Duration> awaits_proxies_for;  // Doubt's, before cluster version 4.
  std::vector<Allowance> allowances;
  Instant sent_at;
  bool detoured = false;    // It is from the sequencer that stamps, and a standby passes it on.
  KeyEpoch oldest_key = 0;  // It drops the Forwards of earlier keys.
  Bytes padding;            // It begins with a ReplyExtension.
};

inline constexpr std::uint32_t kMaxWindowFactor = 16;

// Release 0.2 sends zeros in its place, and ignores it.
struct ReplyExtension {
  Endpoint client_endpoint;         // The sequencer's.
  std::uint32_t window_factor = 0;  // See sequencer/window.h.
  Membership group;                 // For a frontend that has no calls, and so gets no answers.
};

inline ReplyExtension extension_of(const HeartbeatReply& reply) {
  ReplyExtension extension;
  wire::Cursor padding(reply.padding);
  wire::get(padding, extension);
  return extension;
}

// It follows the ReplyExtension. Releases 0.2 and 0.3 send zeros in its place, and ignore it.
struct SecondReplyExtension {
  bool recovers = false;  // The sequencer doubts that every holder is heard.
};

inline SecondReplyExtension second_extension_of(const HeartbeatReply& reply) {
  ReplyExtension first;
  SecondReplyExtension second;
  wire::Cursor padding(reply.padding);
  wire::get(padding, first);
  wire::get(padding, second);
  return second;
}

// It follows the SecondReplyExtension. Releases up to 0.4 send zeros in its place, and ignore it.
struct ThirdReplyExtension {
  bool wants_compact_forwards = false;
  Duration hold{};  // See sequencer/hold_time.h. With zero, the frontend may use its whole window.
};

inline ThirdReplyExtension third_extension_of(const HeartbeatReply& reply) {
  std::tuple<ReplyExtension, SecondReplyExtension, ThirdReplyExtension> all;
  wire::Cursor padding(reply.padding);
  std::apply([&](auto&... each) { (wire::get(padding, each), ...); }, all);
  return std::get<ThirdReplyExtension>(all);
}

// Heartbeats and their replies fill a datagram, as Forwards and Answers do. So a link that drops
// only large datagrams looks like a dead link, and needs no detection of its own.
template <class Message>
Message padded(Message message) {
  constexpr std::size_t kPaddedSize = wire::kFullMessage - 24;  // The rest is for the envelope.
  message.padding.resize(message.padding.size() + kPaddedSize -
                         std::min(wire::encode(message).size(), kPaddedSize));
  return message;
}

// The frontends that clients should use. It is sent to a frontend that has another digest.
struct InService {
  RouteDigest digest;
  std::vector<Endpoint> frontends;
};

struct SlotOutput {
  Slot slot;
  Output output;
};

struct Answers {
  // All answers to the Forwards up to this one have been sent. So a call of theirs that the
  // frontend still waits for was lost, in one direction or the other, or became a no-op.
  ByPriority<ForwardNumber> finished;
  Certificate certificate;  // Its votes cover every slot in `outputs`.
  ByteView outputs;         // Any number of SlotOutput.
};

// A certificate of four votes, the other fields of an Answers, and its envelope take less than
// this.
inline constexpr std::size_t kAnswersHeader = 240;

// For a frontend whose last Forward was a CompactForward.
struct CompactAnswers {
  Answers answers;                  // But its `outputs` are TicketedOutputs.
  Incarnation incarnation;          // That gave the tickets.
  std::optional<Membership> group;  // Once it has changed.
};
inline constexpr std::size_t kMoreInCompactAnswers = 9;  // Bytes.

// These Forwards did not arrive, and a later one did.
struct Missing {
  ForwardNumber first;
  ForwardNumber last;
};

struct Downstream {
  std::uint8_t thread = 0;
  SessionNumber session;
  std::variant<Answers, Missing, HeartbeatReply, InService, WithGroup<Answers>, Fetched,
               CompactAnswers>
      body;
};

// ---- Between sequencers, by way of a replica (sequencer/detour.h)

// Tries a detour. The recipient sends it back, unless it is its own.
struct DetourProbe {
  Instant sent_at;
  bool returning = false;
  std::uint8_t served = 0;  // On its return: how many processes' frontends need no detour.
  Bytes padding;
};

struct Detoured {
  std::uint8_t sequencer = 0;  // The recipient. The replica puts the sender in its place.
  Node frontend;               // The process that an Upstream is from, or a Downstream is for.
  std::variant<DetourProbe, Upstream, Downstream> body;
};

}  // namespace tidelock::nopaxos
