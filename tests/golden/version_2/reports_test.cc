// Orders and reports in their protobuf encoding. A later release may add fields, so its bytes may
// differ. But it must read the released bytes as the same values, which keeps every field's number.
#include "server/reports.h"

#include "golden/golden.h"
#include "golden/version_2/samples.h"
#include "server/operator_codec.h"
#include "wire/protobuf.h"

namespace tidelock::server {
namespace {

constexpr Challenge kChallenge{.nonce = 71, .issued_at = Instant(72ms)};

// The fields that release 0.2.0 has are mostly left out here, since ../reports_test.cc pins them.
std::vector<Order> sample_orders() {
  return {Inquire{.from = ControllerReport{.index = 1}},
          TakeOver{.replaces = {1}, .reason = nopaxos::Reason::kReconfigured},
          AcceptLoss{.incarnation = {1}, .ended_ttl = 2s, .members = golden::sample_members()},
          HandOver{.view = golden::kView},
          ReadAddresses{},
          BeginBackup{.at_least = {1}},
          ReadBackup{.snapshot = {1}, .chunk = 2},
          TrustDisks{.disks = {{{.incarnation = {1}, .generation = golden::kDisk}}}},
          ReadConfig{},
          ChangeConfig{.next = golden::sample_config()},
          ReadMembers{},
          MoveIn{.incarnation = {1}}};
}

std::vector<Report> sample_reports() {
  const ProcessReport process{.pid = 1,
                              .build = {.release = "release",
                                        .commit = "commit",
                                        .wire_format = 2,
                                        .disk_format = 3,
                                        .cluster_version = 4}};
  const PeersReport peers{.heard = {5, 6, 7}, .members = {8}};
  const FrontendReport frontend{.stats = {.old_clients = 1,
                                          .old_client_hosts = {{2, {3}, 4}},
                                          .watchers = 5,
                                          .stream_datagrams = 6,
                                          .pushes_repeated = 7}};
  nopaxos::ReplicaStatus replica{.hard_state = golden::kHardState,
                                 .group = golden::kGroup,
                                 .differs_from = {true},
                                 .fingerprint_mismatches = 2,
                                 .evidence = golden::kEvidence,
                                 .away = true};
  replica.events.count(nopaxos::Event::kReadUnlogged, 3);
  replica.events.count(nopaxos::Event::kReadSentAgain, 4);
  replica.events.count(nopaxos::Event::kReadFellBack, 5);
  replica.view_changes.record(nopaxos::Reason::kReconfigured, /*led=*/true);
  std::vector<Report> reports{
      ReplicaReport{.process = process,
                    .status = replica,
                    .peers = peers,
                    .config = {.version = 2,
                               .limits = leases::LoggedLimits{golden::kLimits, 1h, true},
                               .durable = {3}},
                    .hears_sequencers = 4,
                    .tally = {.grants = 5, .releases = 6, .expiries = 7, .revocations = 8}},
      SequencerReport{.process = process,
                      .status = {.group = golden::kGroup},
                      .frontend = frontend,
                      .peers = peers},
      BackupReport{.chunk = "chunk"},
      ProxyReport{.process = process, .frontend = frontend, .peers = peers},
      MembersReport{.news = {{1}, {2}, golden::sample_members()}},
      ConfigReport{.config = golden::sample_config(), .committed = true, .settled = false}};
  using enum nopaxos::ConfigRefusal;
  for (const auto refusal : {kNotLeader, kUnderWay, kStale, kNoMajority, kUnsupported}) {
    reports.emplace_back(ConfigReport{.settled = true, .refusal = refusal});
  }
  return reports;
}

// What the release's `encode` made of each sample.
template <class Body>
std::vector<Bytes> recorded_each(const std::string& file, const std::vector<Body>& samples,
                                 const auto& encode) {
  const Bytes all = golden::recorded(file, [&] {
    std::vector<Bytes> each;
    each.reserve(samples.size());
    for (const Body& body : samples) each.push_back(encode(Numbered<Body>{{70}, body, kChallenge}));
    return wire::encode(each);
  });
  return wire::decode<std::vector<Bytes>>(all).value();
}

template <class Body>
void expect_read_as(const std::optional<Numbered<Body>>& read, const Body& sample) {
  ASSERT_TRUE(read) << "alternative " << sample.index();
  EXPECT_EQ(golden::hex(wire::protobuf::encode(*read)),
            golden::hex(wire::protobuf::encode(Numbered<Body>{{70}, sample, kChallenge})))
      << "alternative " << sample.index();
}

TEST(Golden, Orders) {
  const std::vector orders = sample_orders();
  const std::vector released = recorded_each(
      "orders.bin", orders, [](const auto& order) { return wire::protobuf::encode(order); });
  for (std::size_t i = 0; i < orders.size(); ++i) {
    expect_read_as(decode_order({.extension = released.at(i)}), orders[i]);
  }
}

TEST(Golden, Reports) {
  const std::vector reports = sample_reports();
  const std::vector released = recorded_each("reports.bin", reports, [](const auto& report) {
    // The releases' encoders also took the order that they answered.
    if constexpr (requires { encode_report(report); }) {
      return encode_report(report);
    } else {
      return encode_report(report, {.extension = "protobuf"});
    }
  });
  for (std::size_t i = 0; i < reports.size(); ++i) {
    expect_read_as(decode_report(released.at(i)), reports[i]);
  }
}

}  // namespace
}  // namespace tidelock::server
