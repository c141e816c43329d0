// The bytes of the requests, extensions, orders and reports that release 0.4.0 adds.
#include "golden/golden.h"
#include "golden/version_2/samples.h"
#include "golden/version_3/read_back.h"
#include "leases/operations/requests.h"
#include "server/reports.h"

namespace tidelock::server {
namespace {

TEST(Golden, WhatVersion3AddsToMessages) {
  golden::Listing out("additions.txt");
  out.add<leases::Request>("ListOlderActions", leases::ListOlderActions{.after = 1});
  out.add("kNoNewVictim", leases::kNoNewVictim);
  out.add("kNoSalt", leases::kNoSalt);
  out.bytes("replacement_mark", nopaxos::replacement_mark(3));
  const auto add_padded = [&](std::string_view name, const auto& first, const auto& second) {
    Bytes bytes = wire::encode(first) + wire::encode(second);
    bytes.resize(64);
    out.bytes(name, bytes);
  };
  const nopaxos::HeartbeatExtension first{.threads = 3};
  add_padded("LosesLargeCalls", first, nopaxos::SecondExtension{.loses_large_calls = true});
  add_padded("Leaving", first, nopaxos::SecondExtension{.leaving = true});
  add_padded("New", first, nopaxos::SecondExtension{.is_new = true, .young_for = 4ms});
  add_padded("Recovers", nopaxos::ReplyExtension{.window_factor = 4},
             nopaxos::SecondReplyExtension{.recovers = true});
}

TEST(Golden, WhatRelease4AddsToOrdersAndReports) {
  using golden::expect_read_back;
  expect_read_back("inquiry-of-spare.bin",
                   Inquire{.spare = SpareVisit{1, golden::sample_keyring().fingerprint()}});
  expect_read_back("order-to-locate-proxy.bin", ReadMembers{.locate_proxy = 2});
  expect_read_back("report-of-proxys-address.bin", MembersReport{.proxy_address = "proxy:3"});
  expect_read_back("report-of-spares.bin",
                   ReplicaReport{.peers = {.frontends_steady = true},
                                 .spares = SparesHeard{.with_its_keys = 4, .with_other_keys = 5}});
}

}  // namespace
}  // namespace tidelock::server
