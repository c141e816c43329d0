// What replicas and sequencers say to each other. Each message is one datagram, and any of them
// may be lost, repeated, reordered or replayed much later. docs/internals/replication.md tells the
// story.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "protocol/client_messages.h"
#include "protocol/entry.h"
#include "protocol/frontend_messages.h"
#include "protocol/read_messages.h"
#include "protocol/reason.h"
#include "protocol/view.h"
#include "protocol/wal.h"

namespace tidelock::nopaxos {

// `count` consecutive slots or chunks.
struct Run {
  std::uint64_t first = 0;
  std::uint16_t count = 0;
};
using Runs = std::vector<Run>;

// ---- The normal path

// Sequencer to replicas. Replicas also relay it, and send it to repair each other's gaps.
struct Stamp {
  SessionNumber session;
  Slot slot;
  Slot committed;  // The sequencer has seen a quorum up to here. Zero in a repair.
  ByteView batch;
  Slot answered{};  // As in a Heartbeat. Zero in a repair.
  ReplicaSet reaches{};
  Duration stood_still{};  // How far the batch's clock is behind the one in heartbeats.
};

// Sequencer to replicas, so that a lost last stamp or vote is noticed.
struct Heartbeat {
  SessionNumber session;
  Slot stamped;
  Slot committed;
  Slot answered;  // Up to here, clients have had their results, and no batch keeps being lost.
  ReplicaSet reaches{};  // The replicas whose Pings it has just had.
  Duration clock{};
};

// For each replica, the follower that passes it the stamps. Nothing if the sequencer sends them.
using Relays = std::array<std::optional<ReplicaIndex>, kMaxReplicas>;

// From cluster version 5. Sequencer to replicas, before a round of stamps. For the replicas that
// get those from a relay, it is what shows that they hear the sequencer.
struct RelayPlan {
  Heartbeat heartbeat;
  Relays relays{};
};

// A replica tells a sequencer, standby or not, that it hears that sequencer.
struct Ping {
  // As in Health. That session's sequencer cannot hear such a frontend, or its due renewals.
  std::optional<SessionNumber> no_detour_to{};
  SessionNumber session{};  // The latest that the replica knows to be committed.
};

// Replica to sequencer: one vote for each of the slots from `first` on.
struct Votes {
  View view;
  SessionNumber session;
  Slot first;
  std::vector<Digest> digests;
  WalSpace wal;
  Duration heard{};  // The latest Heartbeat's clock, echoed. The votes were sent after that time,
  Duration age{};    // and at most this long after their write.

  // From cluster version 4. It has no vote to give until a slow write ends, so lease time runs on.
  [[nodiscard]] bool awaits_disk() const { return digests.empty(); }
};

// Leader to sequencer: one part of what a slot's execution gave, as concatenated Outputs. Zero
// parts mean that the slot became a no-op, or that a new leader has not kept its outputs.
struct Results {
  View view;
  SessionNumber session;
  Slot slot;
  std::uint16_t part = 0;
  std::uint16_t parts = 0;
  ByteView outputs;
};

// As Results, for a compact batch. Each output is the place of its request in the batch, from 1,
// and its body. Or it is a zero and a whole Output, as a notice is.
struct PlacedPart {
  Slot slot;
  BatchHash batch;  // A place in any other batch would give one client the answer of another.
  std::uint16_t part = 0;
  std::uint16_t parts = 0;
  ByteView outputs;
};

// Leader to sequencer: concatenated PlacedParts, of any slots.
struct PlacedResults {
  View view;
  SessionNumber session;
  ByteView parts;
};

// Leader to a sequencer whose batches are plain, though they need not be. One of release 0.4.0
// drops this, and goes on getting Results for its plain batches.
struct VersionCommitted {
  Session session;  // It is of the same log as the version.
  ClusterVersion version = kVersion1;
};

struct ResultsRequest {
  SessionNumber session;
  Runs slots;
};

// ---- Gaps

// To the sequencer or to a replica, which answers with the Stamps that it has.
struct GapRequest {
  SessionNumber session;
  Runs slots;
};

// Leader to follower: the no-ops that come next after the one at `after`, none left out.
struct GapCommit {
  View view;
  Slot after;
  std::vector<Slot> noops;
};

// ---- Sync

// Leader to follower. It is also the leader's heartbeat.
struct Sync {
  View view;
  Mark committed;  // The sync point, or as much of it as this follower can have.
  Slot trimmed;    // The leader has no entry up to here.
  Slot durable;
  Slot end;
  Instant sent_at;
  bool upheld = false;     // A majority has voted in this view, so every later one builds on it.
  Slot origin{};           // Of the sender's history. A replica of any other ignores the message.
  Digest birth{};          // Of the sender's log. Likewise.
  bool witnessed = false;  // As many have voted as its StartView asks for.
};

// What a replica tells the failure detectors of its peers.
struct Health {
  Duration write_time{};           // Of its recent writes to disk, a pending one included.
  bool reaches_sequencer = false;  // It is in a majority that has two-way links with a sequencer.
  bool doubts_sequencer_clock = false;
  std::uint8_t starved_percent = 0;  // Of recent time, in which it had work and could not run.
  Slot executed;
  bool awaits_snapshot = false;    // Its WAL is full until it has written one, or it fetches one.
  bool cannot_vote = false;        // It is not verified, or is catching up.
  Duration finished_write_time{};  // As `write_time`, but without the pending write.
  std::optional<SessionNumber> no_detour_to{};  // A usable standby says so, of this session.
};

struct SyncReply {
  View promised;
  Incarnation incarnation;
  Trust trust = Trust::kLost;
  bool normal = false;  // It has installed the log of the view that it promised.
  std::optional<Mark> vote;
  Slot end;
  Slot last_noop;  // It knows of every no-op up to this one.
  Health health;
  Instant sync_sent_at;            // Echoed, so that a leader that was paused can tell old replies.
  Home home;                       // Only from a lost replica, for its next generation.
  std::optional<Slot> sync_end{};  // Echoed too, so that distance is not taken for lag.
};

// ---- View change

// The pre-vote: "I have no working leader." It binds nobody; a replica stands only once a quorum
// says so.
struct Suspicion {
  View promised;
  Incarnation incarnation;
  Trust trust = Trust::kLost;
  Reason reason = Reason::kStartup;
  Slot origin{};  // As in a Sync.
  Digest birth{};
  Slot committed{};         // Its sync point.
  bool replays = false;     // It has much to execute before it could answer a request.
  bool has_served = false;  // As in a DoViewChange.
};

// The answer to a Suspicion from an earlier history, by a replica whose history has had a view.
struct Invitation {
  Slot origin;
  Generations generations{};
};

// An operator's order to give up the committed writes that the replicas which get it do not have.
struct AcceptedLoss {
  Slot origin;                // Of the new history.
  Generations generations{};  // With new ones for the places of those replicas.
  ReplicaIndex source = 0;    // It makes the history's first snapshot, and the others fetch that.
};

using Round = Ordinal<struct RoundTag>;

// A candidate asks for promises, and in a later round whether they still stand.
struct StartViewChange {
  View view;
  Round round;
  Slot origin{};  // As in a Sync.
  Digest birth{};
};

// The promise. The log that it describes no longer grows.
struct DoViewChange {
  View view;
  Round round;
  Incarnation incarnation;
  Trust trust = Trust::kLost;  // Of its disk, which counts only if it has not been replaced.
  Generation generation;
  View last_normal;
  Prefix log;
  Slot trimmed;
  Generations generations{};
  Date date{};              // By the sender's clock.
  bool has_served = false;  // The sender has been in a view since its process started.
  bool founder = false;     // As in its Standing.
  Home home;
  MarkedLog marked{};
};

// For each replica, an incarnation that was running before the view's deciding round began.
using Roster = std::array<Incarnation, kMaxReplicas>;

struct StartView {
  View view;
  Mark log;
  Roster roster{};  // Unproven, and named as their disks' current copies. The view verifies them,
  std::uint8_t witnesses = 0;  // once this many others have voted in it.
  Generations generations{};
  Roster newcomers{};  // Lost, and given a new generation. They are verified once it is upheld.
  ViewReasons reasons{};
  Slot origin{};  // As in a Sync.
  Digest birth{};
};

// Asks for LogEntries, no-ops included. They count only as part of a log with a known digest.
struct LogRequest {
  Runs slots;
};

struct LogEntry {
  Mark mark;
  bool committed = false;
  Entry entry;
};

// ---- Session change

// A standby sequencer offers itself. Naming the session to replace makes a late copy harmless.
struct SessionRequest {
  SessionNumber replaces;
  SequencerId sequencer;
  std::optional<Reason> urgent;    // Do not wait for the present sequencer to fail.
  ReplicaSet reaches{};            // As in a Heartbeat.
  bool frontends_cut_off = false;  // Frontends say that they cannot work with that sequencer.
  bool no_detour = false;  // One says so, and no replica can pass its calls on to that sequencer.
};

// The latest committed session: a grant to its owner, and news to every other sequencer.
struct SessionCommitted {
  Session session;
};

// A sequencer is about to stop, and asks to be replaced first.
struct SessionEnding {
  SessionNumber session;
};

// ---- Catch-up

struct SnapshotRequest {
  Slot at_least;  // An older snapshot is of no use.
  Slot wish;      // With one this new, the stamps that the laggard has buffered are enough.
};

// Names one file: two snapshots of the same slot need not have the same bytes.
using SnapshotId = Opaque<struct SnapshotIdTag>;

struct SnapshotOffer {
  SnapshotId id;
  Prefix prefix;
  std::uint64_t size = 0;
};

struct SnapshotPending {};  // The donor is taking a snapshot; ask again.

struct ChunkRequest {
  SnapshotId id;
  Runs chunks;
};

struct Chunk {
  SnapshotId id;
  std::uint64_t index = 0;
  ByteView bytes;
};

// For the health checks only (server/replica/link_checker.h). A sequencer's is sent back to it.
struct LinkCheck {
  Incarnation incarnation;
};

// ---- Fingerprints, members, round trips and parked disks

// Replica to replicas: what the state machine's running check gave on executing the log at `mark`.
struct StateFingerprint {
  Mark mark;
  Digest state;
};

// Orders the member lists that servers report.
struct NewsRank {
  Slot origin;   // Of the list's history.
  Date resumed;  // Of the latest session that is committed in that history.
  MembersVersion version;

  // An accepted loss has only proposed its list until its history commits a session. It may still
  // be given up, so that list is only for the replicas that are entering that history.
  [[nodiscard]] bool is_committed() const {
    return origin == Slot{} || resumed.value > origin.value;
  }

  // Of two histories, the one that resumed last counts: an accepted loss may have been given up.
  [[nodiscard]] bool supersedes(const NewsRank& other) const {
    if (origin != other.origin) {
      return std::pair(resumed, origin) > std::pair(other.resumed, other.origin);
    }
    return std::pair(version, resumed) > std::pair(other.version, other.resumed);
  }
};

// Between all servers, for their address books (server/member_gossip.h): the latest committed list.
struct MemberNews {
  Slot origin;
  Date resumed;
  MemberList members;

  [[nodiscard]] NewsRank rank() const { return {origin, resumed, members.version()}; }
};

// Replica to replicas and sequencers, which answer at once. It measures the round trip.
struct Echo {
  Instant sent_at;
  Duration to_majority{};   // The sender's round trip to its nearest majority.
  SequencerSet standbys{};  // Those that it could open a session for.
};

struct EchoReply {
  Instant sent_at;
};

// A promise from a parked disk, or from a replica that trusts synced disks.
struct PromiseWithEvidence {
  DoViewChange body;
  Membership group;
  DiskEvidence evidence;
};

using Message = std::variant<
    Stamp, Heartbeat, Votes, Results, ResultsRequest, GapRequest, GapCommit, Sync, SyncReply,
    Suspicion, StartViewChange, DoViewChange, StartView, LogRequest, LogEntry, SessionRequest,
    SessionCommitted, SnapshotRequest, SnapshotOffer, SnapshotPending, ChunkRequest, Chunk,
    SessionEnding, Ping, Upstream, Downstream, Invitation, LinkCheck, Detoured, StateFingerprint,
    WithGroup<Votes>, WithGroup<Ping>, WithGroup<Suspicion>, WithGroup<DoViewChange>, MemberNews,
    Echo, EchoReply, ConfirmRequest, Confirmation, ReadBatch, ReadResults, PromiseWithEvidence,
    FetchRequest, FetchResult, PlacedResults, VersionCommitted, RelayPlan>;

// Votes and promises carry the membership at the end of the sender's log. Pings and pre-votes carry
// the latest that the sender knows to be committed.
template <class Body>
Message with_group(Body body, const Membership& group) {
  if (group.has_changed()) return WithGroup<Body>{std::move(body), group};
  return body;
}

}  // namespace tidelock::nopaxos
