// A real cluster whose servers have zones.
#include "admin/status/zones.h"
#include <future>

#include "admin/members/members.h"
#include "processes/proxies.h"

namespace tidelock::server {
namespace {

class Zones : public Proxies {
 protected:
  // One letter for each server.
  void lay_out(std::string_view replicas, std::string_view sequencers,
               std::string_view proxies = "") {
    configure(proxies.size());
    for (std::size_t i = 0; i < replicas.size(); ++i) config.replicas[i].zone = replicas[i];
    for (std::size_t i = 0; i < sequencers.size(); ++i) config.sequencers[i].zone = sequencers[i];
    for (std::size_t i = 0; i < proxies.size(); ++i) config.proxies[i].zone = proxies[i];
  }

  void list_spare(const char* zone) {
    const std::size_t index = config.spares.size();
    const config::Replica& model = config.replicas[index];
    config.spares.push_back({{model.address.with_port(7500 + index),
                              folder.path() / fmt::format("spare-{}", index),
                              model.marker_directory / "spare",
                              {},
                              zone},
                             1s});
    create_directory(config.spares.back().machine.data);
  }

  Process run_spare(int index) {
    Launch launch{.arguments = {"spare", std::to_string(index), "--config", file.string()}};
    launch.program = servers_program;
    launch.log = folder.path() / fmt::format("spare-{}.log", index);
    return Process::spawn(launch, tethers.emplace_back());
  }

  [[nodiscard]] bool comes_to_say(const std::string& command, const std::string& words) const {
    return eventually([&] { return testing::Value(tidelock(command), Exits(0, words)); });
  }

  [[nodiscard]] bool comes_to_have_ports(const std::set<int>& wanted) const {
    return eventually([&] {
      std::set<int> ports;
      for (const config::Replica& replica : with_present_members(config).replicas) {
        if (!replica.vacant()) ports.insert(replica.address.port());
      }
      return ports == wanted;
    });
  }
};

TEST_F(Zones, StatusSaysWhetherAnyOneCouldBeLost) {
  lay_out("aabbc", "ab");
  start();
  EXPECT_THAT(tidelock("wait-healthy"), Exits(0, "and any one of the 3 zones could be lost"));
  EXPECT_TRUE(comes_to_say("status", "any one of the 3 zones could be lost"));
  EXPECT_THAT(tidelock("add-replica 127.0.0.1:7500"), Exits(2, "needs a zone"));

  cluster->kill(replica_member(2));
  EXPECT_TRUE(
      comes_to_say("status", "! the loss of zone a would leave 2 of the 3 voters needed\n"));
  EXPECT_TRUE(comes_to_say("status --json", R"({"name":"c","voters":1,"could_be_lost":true})"));
  EXPECT_TRUE(comes_to_say("status --json", R"("survives_zone_loss":false)"));
}

TEST_F(Zones, OneThatHasEveryWorkingProxyCouldNotBeLost) {
  lay_out("aabbc", "ab", "aab");
  start();
  EXPECT_TRUE(comes_to_say("status", "any one of the 3 zones could be lost"));
  cluster->kill(proxy_member(2));
  EXPECT_TRUE(comes_to_say("status", "! the loss of zone a would leave no proxy\n"));

  config.proxies[2].zone = "a";
  EXPECT_EQ(zone_outlook(config).summary(), "the loss of zone a would leave no proxy");
}

TEST_F(Zones, InitWarnsOfALayoutThatCouldNotSurviveTheLossOfOne) {
  lay_out("aaabc", "bb");
  std::ofstream(file) << config::format(config, file);
  EXPECT_THAT(tidelock("init"),
              Exits(0,
                    "warning: the loss of zone a would leave 2 of the 3 voters needed; the loss "
                    "of zone b would leave no sequencer;"));
  for (const config::Replica& replica : config.replicas) remove_all(replica.marker_directory);

  lay_out("aabb", "ab");
  EXPECT_EQ(zone_outlook(config).survives(), false) << "replica 4 may be in either zone";
  config.replicas[4].zone = "c d";
  std::ofstream(file) << config::format(config, file);
  EXPECT_THAT(tidelock("init"), Exits(2, "replicas[4].zone"));
}

TEST_F(Zones, AClientUsesItsOwnZonesProxyWhileThatIsUp) {
  lay_out("aabbc", "ab", "abc");
  start();
  const auto calls_at = [&](std::size_t proxy) {
    return cluster
        ->await([&](const ClusterStatus& status) { return status.proxies[proxy].has_value(); })
        .proxies[proxy]
        ->frontend.stats.calls;
  };
  const auto comes_to_use = [&](std::size_t proxy) {
    return eventually([&] {
      const std::uint64_t before = calls_at(proxy);
      for (int i = 0; i < 10; ++i) EXPECT_TRUE(client->get("printer").wait());
      return calls_at(proxy) >= before + 10;
    });
  };
  for (const std::size_t proxy : {1, 0, 1, 2, 0, 2}) {
    client.emplace(ClientOptions{.key_file = config.client_key,
                                 .retry_for = 60s,
                                 .address = config.proxies[0].client_address.text(),
                                 .zone = config.proxies[proxy].zone});
    ASSERT_TRUE(comes_to_use(proxy));
  }
  cluster->kill(proxy_member(2));
  EXPECT_TRUE(works());
  cluster->start(proxy_member(2));
  EXPECT_TRUE(comes_to_use(2));
}

TEST_F(Zones, SparesReplaceDeadReplicasAndKeepTheBalance) {
  lay_out("aabbc", "ab");
  config.protocol.failure_timeout = 200ms;  // So that a busy machine hides no live replica.
  for (const char* zone : {"a", "b", "b"}) list_spare(zone);
  start();
  const Lease lease = client->acquire("printer", {.ttl = 10min}).wait().value();
  const Process in_a = run_spare(0);
  const Process first = run_spare(1);
  const Process second = run_spare(2);
  for (const std::uint8_t index : {2, 3}) cluster->kill(replica_member(index));
  std::future<Ran> waiting =
      std::async(std::launch::async, [&] { return tidelock("wait-healthy"); });

  // A spare that is killed half way goes on where it was.
  ASSERT_TRUE(comes_to_say("members", ":7501 in b"));
  first.kill();
  const Process restarted = run_spare(1);
  ASSERT_TRUE(comes_to_have_ports({7400, 7401, 7404, 7501, 7502}));
  EXPECT_THAT(waiting.get(), Exits(0, "any one of the 3 zones could be lost"));

  in_a.kill();
  for (const std::uint8_t index : {0, 1}) cluster->kill(replica_member(index));
  EXPECT_EQ(client->get("printer").wait()->holder_count, 1);
}

TEST_F(Zones, ASpareThatHasJoinedRunsItsReplicaThoughNoServerCanTellItTheMembers) {
  lay_out("aabbc", "ab");
  config.protocol.failure_timeout = 200ms;  // So that a busy machine hides no live replica.
  list_spare("b");
  start();
  const Process spare = run_spare(0);
  cluster->kill(replica_member(2));
  ASSERT_TRUE(comes_to_have_ports({7400, 7401, 7403, 7404, 7500}));
  config::Config present;
  ASSERT_TRUE(eventually([&] {
    present = with_present_members(config);
    return exists(replica_member(5), present);
  }));

  spare.kill();
  for (const Member member : members_of(config)) {
    if (member.role != Member::Role::kSequencer) cluster->kill(member);
  }
  for (const std::uint8_t index : {0, 1}) cluster->kill(sequencer_member(index));
  const Process restarted = run_spare(0);
  Operator admin(present);
  EXPECT_TRUE(eventually([&] { return admin.survey(1s).replicas[5].has_value(); }));
  EXPECT_TRUE(eventually([&] { return exists(replica_member(5), with_present_members(config)); }))
      << "no server in that file runs, so a command must ask the spare";
}

}  // namespace
}  // namespace tidelock::server
