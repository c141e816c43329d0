#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>
#include <set>

#include "net/udp_socket.h"
#include "processes/running.h"
#include "processes/version_1.h"
#include "seal/key_watch.h"
#include "seal/packet.h"

namespace tidelock::server {
namespace {

using Servers = Running;

TEST_F(Servers, ServeThroughBadWeatherAndTheDeathOfTwoReplicas) {
  const std::uint8_t leader = *start().leader();
  cluster->set_weather(
      {.loss_percent = 5, .loss_run = 2, .duplicate_percent = 5, .reorder_percent = 5});
  const Member doomed[] = {replica_member(leader), replica_member((leader + 1) % 5)};

  for (const Member member : doomed) {
    cluster->kill(member);
    for (int i = 0; i < 20; ++i) ASSERT_TRUE(works());
  }
  cluster->wipe(leader);
  for (const Member member : doomed) cluster->start(member);
  await_health();
}

TEST_F(Servers, ServeOverMulticast) {
  // Tests that run side by side must not hear each other's group.
  config.multicast =
      net::Address::resolve("239" + config.replicas[0].address.with_port(7411).text().substr(3));
  start();
  EXPECT_TRUE(works());
}

TEST_F(Servers, ReplaceAnIsolatedLeaderAndTakeItBack) {
  const std::uint8_t leader = *start().leader();
  cluster->isolate(replica_member(leader));
  EXPECT_TRUE(works());
  EXPECT_TRUE(cluster->status(10s).replicas[leader]) << "a survey passes through faults";
  EXPECT_NE(cluster->status(10s).leader(), leader);

  cluster->isolate(replica_member(leader), false);
  await_health();
}

TEST_F(Servers, DropAndCountJunkAtEveryPort) {
  start();
  const Bytes forged = Bytes(seal::bytes_of(seal::PeerHeader{{.kind = seal::Kind::kPeer}})) +
                       Bytes(seal::kTagSize, 'x');
  const std::vector<Bytes> junk{"", "junk", forged, forged.substr(0, 20),
                                forged + Bytes(5000, 'x')};
  const net::UdpSocket vandal(net::Address::resolve("127.0.0.1:0"));
  for (const Bytes& datagram : junk) {
    for (const Member member : members_of(config))
      vandal.send(address_of(member, config).resolve(), datagram);
    for (const auto& sequencer : config.sequencers)
      vandal.send(sequencer.client_address.resolve(), datagram);
  }

  cluster->await([&](const ClusterStatus& status) {
    return status.healthy() && std::ranges::all_of(members_of(config), [&](Member member) {
             const std::size_t ports = member.role == Member::Role::kSequencer ? 2 : 1;
             return status.process(member)->drops.total() == ports * junk.size();
           });
  });
  EXPECT_TRUE(works());
}

// State of version 1 is right only under the limits that it was written with.
TEST_F(Servers, AReplicaWithOtherLimitsCanTakeNoPartInALift) {
  init_at_version_1(file, config);
  Tether peer;
  Process::spawn({TIDELOCK_PROGRAM, {"replica", "0", "--config", file}, "/dev/null"}, peer);
  config::Config other = config;
  other.limits.max_ttl = 1min;
  const config::Path other_file = folder.path() / "other.toml";
  std::ofstream(other_file) << format(other, other_file);

  EXPECT_THAT(tidelock("replica 4 --config " + other_file.string()), Exits(2, "[limits]"));

  std::filesystem::remove_all(config.replicas[4].data);
  std::filesystem::create_directory(config.replicas[4].data);
  Tether tether;
  Process::spawn({TIDELOCK_PROGRAM, {"replica", "4", "--config", other_file}, "/dev/null"}, tether);
  const ClusterStatus status = Operator(config).await(
      [](const ClusterStatus& latest) {
        return latest.replicas[4] && latest.replicas[4]->process.drops.other_config > 0;
      },
      60s);
  ASSERT_TRUE(status.replicas[4] && status.replicas[4]->process.drops.other_config > 0);
  EXPECT_EQ(status.replicas[4]->status.end, nopaxos::Slot{});
  EXPECT_THAT(tidelock("status").output, HasSubstr("replica 4 runs with another configuration"));
  for (const int index : {0, 4})
    std::filesystem::remove_all(config.replicas[index].marker_directory);
}

TEST_F(Servers, AReplicaWhoseDiskFailsExitsAndSaysWhy) {
  start();
  // Without its directory it cannot make its next file. It may make one while we remove the rest.
  ASSERT_TRUE(eventually([&] {
    std::error_code error;
    std::filesystem::remove_all(config.replicas[2].data, error);
    return !error;
  }));

  while (cluster->pid(replica_member(2)) != 0) ASSERT_TRUE(works());

  EXPECT_THAT(cluster->last_words(replica_member(2)), HasSubstr(config.replicas[2].data));
  EXPECT_TRUE(works());
}

TEST_F(Servers, AReplicaWhoseDiskIsFullExitsAndReturnsOnceThereIsRoom) {
  start();
  const Member replica = replica_member(2);
  cluster->pause(replica);
  std::vector<config::Path> next_files;
  for (int number = 0; number < 1000; ++number) {
    const config::Path name = config.replicas[2].data / fmt::format("journal-{:03}", number);
    if (!exists(name)) std::filesystem::create_symlink("/dev/full", next_files.emplace_back(name));
  }
  cluster->resume(replica);
  while (cluster->pid(replica) != 0) ASSERT_TRUE(works());
  EXPECT_THAT(cluster->last_words(replica), HasSubstr("No space left on device"));
  EXPECT_THAT(cluster->last_words(replica), HasSubstr("make room"));

  for (const config::Path& name : next_files) std::filesystem::remove(name);
  cluster->start(replica);
  EXPECT_EQ(await_health().replicas[2]->status.events[nopaxos::Event::kVerified], 0U)
      << "its disk had forgotten nothing";
}

TEST_F(Servers, AKeyFileThatHangsStopsNoServer) {
  start();
  const config::Path fifo = folder.path() / "fifo";
  const config::Path saved = folder.path() / "saved.key";
  std::filesystem::copy(config.cluster_key, saved);
  ASSERT_EQ(::mkfifo(fifo.c_str(), 0600), 0);
  std::filesystem::rename(fifo, config.cluster_key);
  {
    // This waits for a reader. Every reader then hangs until the FIFO is closed.
    const net::Descriptor writer(::open(config.cluster_key.c_str(), O_WRONLY | O_CLOEXEC),
                                 "open a FIFO");
    for (const Instant end = net::now() + 4 * seal::KeyringWatch::kInterval; net::now() < end;) {
      ASSERT_TRUE(works());
    }
    await_health();
    std::filesystem::rename(saved, config.cluster_key);
  }
  EXPECT_THAT(tidelock("rotate-cluster-key"), Exits(0, "use the new cluster key"));
}

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread runs yet.
TEST_F(Servers, ADateThatLeapsAboutNeitherEndsNorProlongsALease) {
  ::setenv("LD_PRELOAD", LEAPING_DATE, 1);
  ::setenv("ASAN_OPTIONS", "verify_asan_link_order=0", 1);
  const absl::Cleanup restore = [] { ::unsetenv("LD_PRELOAD"); };
  start();
  ASSERT_THAT(tidelock("acquire long --ttl 10m --timeout 60s"), Exits(0, "token="));
  ASSERT_THAT(tidelock("acquire short --ttl 2s --timeout 60s"), Exits(0, "token="));

  EXPECT_TRUE(eventually([&] { return client->get("short").wait()->holder_count == 0; }));
  EXPECT_EQ(client->get("long").wait()->holder_count, 1);
  std::ifstream log(cluster->log_file(replica_member(0)));
  std::set<std::string> days;
  for (std::string line; std::getline(log, line);) days.insert(line.substr(0, line.find('T')));
  EXPECT_GT(days.size(), 1U) << "the servers did see it leap";
}
// NOLINTEND(concurrency-mt-unsafe)

TEST_F(Servers, APortInUseIsAnError) {
  start();
  EXPECT_THAT(tidelock("replica 0"), Exits(2, "already in use"));
  EXPECT_THAT(tidelock("sequencer 1"), Exits(2, "already in use"));
  EXPECT_THAT(tidelock("controller 0"), Exits(2, "already in use"));
  EXPECT_THAT(tidelock("up"), Exits(2, "already in use"));
  EXPECT_TRUE(works());
}

}  // namespace
}  // namespace tidelock::server
