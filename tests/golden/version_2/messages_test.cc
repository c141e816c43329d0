// The bytes of the messages and log entries that cluster version 2 adds.
#include "golden/golden.h"
#include "golden/version_2/samples.h"

namespace tidelock::nopaxos {
namespace {

using golden::kEndpoint, golden::kGroup, golden::kMark, golden::kView, golden::Listing;

TEST(Golden, MessagesBetweenServers) {
  Listing out("servers.txt");
  out.add<Message>("StateFingerprint", StateFingerprint{.mark = kMark, .state = {1}});
  out.add<Message>("Votes", WithGroup<Votes>{.body = {.view = kView}, .group = kGroup});
  out.add("Ping", with_group(Ping{.session = {1}}, kGroup));
  out.add("Suspicion", with_group(Suspicion{.promised = kView}, kGroup));
  out.add("DoViewChange", with_group(DoViewChange{.view = kView}, kGroup));
  out.add<Message>(
      "PromiseWithEvidence",
      PromiseWithEvidence{.body = {.view = kView}, .group = kGroup, .evidence = golden::kEvidence});
  out.add<Message>("MemberNews",
                   MemberNews{.origin = {1}, .resumed = {2}, .members = golden::sample_members()});
  out.add<Message>("Echo",
                   Echo{.sent_at = Instant(1ms), .to_majority = 2ms, .standbys = {false, true}});
  out.add<Message>("EchoReply", EchoReply{.sent_at = Instant(1ms)});
  out.add<Message>("Answers",
                   Downstream{.body = WithGroup<Answers>{
                                  {.certificate = {kView, {1}, {{2, kView, kMark}}}}, kGroup}});
  out.add_values("Reason", {Reason::kReconfigured});
}

// A later release may add fields, where this one reads and sends the zeros of the padding.
TEST(Golden, ExtensionsInPadding) {
  Listing out("extensions.txt");
  const auto add = [&](std::string_view name, const auto& extension) {
    Bytes bytes = wire::encode(extension);
    bytes.resize(64);
    out.bytes(name, bytes);
  };
  add("Heartbeat", HeartbeatExtension{.threads = 3, .loses_calls = true, .stalled = false});
  add("StalledHeartbeat", HeartbeatExtension{.stalled = true});
  add("Reply", ReplyExtension{.client_endpoint = kEndpoint, .window_factor = 4, .group = kGroup});
}

TEST(Golden, MessagesOfReadsAndStreams) {
  Listing out("reads.txt");
  out.add<Message>("ConfirmRequest", ConfirmRequest{.session = {1}, .clock = 2ms});
  out.add<Message>("Confirmation", Confirmation{.view = kView, .session = {1}, .clock = 2ms});
  out.add<Message>(
      "ReadBatch",
      ReadBatch{
          .session = {1}, .number = {2}, .committed = kMark, .wanted = 3, .requests = "requests"});
  out.add<Message>(
      "ReadResults",
      ReadResults{.session = {1}, .number = {2}, .slot = {3}, .answered = 4, .outputs = "outputs"});
  const PullId id{.stream = {5}, .number = {6}};
  const Pull pull{.id = id, .pieces = 7, .floor = {8}, .query = "query", .overlaps = true};
  const Pulled pulled{.id = id, .last = true, .wait = 9ms, .piece = "piece", .leads = false};
  const Fetch fetch{.caller = {{10, 11}, {12}}, .pull = pull};
  const Fetched fetched{.connection = {10, 11}, .pulled = pulled};
  const FrontendId frontend = *FrontendId::of(proxy_node(63), 0);
  out.add<ToFrontend>("Pull", pull);
  out.add<Message>("Fetch", Upstream{.body = fetch});
  out.add<Message>(
      "FetchRequest",
      FetchRequest{.session = {1}, .frontend = frontend, .committed = kMark, .fetch = fetch});
  out.add<Message>(
      "FetchResult",
      FetchResult{.session = {1}, .frontend = frontend, .slot = {2}, .fetched = fetched});
  out.add<Message>("Fetched", Downstream{.body = fetched});
  out.add<ToClient>("Pulled", pulled);
  out.text("kPieceSize", kPieceSize);
}

TEST(Golden, MessagesToClients) {
  Listing out("clients.txt");
  out.add<ToClient>("Members", Members::of(kGroup));
  out.add<ToClient>("Fallbacks", Fallbacks{.proxies = {kEndpoint},
                                           .sequencers = {{"4444", 1}},
                                           .zones = {{.zone = "a", .frontends = {{"5555", 2}}}}});
  out.add<ToClient>("Crowded", Crowded{});
}

TEST(Golden, AConfigurationInTheLog) {
  Listing out("log.txt");
  const Entry entry = golden::sample_config();
  out.add("Entry", entry);
  out.add("Prefix", golden::kPrefix.extended_by(entry));
}

}  // namespace
}  // namespace tidelock::nopaxos
