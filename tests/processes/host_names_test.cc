// Host names in the configuration. Only child processes see the fake DNS, so every client and
// operator in these tests is the command line.
#include <fstream>

#include "processes/running.h"

namespace tidelock::server {
namespace {

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread reads the environment.
class HostNames : public Running {
 protected:
  // The LocalCluster goes on using the IP addresses, while the file gets names for some of them.
  void SetUp() override {
    ::setenv("FAKE_DNS", records.c_str(), 1);
    ::setenv("LD_PRELOAD", FAKE_DNS, 1);
    ::setenv("ASAN_OPTIONS", "verify_asan_link_order=0", 1);
    start();
    named = config;
  }
  void TearDown() override { ::unsetenv("LD_PRELOAD"); }

  void give_name(net::HostPort& address, const std::string& name) const {
    address = net::HostPort::parse(fmt::format("{}:{}", name, address.port()));
    std::ofstream(file) << config::format(named, file);
  }
  void set_records(const std::string& name, const std::string& ips) const {
    std::ofstream(folder.path() / "draft") << ips;
    std::filesystem::rename(folder.path() / "draft", records / name);
  }
  // For the processes that the test starts from now on.
  void use_another_name_server() {
    records /= "other-records";
    std::filesystem::create_directory(records);
    ::setenv("FAKE_DNS", records.c_str(), 1);
  }

  void restart(Member member) {
    const pid_t old = cluster->pid(member);
    cluster->kill(member);
    if (!is_run_by_controller(member, config)) cluster->start(member);
    const auto is_back = [&](const ClusterStatus& status) {
      return status.process(member) && std::cmp_not_equal(status.process(member)->pid, old);
    };
    ASSERT_TRUE(is_back(cluster->await(is_back, 60s))) << cluster->last_words(member);
  }

  const std::string ip = config.replicas[0].address.host();
  config::Config named;
  config::Path records = folder.path();
};
// NOLINTEND(concurrency-mt-unsafe)

TEST_F(HostNames, ADeadReplicaWhoseNameIsGoneStopsNoCommandAndNoRestart) {
  cluster->kill(replica_member(4));
  give_name(named.replicas[4].address, "gone.test");
  for (const Member member : {sequencer_member(0), sequencer_member(1), replica_member(0)}) {
    restart(member);
  }
  EXPECT_THAT(tidelock("acquire printer --ttl 1m --timeout 60s"), Exits(0, "token="));
  EXPECT_THAT(tidelock("status").output, HasSubstr("cannot resolve the host \"gone.test\""));
}

TEST_F(HostNames, ANameServerThatHangsStopsNoCommandAndNoRestart) {
  cluster->kill(replica_member(4));
  give_name(named.replicas[4].address, "hung.test");
  restart(sequencer_member(0));
  restart(sequencer_member(1));
  EXPECT_THAT(tidelock("acquire printer --ttl 1m --timeout 60s"), Exits(0, "token="));
  EXPECT_THAT(tidelock("status").output, HasSubstr("no name server has answered"));
}

TEST_F(HostNames, RunningReplicasFollowTheSequencersNameToANewAddress) {
  // A controller may replace its sequencer at any time, and the new one listens where its name
  // points. So only the replicas, which start again, get the name server with the old address.
  set_records("sequencers.test", ip);
  use_another_name_server();
  set_records("sequencers.test", "127.0.0.2");  // Where nothing listens.
  for (config::Sequencer& each : named.sequencers) give_name(each.peer_address, "sequencers.test");
  for (std::uint8_t index = 0; index < 5; ++index) restart(replica_member(index));
  ASSERT_THAT(tidelock("get printer --timeout 300ms").output, HasSubstr("no answer in time"));

  set_records("sequencers.test", ip);
  EXPECT_THAT(tidelock("acquire printer --ttl 1m --timeout 60s"), Exits(0, "token="));
}

TEST_F(HostNames, AClientTriesEveryAddressOfANameAndNeedsNoOtherName) {
  set_records("many.test", fmt::format("127.0.0.2 ::1 127.0.0.3 127.0.0.4 127.0.0.5 {}", ip));
  give_name(named.sequencers[*await_health().active_sequencer()].client_address, "many.test");
  give_name(named.sequencers[1 - *await_health().active_sequencer()].client_address, "hung.test");
  give_name(named.replicas[0].address, "gone.test");
  EXPECT_THAT(tidelock("acquire printer --ttl 1m --timeout 60s"), Exits(0, "token="));
}

TEST_F(HostNames, AClientSaysWhichNameIsMissingAndGoesOnWhenItAppears) {
  for (config::Sequencer& each : named.sequencers) give_name(each.client_address, "late.test");
  EXPECT_TRUE(eventually([&] {
    const std::string said = tidelock("get printer --timeout 300ms").output;
    return said.find("cannot resolve the host \"late.test\"") != std::string::npos;
  }));

  const std::jthread later([&] {
    std::this_thread::sleep_for(500ms);
    set_records("late.test", ip);
  });
  EXPECT_THAT(tidelock("acquire printer --ttl 1m --timeout 60s"), Exits(0, "token="));
}

}  // namespace
}  // namespace tidelock::server
