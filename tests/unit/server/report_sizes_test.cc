// A server would stop if it had to send a message that does not fit a datagram.
#include <gtest/gtest.h>

#include <boost/pfr/core.hpp>
#include <limits>

#include "nopaxos/snapshots/snapshot_donor.h"
#include "server/operator_codec.h"
#include "wire/codec.h"
#include "wire/limits.h"
#include "wire/protobuf.h"

namespace tidelock::server {
namespace {

// What a process counts in 17 years, at a million a second.
constexpr std::uint64_t kLargeCount = (std::uint64_t{1} << 49) - 1;

// Gives each number in `value` its longest encoding. Lists keep their lengths.
template <class T>
void inflate(T& value) {
  if constexpr (std::unsigned_integral<T>) {
    value = static_cast<T>(std::min<std::uint64_t>(std::numeric_limits<T>::max(), kLargeCount));
  } else if constexpr (requires { value.time_since_epoch(); } ||
                       wire::detail::kIs<T, std::chrono::duration>) {
    value = T::max();
  } else if constexpr (std::same_as<T, BuildInfo>) {
    value = {"10.10.10", "0123abcd", 127, 127, 127};
  } else if constexpr (requires { value.begin(); }) {
    for (auto& element : value) inflate(element);
  } else if constexpr (wire::detail::kIs<T, std::optional>) {
    inflate(value.emplace());
  } else if constexpr (std::is_class_v<T>) {
    boost::pfr::for_each_field(value, [](auto& field) { inflate(field); });
  }
}

FrontendReport busy_frontend() {
  FrontendReport report;
  report.stats.busiest_principals.resize(frontend::kBusiest);
  report.stats.busiest_hosts.resize(frontend::kBusiest);
  inflate(report);
  report.client_address.ip = Bytes(16, '\xff');
  report.stats.old_clients = 0;  // Only release 0.4.0 counts any.
  report.stats.latencies.total_us = std::numeric_limits<std::uint64_t>::max();
  for (frontend::Usage& usage : report.stats.busiest_principals) usage.host = {};
  return report;
}

std::size_t size_of(const Report& report) {
  Numbered<Report> numbered{{kLargeCount}, report};
  numbered.challenge = {std::numeric_limits<std::uint64_t>::max(), Instant::max()};
  const Bytes encoded = encode_report(numbered);
  EXPECT_TRUE(decode_report(encoded));
  return encoded.size();
}

TEST(ReportSizes, TheLargestOfASequencerFits) {
  SequencerReport report;
  report.controllers.resize(config::kMaxControllers);
  report.crashes.resize(nopaxos::kMaxReplicas);
  inflate(report);
  report.frontend = busy_frontend();
  report.proxies = std::numeric_limits<std::uint64_t>::max();
  EXPECT_LE(size_of(report), wire::kMaxMessage);
}

TEST(ReportSizes, TheLargestOfAReplicaFits) {
  ReplicaReport report;
  report.status.waiting_for.resize(nopaxos::kMaxReplicas);
  inflate(report);
  EXPECT_LE(size_of(report), wire::kMaxMessage);
}

TEST(ReportSizes, TheLargestOfAProxyFits) {
  ProxyReport report;
  inflate(report);
  report.frontend = busy_frontend();
  EXPECT_LE(size_of(report), wire::kMaxMessage);
}

TEST(ReportSizes, TheLargestConfigurationFits) {
  ConfigReport report{.committed = true, .settled = true, .refusal = nopaxos::ConfigRefusal::kLast};
  while (wire::encode(report.config).size() < nopaxos::kMaxConfigBytes) report.config.limits += 'l';
  EXPECT_LE(size_of(report), wire::kMaxMessage);
}

TEST(ReportSizes, AChunkOfABackupFits) {
  EXPECT_LE(size_of(BackupReport{.chunk = Bytes(nopaxos::kChunkBytes, 'c')}), wire::kMaxMessage);
}

TEST(ReportSizes, FullForwardsAndAnswersFitADetour) {
  using namespace nopaxos;
  constexpr std::uint64_t kMost = ~std::uint64_t{0};
  const auto size_with = [](const decltype(Detoured::body)& body) {
    const Detoured detoured{3, proxy_node(63), body};
    return wire::encode(Message(detoured)).size();
  };
  const Bytes half(kMaxPackedRequests / 2, 'r');
  EXPECT_LE(size_with(Upstream{31, Forward{{kMost}, {kMost}, {half, half}, true}}),
            wire::kMaxMessage);
  EXPECT_LE(size_with(Upstream{31, padded(FrontendHeartbeat{})}), wire::kMaxMessage);
  EXPECT_LE(size_with(Downstream{31, {kMost}, padded(HeartbeatReply{})}), wire::kMaxMessage);

  const View view{{kLargeCount}, 6, {kMost}};
  const Vote vote{6, view, {{kLargeCount}, {kMost}}};
  const Bytes outputs(wire::kMaxMessage - kAnswersHeader, 'o');
  const Answers answers{
      {{kMost}, {kMost}}, {view, {kLargeCount}, {vote, vote, vote, vote}}, outputs};
  EXPECT_LE(size_with(Downstream{31, {kMost}, answers}), wire::kMaxMessage);
  const WithGroup<Answers> after_a_change{answers, {.version = {kMost}}};
  EXPECT_LE(size_with(Downstream{31, {kMost}, after_a_change}), wire::kMaxMessage);
}

TEST(ReportSizes, AnAcceptedLossWithTheLongestMemberListFits) {
  Numbered<Order> order{.body = AcceptLoss{}};
  auto& loss = std::get<AcceptLoss>(order.body);
  inflate(loss);
  inflate(order.challenge);
  for (std::size_t i = 0; wire::encode(loss.members).size() < nopaxos::kMaxMemberListBytes; ++i) {
    loss.members.replicas[i % nopaxos::kMaxReplicas].address += 'a';
  }
  seal::PeerChannel channel(seal::Keyring::generate(), std::nullopt);
  Bytes datagram;
  EXPECT_LE(seal_order(channel, nopaxos::replica_node(0), order, datagram).back().size(),
            wire::kMaxDatagram);
}

TEST(ReportSizes, APieceOfATailOrOfTheHoldsFits) {
  TailReport piece{.piece = Bytes(kMaxTailPiece, 'p')};
  GiveHolds give{.piece = piece.piece};
  Challenge challenge;
  inflate(piece);
  inflate(give);
  inflate(challenge);
  seal::PeerChannel channel(seal::Keyring::generate(), std::nullopt);
  Bytes datagram;
  const Numbered<Order> order{{kLargeCount}, give, challenge};
  EXPECT_LE(seal_order(channel, nopaxos::replica_node(0), order, datagram).back().size(),
            wire::kMaxDatagram);
  EXPECT_LT(wire::protobuf::encode(Numbered<Report>{{kLargeCount}, piece, challenge}).size() + 2,
            wire::kMaxMessage);
}

TEST(ReportSizes, TheListOfAllProxiesFitsWithIpv6) {
  const nopaxos::Endpoint endpoint{Bytes(16, '\xff'), 65535};
  const nopaxos::InService list{{1U << 28}, std::vector(nopaxos::kMaxProxies, endpoint)};
  const nopaxos::Message message = nopaxos::Downstream{255, {kLargeCount}, list};
  EXPECT_LE(wire::encode(message).size(), wire::kMaxMessage);
}

}  // namespace
}  // namespace tidelock::server
