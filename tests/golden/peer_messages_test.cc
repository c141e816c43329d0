// The bytes of every message between servers, and between clients and frontends.
#include "golden/golden.h"
#include "golden/samples.h"
#include "nopaxos/snapshots/snapshot_donor.h"

namespace tidelock::nopaxos {
namespace {

using golden::kDisk, golden::kDisks, golden::kEndpoint, golden::kMark, golden::kPrefix;
using golden::kReached, golden::kSession, golden::kView, golden::Listing;

const Runs kRuns{{.first = 1000, .count = 65'535}, {.first = 7, .count = 8}};
const Certificate kCertificate{
    .view = kView,
    .slot = {9},
    .votes = {{.replica = 2, .view = kView, .mark = kMark}, {6, kView, kMark}}};

TEST(Golden, MessagesOfTheNormalPath) {
  Listing out("normal-path.txt");
  out.add<Message>("Stamp", Stamp{.session = {1},
                                  .slot = {2},
                                  .committed = {3},
                                  .batch = "batch",
                                  .answered = {4},
                                  .reaches = kReached,
                                  .stood_still = 5ms});
  out.add<Message>("Heartbeat", Heartbeat{.session = {1},
                                          .stamped = {2},
                                          .committed = {3},
                                          .answered = {4},
                                          .reaches = kReached,
                                          .clock = 5ms});
  out.add<Message>("Ping", Ping{.no_detour_to = SessionNumber{1}, .session = {2}});
  out.add<Message>("Votes", Votes{.view = kView,
                                  .session = {1},
                                  .first = {2},
                                  .digests = {{3}, {4}},
                                  .wal = golden::kSpace,
                                  .heard = 5ms,
                                  .age = 6ms});
  out.add<Message>("Results", Results{.view = kView,
                                      .session = {1},
                                      .slot = {2},
                                      .part = 300,
                                      .parts = 65'535,
                                      .outputs = "outputs"});
  out.add<Message>("ResultsRequest", ResultsRequest{.session = {1}, .slots = kRuns});
  out.add<Message>("GapRequest", GapRequest{.session = {1}, .slots = kRuns});
  out.add<Message>("GapCommit", GapCommit{.view = kView, .after = {1}, .noops = {{2}, {3}}});
  out.add<Message>("Sync", Sync{.view = kView,
                                .committed = kMark,
                                .trimmed = {1},
                                .durable = {2},
                                .end = {3},
                                .sent_at = Instant(4ms),
                                .upheld = true,
                                .origin = {5},
                                .birth = {6},
                                .witnessed = false});
  const Health health{.write_time = 1ms,
                      .reaches_sequencer = true,
                      .doubts_sequencer_clock = false,
                      .starved_percent = 99,
                      .executed = {2},
                      .awaits_snapshot = false,
                      .cannot_vote = true,
                      .finished_write_time = 3ms,
                      .no_detour_to = SessionNumber{4}};
  out.add<Message>("SyncReply", SyncReply{.promised = kView,
                                          .incarnation = {1},
                                          .trust = Trust::kVerified,
                                          .normal = true,
                                          .vote = kMark,
                                          .end = {3},
                                          .last_noop = {4},
                                          .health = health,
                                          .sync_sent_at = Instant(5ms),
                                          .home = {6},
                                          .sync_end = Slot{7}});
  out.add<Message>("LinkCheck", LinkCheck{.incarnation = {1}});
}

TEST(Golden, MessagesOfViewAndSessionChanges) {
  Listing out("view-change.txt");
  out.add<Message>("Suspicion", Suspicion{.promised = kView,
                                          .incarnation = {1},
                                          .trust = Trust::kUnproven,
                                          .reason = Reason::kSlowDisk,
                                          .origin = {2},
                                          .birth = {3},
                                          .committed = {4},
                                          .replays = true,
                                          .has_served = false});
  out.add<Message>("Invitation", Invitation{.origin = {1}, .generations = kDisks});
  out.add<Message>("StartViewChange",
                   StartViewChange{.view = kView, .round = {1}, .origin = {2}, .birth = {3}});
  out.add<Message>("DoViewChange", DoViewChange{.view = kView,
                                                .round = {1},
                                                .incarnation = {2},
                                                .trust = Trust::kVerified,
                                                .generation = kDisk,
                                                .last_normal = golden::kOlderView,
                                                .log = kPrefix,
                                                .trimmed = {3},
                                                .generations = kDisks,
                                                .date = {4},
                                                .has_served = true,
                                                .founder = false,
                                                .home = {5},
                                                .marked = golden::kMarked});
  out.add<Message>("StartView",
                   StartView{.view = kView,
                             .log = kMark,
                             .roster = golden::kRoster,
                             .witnesses = 2,
                             .generations = kDisks,
                             .newcomers = {{{8}, {9}}},
                             .reasons = {.view = Reason::kHandover, .session = Reason::kFailover},
                             .origin = {3},
                             .birth = {4}});
  out.add<Message>("LogRequest", LogRequest{.slots = kRuns});
  out.add<Message>("LogEntry", LogEntry{.mark = kMark, .committed = true, .entry = kSession});
  out.add<Message>("SessionRequest", SessionRequest{.replaces = {1},
                                                    .sequencer = {2},
                                                    .urgent = Reason::kSequencerExited,
                                                    .reaches = kReached,
                                                    .frontends_cut_off = false,
                                                    .no_detour = true});
  out.add<Message>("SessionSaved", SessionCommitted{.session = kSession});
  out.add<Message>("SessionEnding", SessionEnding{.session = {1}});
  out.add_values("Trust", {Trust::kLost, Trust::kUnproven, Trust::kVerified, Trust::kLast});
  using enum Reason;
  out.add_values("Reason", {kStartup, kLeaderSilent, kLeaderExited, kHandover, kQuorumLost,
                            kSlowDisk, kNoAnswers, kElectionFailed, kReplicaRejoined,
                            kSequencerSilent, kSequencerExited, kSequencerStopping, kSequencerClock,
                            kFailover, kSlowLeader, kSequencerUnreachable});
}

TEST(Golden, MessagesOfCatchUp) {
  Listing out("catch-up.txt");
  out.add<Message>("SnapshotRequest", SnapshotRequest{.at_least = {1}, .wish = {2}});
  out.add<Message>("SnapshotOffer", SnapshotOffer{.id = {1}, .prefix = kPrefix, .size = 2});
  out.add<Message>("SnapshotPending", SnapshotPending{});
  out.add<Message>("ChunkRequest", ChunkRequest{.id = {1}, .chunks = kRuns});
  out.add<Message>("Chunk", Chunk{.id = {1}, .index = 2, .bytes = "chunk"});
  out.text("kChunkBytes", kChunkBytes);
}

TEST(Golden, MessagesBetweenFrontendsAndSequencers) {
  Listing out("frontends.txt");
  const auto up = [](auto body) { return Upstream{.thread = 31, .body = std::move(body)}; };
  const auto down = [](auto body) {
    return Downstream{.thread = 31, .session = {30}, .body = std::move(body)};
  };
  const auto detour = [](auto body) {
    return Detoured{
        .sequencer = 3, .frontend = {.role = Role::kProxy, .index = 63}, .body = std::move(body)};
  };
  const Forward forward{.incarnation = {1},
                        .number = {2},
                        .requests = {.ordinary = "ordinary", .urgent = "urgent"},
                        .tests_link = true,
                        .key = kNoKey};
  const Missing missing{.first = {1}, .last = {2}};
  out.add<Message>("Forward", up(forward));
  out.add<Message>(
      "FrontendHeartbeat",
      up(FrontendHeartbeat{
          .endpoint = kEndpoint,
          .in_service = true,
          .cut_off = false,
          .urgent_late = true,
          .has_clients = false,
          .awaits_proxies_for = 1ms,
          .busy_hosts = 2,
          .route = {3},
          .demands = {{.principal = 4, .limit = 5, .rate = 6, .urgent_rate = 7, .host = 8}},
          .echo = Instant(9ms),
          .padding = "pad"}));
  out.add<Message>("Answers", down(Answers{.finished = {.ordinary = {1}, .urgent = {2}},
                                           .certificate = kCertificate,
                                           .outputs = "outputs"}));
  out.add<Message>("Missing", down(missing));
  out.add<Message>(
      "HeartbeatReply",
      down(HeartbeatReply{.stamping = true,
                          .hears_majority = false,
                          .linger = 1ms,
                          .busy_hosts = 2,
                          .urgent_share_factor = 3,
                          .commits_slowly = true,
                          .awaits_proxies_for = 4ms,
                          .allowances = {{.principal = 5, .rate = 6, .urgent_rate = 7, .host = 8}},
                          .sent_at = Instant(9ms),
                          .detoured = true,
                          .oldest_key = 10,
                          .padding = "pad"}));
  out.add<Message>("InService", down(InService{.digest = {1}, .frontends = {kEndpoint}}));
  out.add<Message>("DetourProbe",
                   detour(DetourProbe{
                       .sent_at = Instant(1ms), .returning = true, .served = 2, .padding = "pad"}));
  out.add<Message>("DetouredUpstream", detour(up(forward)));
  out.add<Message>("DetouredDownstream", detour(down(missing)));
  out.add("SlotOutput",
          SlotOutput{.slot = {1}, .output = {.connection = {2, 3}, .call = {4}, .body = "body"}});
  out.add_values("Role", {Role::kReplica, Role::kSequencer, Role::kProxy, Role::kLast});
  out.add("CallOfProxy", through(*FrontendId::of(proxy_node(63), 0), {5}));
  out.add("CallOfSequencer", through(*FrontendId::of(sequencer_node(3), 31), {5}));
}

TEST(Golden, MessagesBetweenClientsAndFrontends) {
  Listing out("clients.txt");
  using enum Deferral::Reason;
  out.add<ToFrontend>("Call", Call{.id = {2}, .body = "body", .priority = Priority::kUrgent});
  out.add<ToFrontend>("Preamble", Preamble{.timestamp = 1ms, .wait = 2ms, .route = {3}});
  out.add<ToClient>("Certified", Certified{.certificate = kCertificate});
  out.add<ToClient>("Answer", Answer{.call = {1}, .body = "body"});
  out.add<ToClient>("Deferral", Deferral{.call = {1}, .reason = kOverRate, .delay = 3ms});
  out.add<ToClient>("Advice", Advice{.echo = 1ms, .wait = 2ms});
  out.add<ToClient>("Route",
                    Route{.digest = {1}, .sender = kEndpoint, .frontends = {{Bytes(16, '6'), 7}}});
  out.add_values("Priority", {Priority::kOrdinary, Priority::kUrgent, Priority::kLast});
  out.add_values("Deferral::Reason", {kInProgress, kOverloaded, kOverRate, kLast});
}

TEST(Golden, LogEntriesAndTheirDigests) {
  Listing out("log.txt");
  out.add("BatchHeader", BatchHeader{.clock = 1ms, .withheld = 100ms});
  out.add(
      "Request",
      Request{.caller = {.connection = {1, 2}, .credential = {3}}, .call = {4}, .body = "body"});
  Prefix prefix;
  for (const Entry& entry : {Entry(kSession), Entry(Stamped{.batch = "batch"}), Entry(NoOp{}),
                             Entry(Session{.number = {12}})}) {
    out.add("Entry", entry);
    out.add("Prefix", prefix = prefix.extended_by(entry));
  }
}

}  // namespace
}  // namespace tidelock::nopaxos
