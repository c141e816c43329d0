// The bytes of the messages, requests, results, orders and reports that release 0.5.0 adds.
#include "golden/golden.h"
#include "golden/version_2/samples.h"
#include "golden/version_3/read_back.h"
#include "leases/streams/streams.h"
#include "leases/tails/tail.h"
#include "protocol/batch_writer.h"
#include "protocol/parsed_batch.h"
#include "protocol/ticketed_outputs.h"
#include "seal/key_file.h"
#include "seal/peer_channel.h"
#include "server/reports.h"

namespace tidelock::nopaxos {
namespace {

using golden::kGroup, golden::kMark, golden::kView;

TEST(Golden, WhatVersion4AddsToMessages) {
  golden::Listing out("compact-messages.txt");
  out.add("PlacedPart",
          PlacedPart{.slot = {1}, .batch = {2}, .part = 3, .parts = 4, .outputs = "outputs"});
  out.add<Message>("PlacedResults", PlacedResults{.view = kView, .session = {1}, .parts = "parts"});
  out.add<Message>("Version", VersionCommitted{.session = golden::kSession, .version = 4});
  CompactForward forward{
      .incarnation = {1}, .batch = "batch", .urgent = 2, .tests_link = true, .key = 3};
  forward.first_tickets[Priority::kUrgent] = 4;
  out.add<Message>("CompactForward", Upstream{.body = forward});
  const CompactAnswers answers{.answers = {.certificate = {kView, {1}, {{2, kView, kMark}}}},
                               .incarnation = {3},
                               .group = kGroup};
  out.add<Message>("CompactAnswers", Downstream{.body = answers});

  Bytes padding = wire::encode(ReplyExtension{}) + wire::encode(SecondReplyExtension{}) +
                  wire::encode(ThirdReplyExtension{.wants_compact_forwards = true, .hold = 2ms});
  padding.resize(64);
  out.bytes("ThirdReplyExtension", padding);

  Bytes items;
  TicketedOutputs writer;
  for (const std::optional<Ticket> ticket : {std::optional(Ticket{Priority::kOrdinary, 900}),
                                             {Ticket{Priority::kUrgent, 5}},
                                             {},
                                             {Ticket{Priority::kOrdinary, 899}}}) {
    writer.put(items, {{70 + items.size() / 16}, ticket, {{1, 2}, {3}, "body"}});
  }
  out.bytes("TicketedOutputs", items);
}

TEST(Golden, ACompactBatchIsWrittenAndRead) {
  const leases::Handle handle{.token = {500}, .secret = {0x5EC2E7}};
  const std::vector<leases::Operation> operations{leases::Renew{handle}, leases::Release{handle},
                                                  leases::Renew{{{300}, {1}}, 2s},
                                                  leases::Acquire{"name", {1}, {2s}}};
  std::vector<Bytes> requests;
  for (std::uint64_t i = 0; i < 12; ++i) {
    const leases::Write write{{20 - i}, {9 + i}, {8 + i - i % 2}, operations[i % 4]};
    const Bytes body = wire::encode<leases::Request>(write);
    requests.push_back(wire::encode(Request{{{i % 3, 7}, {5 - i % 3}}, {(i + 1) << 8}, body}));
  }
  for (const bool in_doubt : {false, true}) {
    BatchWriter writer;
    writer.begin(BatchEncoding::kCompact, {.clock = 1h, .withheld = 2ms}, WallTime(1'800'000'000s));
    if (in_doubt) writer.mark_in_doubt();
    for (const Bytes& request : requests) ASSERT_TRUE(writer.add(request));
    const Bytes ours(writer.finish());
    const Bytes released =
        golden::recorded(in_doubt ? "batch-in-doubt.bin" : "batch.bin", [&] { return ours; });
    EXPECT_EQ(golden::hex(ours), golden::hex(released));

    EXPECT_EQ(is_in_doubt(released), in_doubt);
    const ParsedBatch parsed(released);
    std::vector<Bytes> read;
    for (const Request& request : parsed.requests()) read.push_back(wire::encode(request));
    EXPECT_EQ(read, requests);
  }
}

TEST(Golden, AMessageInPiecesOpens) {
  const Bytes message(wire::kMaxMessage, 'm');
  const Bytes recorded = golden::recorded("datagrams-in-pieces.bin", [&] {
    Bytes out;
    seal::PeerChannel sender(golden::sample_keyring(), sequencer_node(3));
    const seal::Datagrams datagrams = sender.seal(replica_node(1), message, out);
    return wire::encode(std::vector<Bytes>(datagrams.begin(), datagrams.end()));
  });
  seal::PeerChannel receiver(golden::sample_keyring(), replica_node(1));
  int joined = 0;
  Bytes plain;
  const auto datagrams = wire::decode<std::vector<Bytes>>(recorded).value();
  for (const Bytes& datagram : datagrams) {
    if (datagram.size() > wire::kFullDatagram) continue;  // The whole one, for earlier releases.
    const auto opened = receiver.open(datagram, Instant(1h), plain);
    const auto* whole = std::get_if<seal::FromPeer>(&opened);
    joined += int(whole != nullptr && whole->message == message);
  }
  EXPECT_EQ(joined, 1);
}

TEST(Golden, NewKeysOfTheReleaseBeginAClusterAtItsVersion) {
  const Bytes text =
      golden::recorded("new-cluster-key.txt", [] { return to_text(seal::Keyring::generate()); });
  EXPECT_EQ(seal::parse_keyring(text).least_version(), kVersion4);
}

}  // namespace
}  // namespace tidelock::nopaxos

namespace tidelock::leases {
namespace {

TEST(Golden, WhatVersion4AddsToRequests) {
  golden::Listing out("record-requests.txt");
  const auto write = [&](std::string_view name, const Operation& operation) {
    out.add<Request>(name, Write{{21}, {23}, {22}, operation});
  };
  const auto step = [&](std::string_view name, const decltype(RecordWrite::step)& step) {
    write(name, RecordWrite{.space = "space", .step = step});
  };
  const auto query = [&](std::string_view name, const decltype(RecordRead::query)& query) {
    out.add<Request>(name, RecordRead{.space = "space", .query = query});
  };
  write("AcquireSome",
        AcquireSome{.candidates = {{"gpu/10", "gpu/11"}}, .secrets = {{1}}, .terms = {2s}});
  write("RivalTime", Administer{"runners", Administer::RivalTime{.time = 1s}});
  out.add("Commit", Commit{.guards = {{.keys = {"a", "b"}, .count = 1, .revision = {2}}},
                           .changes = {Commit::Put{.key = "key", .value = "value", .anchor = {3}},
                                       Commit::Delete{.keys = {.from = "c"}}}});
  step("Finish", RecordWrite::Finish{.upload = {1}, .parts = 2, .rest = "rest"});
  step("Stage", RecordWrite::Stage{.upload = {1}, .index = 2, .part = "part"});
  step("Compact", RecordWrite::Compact{.floor = {1}});
  step("Add", RecordWrite::Add{.quota = {.bytes = 1, .rate = 2}});
  step("Set", RecordWrite::Set{.bytes = 1, .rate = 2});
  step("Remove", RecordWrite::Remove{});
  step("GrantAnchor", RecordWrite::GrantAnchor{.id = {1}, .ttl = 2s});
  step("RenewAnchors", RecordWrite::RenewAnchors{.ids = {{1}, {2}}});
  step("RevokeAnchor", RecordWrite::RevokeAnchor{.id = {1}});
  const RecordRead::Keys keys{.from = "from", .prefix = 1};
  query("List", RecordRead::List{.keys = keys, .at = {2}, .limit = 3, .offset = 4});
  query("Changes", RecordRead::Changes{.keys = keys, .after = {2}, .at = {3}, .offset = 4});
  query("Describe", RecordRead::Describe{.after = "after"});
  query("ListAnchors", RecordRead::ListAnchors{.from = {2}, .only_that = true});
}

TEST(Golden, WhatVersion4AddsToResults) {
  golden::Listing out("record-results.txt");
  out.add<Result>("Committed", Committed{.before = {1}, .revision = {2}, .deleted = 3});
  out.add<Result>("GuardFailed", GuardFailed{.guard = 1, .revision = {2}});
  out.add<Result>("CommitDeferred", CommitDeferred{.lacks_parts = true, .pause = 2ms});
  out.add<Result>("PartStaged", PartStaged{});
  out.add<Result>("RecordSlice",
                  RecordSlice{.bytes = "b", .at = {2}, .size = 3, .more = true, .skip_to = "s"});
  out.add<Result>("Spaces", Spaces{.spaces = {{.name = "space",
                                               .quota = {1, 2},
                                               .revision = {3},
                                               .floor = {4},
                                               .records = 5,
                                               .live_bytes = 6,
                                               .kept_bytes = 7}},
                                   .more = true});
  out.add<Result>("AnchorRefused", AnchorRefused{.id = {1}, .revision = {2}});
  out.add<Result>("AnchorsRenewed", AnchorsRenewed{.ttls = {1s}, .revision = {2}});
  out.add<Result>("Anchors",
                  Anchors{.anchors = {{.id = {1}, .ttl = 2s, .remaining = 3s, .records = 4}},
                          .revision = {5},
                          .more = true});
  out.add("Record", Record{.key = "key",
                           .revision = {1},
                           .created = {2},
                           .version = 3,
                           .value = "value",
                           .anchor = {4}});
  out.add("Circumstances", Circumstances{.unrenewed = 2s, .preempted = true});
}

TEST(Golden, TailsAndHolds) {
  golden::Listing out("tails.txt");
  Tail tail{.names = {{.name = "name", .by = {1}, .reason = "reason"}},
            .principals = {"runners"},
            .committed = golden::sample_config(),
            .doubted = {golden::sample_config()},
            .accounts = {{.name = "p", .credential = {2}}},
            .is_snapshot = true};
  out.add("Tail", tail);
  tail.records.all.push_back({.write = {"space", RecordWrite::Remove{}},
                              .found_in = FoundIn::kSnapshot,
                              .by = {3},
                              .client = {4},
                              .number = {5},
                              .condition = Condition{"leader", {6}}});
  out.add("TailWithRecords", tail);
  out.add("Holds", Holds{.cordons = {{"name", "reason"}},
                         .principals = {"runners"},
                         .serial = 1,
                         .config = golden::sample_config()});
}

}  // namespace
}  // namespace tidelock::leases

namespace tidelock::server {
namespace {

TEST(Golden, WhatRelease5AddsToOrdersAndReports) {
  using golden::expect_read_back;
  const std::vector<Order> orders{
      Inquire{.spare = SpareVisit{.index = 1, .latest_version = 4}}, AcceptLoss{.holds = 1},
      ReadTail{.origin = {1}, .after = {2}, .offset = 3},
      GiveHolds{.origin = {1}, .offset = 2, .piece = "piece"}, ReadMembersBeyondDamage{}};
  const std::vector<Report> reports{
      ReplicaReport{.peers = {.oldest_proof_ms = 1},
                    .spares = SparesHeard{.outdated = 2},
                    .reads_tails = true,
                    .lacks = nopaxos::Lack{.first = {3}, .last = {4}},
                    .overdue_by = 5ms,
                    .overdue = {.renewed = 6, .yielded = 7},
                    .volume = VolumeReport{.free_bytes = 8, .wanted_bytes = 9}},
      TailReport{.size = 1, .piece = "piece", .progress = {2}, .damaged = true, .holds_size = 3}};
  for (const Order& order : orders)
    expect_read_back(fmt::format("order-{}.bin", order.index()), Numbered<Order>{{70}, order});
  for (const Report& report : reports)
    expect_read_back(fmt::format("report-{}.bin", report.index()), Numbered<Report>{{70}, report});
}

}  // namespace
}  // namespace tidelock::server
