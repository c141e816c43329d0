#include "config/config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "base/error.h"

namespace tidelock::config {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr const char* kFile = "/etc/tidelock/tidelock.toml";
const std::string kSmall = R"(
cluster_id = "test"
cluster_key = "cluster.key"
client_key = "/keys/client.key"
replicas = [{address = "localhost:1", data = "a"}, {address = "127.0.0.1:2", data = "b"},
            {address = "127.0.0.1:3", data = "c"}]
sequencers = [{client_address = "127.0.0.1:4", peer_address = "127.0.0.1:5"}]
)";

std::string error_in(const std::string& text) {
  try {
    return format(parse(text, kFile), kFile) + " was accepted";
  } catch (const Error& error) {
    return error.what();
  }
}
std::string error_if(const char* part, const char* becomes) {
  return error_in(absl::StrReplaceAll(kSmall, {{part, becomes}}));
}

TEST(Config, ReadsASmallCluster) {
  const Config config = parse(kSmall + "[limits]\nmax_ttl = '90s'", kFile);
  EXPECT_EQ(config.protocol.group.replicas, 3);
  EXPECT_EQ(config.replicas[0].address.text(), "localhost:1");
  EXPECT_EQ(config.replicas[2].data, "/etc/tidelock/c");
  EXPECT_EQ(config.client_key, "/keys/client.key");
  EXPECT_EQ(config.limits.max_ttl, 90s);
}

TEST(Config, OnlyANewClusterGetsLargerLimitsAndOnlyWhereTheFileNamesNone) {
  const Config config = parse(kSmall + "[limits]\nmax_waiters = 200000\nmax_ttl = '90s'", kFile);
  EXPECT_EQ(config.limits, leases::Limits{.max_ttl = 90s});
  leases::Limits expected = leases::kNewClusterLimits;
  expected.max_waiters = 200'000;
  expected.max_ttl = 90s;
  EXPECT_EQ(config.first_limits, expected);
}

TEST(Config, KeepsALimitThatIsSetToItsOldDefault) {
  const Config config = parse(kSmall + "[limits]\nmax_waiters = 200000", kFile);
  EXPECT_EQ(parse(format(config, kFile), kFile).first_limits, config.first_limits);
}

TEST(Config, ANameIsNotResolvedAndIsWrittenBackAsItWas) {
  EXPECT_THAT(error_if("127.0.0.1:2", "gone.invalid:2"),
              AllOf(HasSubstr("was accepted"), HasSubstr("\"gone.invalid:2\"")));
}

TEST(Config, WhatIsWrittenReadsBackTheSame) {
  Config config = on_one_machine("/etc/tidelock", net::Address::resolve("127.0.0.9:100"));
  config.cluster_id = "a \"quoted\"\nname";
  config.multicast = net::Address::resolve("239.1.1.1:99");
  config.replicas[1].marker_directory = "/run/tidelock";
  config.limits.max_clients = 7;
  config.protocol.linger = 1500ns;
  config.protocol.max_clock_disagreement = 0.25;
  config.protocol.halt_at_slot = 81;
  config.layout.segment_bytes = 1 << 16;
  config.protocol.snapshot_after_bytes = 1 << 20;
  config.restored_from = "0123";
  config.limits.counts_from = 1'000'000'000'000'000;
  config.limits.grants_from = 25h;

  const std::string text = format(config, kFile);
  const Config read = parse(text, kFile);

  EXPECT_EQ(format(read, kFile), text);
  EXPECT_EQ(read.cluster_id, config.cluster_id);
  EXPECT_EQ(read.limits, config.limits);
  EXPECT_EQ(read.protocol.linger, 1500ns);
  EXPECT_EQ(read.replicas[1].marker_directory, "/run/tidelock");
  EXPECT_THAT(text, AllOf(HasSubstr("data = \"replica-0\""), Not(HasSubstr("heartbeat"))));
}

TEST(Config, AnUnknownKeyIsNamedWithThoseThatAreAllowed) {
  EXPECT_THAT(error_in(kSmall + "[tuning]\nlingre = '1ms'"),
              AllOf(HasSubstr(kFile), HasSubstr("tuning.lingre is not"), HasSubstr("linger")));
  EXPECT_THAT(error_if(R"(data = "b")", R"(data = "b", port = 1)"), HasSubstr("replicas[1].port"));
  EXPECT_THAT(error_in(kSmall + "colour = 1"), HasSubstr("colour is not a known key"));
}

TEST(Config, ABadValueIsNamedWithWhatIsAllowed) {
  const std::pair<const char*, const char*> cases[] = {
      {"[tuning]\nlinger = 80", R"(tuning.linger must be a duration from "0" to "10ms")"},
      {"[tuning]\nfrontend_threads = -1",
       "tuning.frontend_threads must be a whole number from 0 to 32"},
      {"[tuning]\nmax_clock_disagreement = nan", "must be a number from"},
      {"[tuning]\nheartbeat_interval = '1s'", "at least three times heartbeat_interval"},
      {"[tuning]\nsegment_bytes = 100000", "a multiple of 4096"},
      {"[tuning]\nsnapshot_after_bytes = 1000000000", "would often fill its max_segments (160)"},
      {"[tuning]\nmax_segments = 8", "must be at most 16777216, or the journal"},
      {"[predecessor]\nbackup = '0123'", "predecessor.tokens_above is missing"},
      {"[predecessor]\ntokens_above = 5\nbackup = '0123'", "predecessor.grants_after is missing"},
      {"[limits]\nmax_ttl = '100.5ms'", "whole number of milliseconds"},
      {"limits = 3", "limits must be a table"},
      {"multicast = '10.0.0.1:9'", "an IPv4 group"},
      {"multicast = 'group.invalid:9'", "an IPv4 group"},
      {"controllers = [{address = '127.0.0.1:6', sequencers = [1]}]", "numbers from 0 to 0"},
      {"controllers = [{address = '127.0.0.1:6', sequencers = [0, 0]}]", "not listed already"},
      {"oops", "line 8"},
  };
  for (const auto& [more, error] : cases) EXPECT_THAT(error_in(kSmall + more), HasSubstr(error));
}

TEST(Config, TheServersMustMakeAGroup) {
  EXPECT_THAT(error_if("cluster_id", "#"), HasSubstr("cluster_id is missing"));
  EXPECT_THAT(error_if(R"("c"})", R"("c"}, {address = "127.0.0.1:9", data = "d"})"),
              HasSubstr("replicas must be 3, 5 or 7"));
  EXPECT_THAT(error_if("127.0.0.1:5", "127.0.0.1:2"), HasSubstr("not used elsewhere"));
  EXPECT_THAT(error_if("127.0.0.1:2", "0.0.0.0:2"), HasSubstr("that others can send to"));
  EXPECT_THAT(error_if("127.0.0.1:2", "[::1]:2"), HasSubstr("same family"));
  EXPECT_THAT(error_if("127.0.0.1:5", "localhost:1"), HasSubstr("not used elsewhere"));
  EXPECT_THAT(error_if("127.0.0.1:2", "10.0.0.256:2"), HasSubstr("is not an address"));
  EXPECT_THAT(error_if("127.0.0.1:2", "no-port"), HasSubstr("replicas[1].address: \"no-port\""));
}

}  // namespace
}  // namespace tidelock::config
