// Clusters that are made again, by `init` or `restore`, while someone believes in an old lease.
#include <fstream>

#include "admin/recovery/backup.h"
#include "admin/recovery/restore.h"
#include "base/error.h"
#include "net/clock.h"
#include "processes/losing.h"
#include "processes/made_disks.h"
#include "seal/key_file.h"
#include "server/date.h"
#include "server/disk_options.h"
#include "support/known_issue.h"

namespace tidelock::server {
namespace {

namespace fs = std::filesystem;

class Remaking : public Losing {
 protected:
  Remaking() { config.limits.max_ttl = 10min; }

  void write_config() { std::ofstream(file) << format(config, file); }
  Lease grant_to_ada() { return grant_to_ada(config.limits.max_ttl, file); }
  Lease grant_to_ada(Millis ttl, const config::Path& config_file) {
    ada_client.emplace(ClientOptions{.config_file = config_file, .retry_for = 60s});
    return std::move(ada_client->acquire("printer", {.ttl = ttl, .wait = 60s, .auto_renew = false})
                         .wait()
                         .value());
  }
  void power_off() {
    client.reset();
    cluster.reset();
  }
  void delete_disks() {
    for (const config::Replica& replica : config.replicas) fs::remove_all(replica.data);
  }
  void delete_keys() {
    for (const config::Path& key : {config.cluster_key, config.client_key}) fs::remove(key);
  }
  // Unlike start(), this does not wait for the first grant.
  void power_on() {
    cluster.emplace(file, config, LocalCluster::Options{servers_program});
    cluster->await(&ClusterStatus::serving, 60s);
    write_client_key(file);
    client.emplace(ClientOptions{.config_file = file, .retry_for = 60s});
  }
  void shorten_wait(const std::string& longest_ttl) const {
    EXPECT_TRUE(eventually(
        [&] { return tidelock("shorten-wait --longest-ttl " + longest_ttl).exit == 0; }));
  }
  // Ada's lease is of an hour, and all that the new cluster can read says 1 s. To wait that out,
  // and a paused sequencer's session too, would take 10.1 s.
  void expect_no_rival_of(const Lease& ada) {
    for (const Instant end = net::now() + 13s; net::now() < end;
         std::this_thread::sleep_for(100ms)) {
      const auto bob = client->acquire("printer", {.ttl = 1s}).wait();
      ASSERT_FALSE(bob) << "there are two holders";
      ASSERT_THAT(bob.failure().message, HasSubstr("grants nothing"));
    }
    EXPECT_TRUE(ada.safe());
  }
  // The command runs on a machine that has only copies of the configuration and the cluster key.
  Lease raise_elsewhere_and_grant_to_ada() {
    const config::Path desk = folder.path() / "desk";
    fs::create_directory(desk);
    for (const config::Path& needed : {file, config.cluster_key}) fs::copy(needed, desk);
    EXPECT_THAT(tidelock("set-limit max_ttl 1h --config " + (desk / file.filename()).string()),
                Exits(0, "is now 1h"));
    return grant_to_ada(1h, file);
  }
  bool grants() { return static_cast<bool>(client->acquire("printer", {.ttl = 1s}).wait()); }

  std::optional<Client> ada_client;
};

class Init : public Remaking {
 protected:
  // Images of the disks are taken before their first start, and put back after Ada's grant.
  Lease grant_and_put_back_images() {
    write_config();
    EXPECT_THAT(tidelock("init --first"), Exits(0, "created"));
    for (const config::Replica& it : config.replicas) fs::copy(it.data, it.data.string() + ".new");
    start();
    Lease ada = grant_to_ada();
    power_off();
    delete_disks();
    for (const config::Replica& it : config.replicas)
      fs::rename(it.data.string() + ".new", it.data);
    return ada;
  }

  // The machine's own memory misses this run.
  Lease grant_in_containers(bool on_copies) {
    write_config();
    EXPECT_THAT(tidelock("init --first"), Exits(0, "created"));
    const std::vector<config::Replica> on_the_host = config.replicas;
    for (config::Replica& it : config.replicas) {
      fs::copy(it.data, it.data.string() + ".new");
      if (on_copies) it.data += ".new";
      it.marker_directory /= "container";
    }
    write_config();
    power_on();
    if (!on_copies) age_keys();  // The images must then wait though the window is still open.
    shorten_wait("100ms");
    Lease ada = grant_to_ada();
    power_off();
    config.replicas = on_the_host;
    write_config();
    return ada;
  }
};

// As on five machines, where only the first makes its disk together with the keys.
TEST_F(Init, OneFounderLetsANewClusterGrantAtOnce) {
  write_config();
  ASSERT_THAT(tidelock("init --first"), Exits(0, "cluster.key"));
  forget_made_disks(config);
  for (const int replica : {1, 2, 3, 4}) {
    fs::remove_all(config.replicas[replica].data);
    ASSERT_THAT(tidelock(fmt::format("init --replica {}", replica)), Exits(0, "created"));
  }
  power_on();
  EXPECT_TRUE(grants());
}

TEST_F(Init, FirstIsRefusedWhereItWouldMakeNoFounder) {
  write_config();
  ASSERT_THAT(tidelock("init"), Exits(0, "will grant nothing"));
  delete_disks();
  EXPECT_THAT(tidelock("init --first"), Exits(2, "the run that makes the keys"));
  EXPECT_FALSE(fs::exists(config.replicas[0].data));

  delete_keys();
  for (std::size_t index = 0; index < config.replicas.size(); ++index) {
    config.replicas[index].address =
        net::Address::resolve(fmt::format("240.0.0.{}:7400", index + 1));
  }
  write_config();
  EXPECT_THAT(tidelock("init --first"), Exits(2, "this machine has no replica"));
  EXPECT_FALSE(fs::exists(config.cluster_key));
}

TEST_F(Init, AClusterThatIsMadeAgainWaitsOutOldHoldersAndIssuesHigherTokens) {
  config.limits.max_ttl = 5s;
  start();
  for (const bool new_keys : {false, true}) {
    const Lease ada = grant_to_ada();
    power_off();
    delete_disks();
    forget_made_disks(config);
    if (new_keys) delete_keys();
    ASSERT_THAT(tidelock("init"), Exits(0, "created"));
    power_on();
    if (!new_keys) age_keys();
    shorten_wait("5s");
    Lease bob = await_grant("printer", 5s);
    EXPECT_FALSE(ada.safe()) << new_keys;
    EXPECT_GT(bob.token(), ada.token()) << new_keys;
    std::ignore = bob.release().wait();
  }
}

// The power has failed, and a boot script runs before the volumes are mounted.
TEST_F(Init, MakesNoDiskTwiceSoTheRealOnesResumeWithTheirLeases) {
  start();
  const Lease ada = grant_to_ada();
  power_off();
  const auto unmounted = [](const config::Replica& it) { return it.data.string() + ".real"; };
  for (const config::Replica& it : config.replicas) fs::rename(it.data, unmounted(it));
  ASSERT_THAT(tidelock("init"), Exits(2, "has been made here before"));
  EXPECT_THAT(tidelock("init --replica 3"), Exits(2, "has been made here before"));
  EXPECT_THAT(tidelock("init --replica 3 --if-new " + file.string()),
              Exits(0, "nothing was changed"));
  for (const config::Replica& it : config.replicas) {
    ASSERT_FALSE(fs::exists(it.data));
    fs::rename(unmounted(it), it.data);
  }
  power_on();
  EXPECT_EQ(client->get("printer").wait()->holder_count, 1);
}

TEST_F(Init, ASecondSetOfDisksOutlastsARaiseThatItKnowsNothingOf) {
  config.limits.max_ttl = 1s;
  start();
  const Lease ada = raise_elsewhere_and_grant_to_ada();
  power_off();
  delete_disks();
  forget_made_disks(config);
  ASSERT_THAT(tidelock("init"), Exits(0, "created"));
  power_on();
  expect_no_rival_of(ada);
}

TEST_F(Init, ASecondSetOfDisksOutlastsALeaseThatIsLongerThanItsMaxTtl) {
  config.limits.max_ttl = 1h;
  start();
  const Lease ada = grant_to_ada();
  power_off();
  delete_disks();
  forget_made_disks(config);
  config.limits.max_ttl = 1s;
  write_config();
  ASSERT_THAT(tidelock("init"), Exits(0, "created"));
  power_on();
  expect_no_rival_of(ada);
}

// Nothing was granted before, so the operator's word is enough, and takes effect at once.
TEST_F(Init, WithoutAFounderServesAfterTheTwoCommandsThatItPrints) {
  write_config();
  const Ran made = tidelock("init --tokens-above 1000");
  EXPECT_THAT(made, Exits(0, "tidelock shorten-wait --longest-ttl"));
  EXPECT_THAT(made, Exits(0, "tidelock write-principal-key default " + config.client_key.string()));
  EXPECT_THAT(tidelock("get x"), Exits(2, "tidelock write-principal-key default"));
  config = config::load(file);
  power_on();
  EXPECT_NE(seal::read_principal_key(config.client_key).credential, seal::kFirstCredential);
  EXPECT_THAT(tidelock("shorten-wait --longest-ttl 100ms").output, Not(HasSubstr("waiting")));
  await_grant("printer", 1s);
  EXPECT_THAT(tidelock("limits --json"), Exits(0, R"("highest_max_ttl_ms":600000)"));
  ASSERT_THAT(tidelock("set-limit max_ttl 1h"), Exits(0, "is now"));
  ASSERT_THAT(tidelock("set-limit max_ttl 1m"), Exits(0, "is now"));
  EXPECT_THAT(tidelock("limits --json"), Exits(0, R"("highest_max_ttl_ms":3600000)"));
}

TEST_F(Init, AFounderWaitsAfterTheFirstMinute) {
  write_config();
  ASSERT_THAT(tidelock("init --first"), Exits(0, "created"));
  for (std::size_t index = 0; index < config.replicas.size(); ++index) {
    storage::PosixDisk disk(disk_options(config, index));
    ASSERT_TRUE(disk.is_known_unused());
    disk.note_unused(net::now_counting_suspend() - 61s);
  }
  power_on();
  EXPECT_FALSE(grants());
}

TEST_F(Init, UpReplacesTheClientKeyOfAFounderThatStartsLate) {
  write_config();
  ASSERT_THAT(tidelock("init --first"), Exits(0, "client.key"));
  const std::string first = folder.path() / "first.key";
  fs::copy(config.client_key, first);
  for (std::size_t index = 0; index < config.replicas.size(); ++index) {
    storage::PosixDisk(disk_options(config, index)).note_unused(net::now_counting_suspend() - 61s);
  }
  Shell up(fmt::format("exec '{}' up --config '{}' 2>&1", TIDELOCK_PROGRAM, file.string()));
  EXPECT_TRUE(eventually([&] { return tidelock("get x").exit == 0; }));
  EXPECT_THAT(tidelock("get x --timeout 60s --key " + first), Exits(2, "this key was revoked"));
  up.signal(SIGTERM);
  EXPECT_THAT(up.rest(), HasSubstr("It grants nothing yet"));
}

// It was written by another clock, as in a time namespace, so its age is unknown.
TEST_F(Init, AFoundersNoteFromTheFutureIsRefused) {
  write_config();
  ASSERT_THAT(tidelock("init --first"), Exits(0, "created"));
  storage::PosixDisk disk(disk_options(config, 0));
  ASSERT_TRUE(disk.is_known_unused());
  disk.note_unused(net::now_counting_suspend() + 1h);
  EXPECT_FALSE(disk.is_known_unused());
}

TEST_F(Init, ImagesOfAFounderWaitOnTheFirstDayToo) {
  const Lease ada = grant_and_put_back_images();
  power_on();
  EXPECT_FALSE(grants());
}

TEST_F(Init, ImagesOfAFounderWaitThoughItRanWithAnotherMarker) {
  const Lease ada = grant_in_containers(/*on_copies=*/false);
  for (const config::Replica& it : config.replicas) {
    fs::remove_all(it.data);
    fs::rename(it.data.string() + ".new", it.data);
  }
  power_on();
  EXPECT_FALSE(grants());
}

// The machine then sees what it would after a rollback of the volumes, block by block.
TEST_F(Init, AFounderWaitsThoughItsCopyRanWithAnotherMarker) {
  config.limits.max_ttl = 6s;
  const Lease ada = grant_in_containers(/*on_copies=*/true);
  power_on();
  EXPECT_FALSE(grants());
  shorten_wait("6s");
  await_grant("printer", 1s);
  EXPECT_FALSE(ada.safe());
}

TEST_F(Init, AFounderThatIsRestartedBeforeItsFirstViewStillGrantsAtOnce) {
  write_config();
  ASSERT_THAT(tidelock("init --first"), Exits(0, "created"));
  for (int replica = 0; replica < 5; ++replica) {
    Shell alone(fmt::format("timeout -s KILL 0.5 '{}' replica {} --config '{}' 2>&1",
                            TIDELOCK_PROGRAM, replica, file.string()));
    alone.rest();
  }
  power_on();
  EXPECT_TRUE(grants());
}

TEST_F(Init, SaysThatItWillWaitWhereNoMarkerCanBeKept) {
  for (config::Replica& replica : config.replicas) replica.marker_directory = "/proc";
  write_config();
  EXPECT_THAT(tidelock("init --first"), Exits(0, "will grant nothing"));
}

TEST_F(Init, FirstIsRefusedInTheOldKeysPlace) {
  start();
  power_off();
  delete_disks();
  delete_keys();
  EXPECT_THAT(tidelock("init --first"), Exits(2, "leases of up to 10m"));
  EXPECT_FALSE(fs::exists(config.cluster_key));

  fs::remove(config.cluster_key.string() + ".max-ttl-ms");
  EXPECT_THAT(tidelock("init --first"), Exits(0, "created"));
}

TEST_F(Init, NewKeysInTheOldOnesPlaceWaitThoughTheConfigurationIsNewToo) {
  start();
  power_off();
  delete_disks();
  delete_keys();
  fs::remove(file);
  power_on();  // As `up` does.
  EXPECT_FALSE(grants());
}

TEST_F(Init, NewKeysWaitOutAMaxTtlThatWasRaisedBeforeTheOldOnesFirstStart) {
  write_config();
  ASSERT_THAT(tidelock("init --first"), Exits(0, "created"));
  config.limits.max_ttl = 1h;
  write_config();
  power_on();
  const Lease ada = grant_to_ada();
  power_off();
  delete_disks();
  delete_keys();
  config.limits.max_ttl = 10min;
  write_config();
  ASSERT_THAT(tidelock("init"), Exits(0, "created"));
  power_on();
  const ClusterStatus status = cluster->await(&ClusterStatus::serving, 60s);
  EXPECT_GT(status.replicas[status.leader().value()]->grants_in, 1h);
}

TEST_F(Init, AMaxTtlThatIsLoweredBeforeTheFirstStartDoesNotShortenTheWait) {
  write_config();
  ASSERT_THAT(tidelock("init"), Exits(0, "will grant nothing"));
  config.limits.max_ttl = 1min;
  write_config();
  power_on();
  ASSERT_FALSE(grants());
  EXPECT_TRUE(eventually([&] {
    const ClusterStatus status = cluster->status();
    return status.serving() && status.replicas[*status.leader()]->grants_in > 5min;
  }));
}

TEST_F(Init, MakesNoKeyWhoseMaxTtlItCouldNotRecord) {
  write_config();
  const config::Path obstacle = config.cluster_key.string() + ".max-ttl-ms.new";
  fs::create_directories(obstacle / "not empty");
  EXPECT_NE(tidelock("init").exit, 0);
  EXPECT_FALSE(fs::exists(config.cluster_key));
}

TEST_F(Init, AMaxTtlOfAYearIsRecordedToo) {
  config.limits.max_ttl = 365 * 24h;
  write_config();
  ASSERT_THAT(tidelock("init"), Exits(0, "created"));
  delete_disks();
  delete_keys();
  EXPECT_THAT(tidelock("init"), Exits(0, "created"));
}

TEST_F(Init, NewKeysElsewhereWaitOutALeaseThatIsLongerThanTheirMaxTtl) {
  config.limits.max_ttl = 1h;
  start();
  const Lease ada = grant_to_ada();
  power_off();
  delete_disks();
  delete_keys();
  config.cluster_key += ".elsewhere";
  config.limits.max_ttl = 1s;
  write_config();
  ASSERT_THAT(tidelock("init"), Exits(0, "created"));
  power_on();
  expect_no_rival_of(ada);
}

class Restoring : public Remaking {
 protected:
  Restoring() { fs::create_directory(site); }

  void back_up() { ASSERT_THAT(tidelock("backup " + backup), Exits(0, "is whole")); }
  Ran restore(const std::string& options = "") {
    if (!fs::exists(new_file)) std::ofstream(new_file) << format(successor, new_file);
    return tidelock(fmt::format("restore {} --config {} {}", backup, new_file.string(), options));
  }
  static void move(auto& address) { address = address.with_port(address.port() + 20); }
  // Takes a backup, and then the cluster serves on at other addresses.
  void back_up_and_move(bool sequencers_too) {
    start();
    back_up();
    power_off();
    for (config::Replica& replica : config.replicas) move(replica.address);
    for (auto& sequencer : config.sequencers) {
      if (sequencers_too) move(sequencer.peer_address);
    }
    write_config();
    for (int replica = 0; replica < 5; ++replica) {
      ASSERT_THAT(tidelock(fmt::format("move-in {}", replica)), Exits(0, "may now run"));
    }
    start();
  }

  const std::string backup = folder.path() / "backup";
  const config::Path site = folder.path() / "successor";
  const config::Path new_file = site / "tidelock.toml";
  config::Config successor = LocalCluster::scratch_config(site);
};

// A restore numbers the principals anew, so an old key would be another principal's.
TEST_F(Restoring, TheOldClusterKeyMakesNoDiskAndRunsNoServer) {
  start();
  back_up();
  power_off();
  ASSERT_THAT(restore(), Exits(0, "restored"));
  fs::copy(config.cluster_key, successor.cluster_key, fs::copy_options::overwrite_existing);
  fs::remove_all(successor.replicas[0].data);
  EXPECT_THAT(restore("--replica 0"), Exits(2, "an earlier cluster's key"));
  Shell sequencer(fmt::format("timeout 20 '{}' sequencer 0 --config '{}' 2>&1", TIDELOCK_PROGRAM,
                              new_file.string()));
  EXPECT_THAT(sequencer.rest(), HasSubstr("an earlier cluster's key"));
}

TEST_F(Restoring, ElsewhereGrantsNothingUntilTheOperatorStatesTheLongestTtl) {
  config.limits.max_ttl = successor.limits.max_ttl = 1s;
  start();
  back_up();
  ASSERT_THAT(tidelock("set-limit max_ttl 1h"), Exits(0, "is now 1h"));
  power_off();
  EXPECT_THAT(restore(), Exits(0, "until YOU RUN `tidelock shorten-wait"));
  LocalCluster restored(new_file, successor, {servers_program});
  const ClusterStatus status = restored.await(&ClusterStatus::serving, 60s);
  EXPECT_GT(status.replicas[status.leader().value()]->grants_in, 365 * 24h);
  EXPECT_THAT(tidelock("shorten-wait --longest-ttl 90m --config " + new_file.string()),
              Exits(0, "granted in 1h"));
}

TEST_F(Restoring, OutlastsARaiseThatWasMadeElsewhereAfterTheBackup) {
  config.limits.max_ttl = 1s;
  start();
  back_up();
  const Lease ada = raise_elsewhere_and_grant_to_ada();
  power_off();
  delete_disks();
  delete_keys();
  ASSERT_THAT(tidelock("restore " + backup), Exits(0, "known here is 1s,"));
  power_on();
  expect_no_rival_of(ada);
}

// The first site's files and its backup never hear of the second's leases.
TEST_F(Restoring, OutlastsARaiseInAnotherClusterFromTheSameBackup) {
  config.limits.max_ttl = successor.limits.max_ttl = 1s;
  start();
  back_up();
  power_off();
  ASSERT_THAT(restore(), Exits(0, "restored"));
  cluster.emplace(new_file, successor, LocalCluster::Options{servers_program});
  write_client_key(new_file);
  const std::string there = " --config " + new_file.string();
  shorten_wait("1s" + there);
  ASSERT_TRUE(eventually([&] { return tidelock("set-limit max_ttl 1h" + there).exit == 0; }));
  const Lease ada = grant_to_ada(1h, new_file);
  power_off();

  delete_disks();
  delete_keys();
  ASSERT_THAT(tidelock("restore " + backup), Exits(0, "restored"));
  power_on();
  expect_no_rival_of(ada);
}

// Its commands would trust that file, though this release raises max_ttl without it.
TEST_F(Restoring, IsLeftNoRecordThatTheEarlierReleaseWouldTrust) {
  write_config();
  ASSERT_THAT(tidelock("init --first"), Exits(0, "created"));
  const config::Path record = folder.path() / "cluster.longest-ttl";
  std::ofstream(record) << "600000\n";
  start();
  EXPECT_FALSE(fs::exists(record));
  std::ofstream(record) << "600000\n";
  ASSERT_THAT(tidelock("set-limit max_ttl 1h"), Exits(0, "is now 1h"));
  EXPECT_FALSE(fs::exists(record));
}

TEST_F(Restoring, TakesAHigherMaxTtlWhichTheNextRestoreNames) {
  start();
  back_up();
  for (const Millis max_ttl : {100min, 10min}) {
    power_off();
    delete_disks();
    delete_keys();
    config.limits.max_ttl = max_ttl;
    write_config();
    ASSERT_THAT(tidelock("restore " + backup), Exits(0, "known here is 1h40m,"));
    power_on();
    EXPECT_THAT(tidelock("limits --json"),
                Exits(0, fmt::format(R"("max_ttl_ms":{},)", max_ttl.count())));
  }
}

TEST_F(Restoring, WhereMaxTtlWasRaisedNamesItWhateverTheFileSaidThen) {
  start();
  back_up();
  config.limits.max_ttl = 100min;
  const config::Path edited = folder.path() / "edited.toml";
  std::ofstream(edited) << format(config, edited);
  ASSERT_THAT(tidelock("set-limit max_ttl 100m --config " + edited.string()), Exits(0, "is now"));
  power_off();
  delete_disks();
  delete_keys();
  EXPECT_THAT(tidelock("restore " + backup), Exits(0, "known here is 1h40m,"));
}

TEST_F(Restoring, LeavesWordOfTheBackupsMaxTtlForAnInitInItsPlace) {
  start();
  back_up();
  power_off();
  successor.limits.max_ttl = 1min;
  ASSERT_THAT(restore(), Exits(0, "restored"));
  config = successor;
  delete_disks();
  delete_keys();
  std::ofstream(new_file) << format(config, new_file);

  EXPECT_THAT(tidelock("init --first --config " + new_file.string()),
              Exits(2, "leases of up to 10m,"));
}

TEST_F(Restoring, IsRefusedBesideAClusterOfTheOtherAddressFamily) {
  // IPv6 has only one loopback address, which tests cannot share.
  const auto map_to_ipv6 = [](net::HostPort& it) {
    it = net::Address::resolve(fmt::format("[::ffff:{}]:{}", it.literal()->host(), it.port()));
  };
  for (config::Replica& it : config.replicas) map_to_ipv6(it.address);
  for (config::Controller& it : config.controllers) map_to_ipv6(it.address);
  for (config::Sequencer& it : config.sequencers) map_to_ipv6(it.peer_address);
  start();
  back_up();
  EXPECT_THAT(restore(), Exits(2, "still runs"));
}

// A silent server may only be far away.
TEST_F(Restoring, WaitsASecondForTheOldClusterToAnswer) {
  start();
  back_up();
  power_off();
  const Instant began = net::now();
  EXPECT_THAT(restore(), Exits(0, "restored"));
  EXPECT_GE(net::now() - began, 1s);
}

TEST_F(Restoring, NeedsNoConfigurationThoughTheOldClusterFollowedAnother) {
  write_config();
  ASSERT_THAT(tidelock("init --first --tokens-above 1000"), Exits(0, "created"));
  config = config::load(file);
  start();
  back_up();
  power_off();
  const Ran restored = tidelock(fmt::format("restore {} --config {}", backup, new_file.string()));
  // It takes the usual ports, where a developer's own cluster may run.
  EXPECT_THAT(restored, testing::AnyOf(Exits(0, "restored"), Exits(2, "still runs")));
}

TEST_F(Restoring, IsRefusedBesideAClusterWhoseReplicasHaveMoved) {
  back_up_and_move(/*sequencers_too=*/false);
  EXPECT_THAT(restore(), Exits(2, "still runs"));
}

TEST_F(Restoring, TakesNoStrayDatagramForAServerOfTheOldCluster) {
  start();
  back_up();
  power_off();
  const net::UdpSocket other(successor.replicas[0].address.resolve());
  std::atomic<int> answers = 0;
  const std::jthread babbler([&](const std::stop_token& stop) {
    for (net::Inbox inbox; !stop.stop_requested(); std::this_thread::sleep_for(10ms)) {
      for (const net::Datagram& probe : inbox.receive(other)) {
        other.send(probe.peer, "meant for somebody else");
        ++answers;
      }
    }
  });
  EXPECT_THAT(restore(), Exits(0, "restored"));
  EXPECT_TRUE(eventually([&] { return answers > 0; }));
}

TEST_F(Restoring, IsRefusedIntoTheAddressesToWhichTheOldClusterHasMoved) {
  back_up_and_move(/*sequencers_too=*/true);
  successor.sequencers = config.sequencers;
  EXPECT_THAT(restore(), Exits(2, "still runs"));
}

TEST_F(Restoring, IsRefusedBesideAClusterThatHasMovedToUnknownAddresses) {
  back_up_and_move(/*sequencers_too=*/true);
  const Ran ran = restore();
  ASSERT_THAT(ran, testing::AnyOf(Exits(0, "restored"), Exits(2, "still runs")));
  KNOWN_ISSUE(ran.exit != 0);
}

TEST_F(Restoring, IsRefusedBesideASilentServerUntilThatIsNamedAsDestroyed) {
  start();
  back_up();
  power_off();
  const net::UdpSocket paused(config.replicas[3].address.resolve());
  const std::string word = "--destroyed " + paused.address().text();
  EXPECT_THAT(restore(), Exits(2, word + "\n"));
  EXPECT_THAT(restore("--destroyed " + config.replicas[2].address.text()), Exits(2, word));
  EXPECT_THAT(restore(word), Exits(0, "restored"));
}

TEST_F(Restoring, IsRefusedBesideAReplicaThatItsFileListsAsASpare) {
  back_up_and_move(/*sequencers_too=*/true);
  successor.spares.push_back({.machine = {config.replicas[0].address, site / "spare"}});
  EXPECT_THAT(restore(), Exits(2, "still runs"));
}

TEST_F(Restoring, TakesALimitThatIsSetToItsOldDefaultAndGivesADeletedOneTheNew) {
  config.limits.max_waiters = 77;
  start();
  back_up();
  power_off();
  successor.limits = {};
  std::ofstream(new_file) << format(successor, new_file) << "[limits]\nmax_leases = 3000000\n";
  ASSERT_THAT(restore(), Exits(0, "restored"));
  LocalCluster restored(new_file, successor, {servers_program});
  restored.await(&ClusterStatus::serving, 60s);
  EXPECT_THAT(tidelock("limits --json --config " + new_file.string()),
              Exits(0, R"("max_leases":3000000,"max_waiters":1000000,)"));
}

// A paused server answers no probe, and its session lasts for 10 s.
TEST_F(Restoring, IssuesNoTokenBeforeTheSessionOfAPausedClusterHasLapsed) {
  config.limits.max_ttl = successor.limits.max_ttl = 1s;
  config.protocol.failure_timeout = NoFailover::kFailureTimeout;
  start();
  back_up();
  for (const std::uint8_t index : {0, 1}) cluster->pause(controller_member(index));  // First.
  for (const Member member : members_of(config)) cluster->pause(member);
  const std::string all = fmt::format("--destroyed {}", fmt::join(server_addresses(config), ","));
  ASSERT_THAT(restore(all), Exits(0, "restored"));
  LocalCluster restored(new_file, successor, {servers_program});
  write_client_key(new_file);
  client.emplace(ClientOptions{.config_file = new_file, .retry_for = 60s});
  const std::string shorten = "shorten-wait --longest-ttl 100ms --config " + new_file.string();
  ASSERT_TRUE(eventually([&] { return tidelock(shorten).exit == 0; }));
  const Token newer = await_grant("printer", 1s).token();

  for (const Member member : members_of(config)) cluster->resume(member);
  client.emplace(ClientOptions{.config_file = file, .retry_for = 60s});
  EXPECT_GT(await_grant("scanner", 1s).token(), newer);
}

// The old side never stops committing, so its session never lapses.
TEST_F(Restoring, TokensGrowThoughTheOldClusterServesOn) {
  config.limits.max_ttl = successor.limits.max_ttl = 1s;
  config.protocol.failure_timeout = NoFailover::kFailureTimeout;
  back_up_and_move(/*sequencers_too=*/true);
  const nopaxos::Session session = await_health().replicas[0]->status.session;
  ASSERT_THAT(restore(), Exits(0, "restored"));
  const LocalCluster restored(new_file, successor, {servers_program});
  write_client_key(new_file);
  client.emplace(ClientOptions{.config_file = new_file, .retry_for = 60s});
  const std::string shorten = "shorten-wait --longest-ttl 1s --config " + new_file.string();
  ASSERT_TRUE(eventually([&] { return tidelock(shorten).exit == 0; }));
  const Token newer = await_grant("printer", 1s).token();

  client.emplace(ClientOptions{.config_file = file, .retry_for = 60s});
  const Token later = await_grant("printer", 1s).token();
  if (await_health().replicas[0]->status.session != session) GTEST_SKIP() << "a failover hid it";
  KNOWN_ISSUE(later > newer);
}

// What it has executed is ahead of what is committed, and nothing more can be committed.
TEST_F(Restoring, ALeaderThatIsLeftAloneGivesABackup) {
  config.protocol.failure_timeout = NoFailover::kFailureTimeout;
  const std::uint8_t leader = start().leader().value();
  for (std::uint8_t replica = 0; replica < 5; ++replica) {
    if (replica != leader) cluster->kill(replica_member(replica));
  }
  const ClusterStatus status = cluster->await(
      [&](const ClusterStatus& now) { return now.replicas[leader] && !now.leader(); }, 60s);
  const nopaxos::ReplicaStatus& alone = status.replicas[leader]->status;
  if (alone.executed <= alone.hard_state.sync_point) GTEST_SKIP() << "a failover hid it";
  Shell taking(fmt::format("timeout 60 '{}' backup {} --allow-stale --config '{}' 2>&1",
                           TIDELOCK_PROGRAM, backup, file.string()));
  ASSERT_THAT(taking.rest(), HasSubstr("the cluster is not serving"));
  EXPECT_TRUE(fs::exists(backup));
}

TEST_F(Restoring, AHaltedReplicaGivesNoBackupIfAnotherHasMore) {
  start();
  const auto committed = [](const ClusterStatus& status, std::uint8_t replica) {
    const auto& report = status.replicas[replica];
    return report ? report->status.hard_state.sync_point : nopaxos::Slot{};
  };
  // Beyond `slot` by enough that its disk says so too.
  const auto await_committed = [&](std::uint8_t replica, nopaxos::Slot slot) {
    const auto beyond = [&](const ClusterStatus& now) {
      return lead(committed(now, replica), slot) > 20;
    };
    return cluster->await(beyond, 60s).replicas[replica].value().status.end;
  };
  const nopaxos::Slot halt = await_committed(0, {});
  await_committed(0, halt);
  const std::string key = folder.path() / "late.key";
  ASSERT_THAT(tidelock("add-principal late " + key + " --read x --timeout 60s"), Exits(0, ""));
  const ClusterStatus added = await_health();
  const nopaxos::Slot end =
      await_committed(1, added.sequencers[added.active_sequencer().value()]->status.committed);
  cluster->kill(replica_member(1));
  await_committed(0, await_committed(0, end));
  for (const std::uint8_t replica : {0, 2, 3, 4}) cluster->kill(replica_member(replica));

  cluster->start(replica_member(1));
  cluster->await([](const ClusterStatus& now) { return now.replicas[1].has_value(); }, 60s);
  config.protocol.halt_at_slot = halt.value;
  std::ofstream(file) << config::format(config, file);
  cluster->start(replica_member(0));
  cluster->await(
      [](const ClusterStatus& now) { return now.replicas[0] && now.replicas[0]->status.halted; },
      60s);
  EXPECT_TRUE(eventually([&] {  // On a busy machine a replica may miss a survey.
    fs::remove(backup);
    return tidelock("backup --allow-stale " + backup).output.find(" 2 principals") !=
           std::string::npos;
  }));
}

TEST_F(Restoring, ABackupChoosesAgainIfItsDonorHaltsAfterTheSurvey) {
  start();
  const auto committed_beyond = [](std::uint64_t slot) {
    return [slot](const ClusterStatus& now) {
      return now.replicas[0] && now.replicas[0]->status.hard_state.sync_point.value > slot;
    };
  };
  const nopaxos::Slot halt =
      cluster->await(committed_beyond(20), 60s).replicas[0].value().status.end;
  cluster->await(committed_beyond(halt.value + 60), 60s);
  for (const std::uint8_t replica : {0, 1, 2, 3, 4}) cluster->kill(replica_member(replica));
  config.protocol.halt_at_slot = halt.value;
  std::ofstream(file) << config::format(config, file);
  cluster->start(replica_member(0));
  ClusterStatus replaying = cluster->await(
      [](const ClusterStatus& now) { return now.replicas[0] && now.replicas[0]->status.halted; },
      60s);
  replaying.replicas[0].value().status.halted = false;
  EXPECT_LE(take_backup(config, wall_time(), replaying, backup, 1 << 20, [](auto...) {}).label.slot,
            halt);
}

TEST_F(Restoring, IsRefusedWithALeftoverHaltAndSoIsInit) {
  start();
  back_up();
  power_off();
  successor.protocol.halt_at_slot = 81;
  EXPECT_THAT(restore(), Exits(2, "halt_at_slot is set"));
  EXPECT_THAT(tidelock("init --config " + new_file.string()), Exits(2, "halt_at_slot is set"));
  ASSERT_FALSE(fs::exists(successor.cluster_key));

  successor.protocol.halt_at_slot = 0;
  fs::remove(new_file);
  ASSERT_THAT(restore(), Exits(0, "restored"));
  successor = config::load(new_file);
  successor.protocol.halt_at_slot = 81;
  fs::remove(new_file);
  fs::remove_all(successor.replicas[0].data);
  EXPECT_THAT(restore("--replica 0"), Exits(2, "halt_at_slot is set"));
}

TEST_F(Restoring, ABackupWhoseDateWasAheadNeedsTheOperatorsWordForItsTokens) {
  start();
  back_up();
  power_off();
  std::ofstream(new_file) << format(successor, new_file);
  Backup ahead = read_backup(backup, [](auto...) {});
  ahead.label.taken_at += 24h;
  const std::uint64_t known = ahead.state->census().revision;
  EXPECT_THROW(found_successor(new_file, ahead, 0), Error);
  EXPECT_THROW(found_successor(new_file, ahead, known), Error);
  EXPECT_GT(found_successor(new_file, ahead, known + 1).limits.counts_from, known);
}

TEST_F(Restoring, MakesNoDiskForTokensThatAWrongClockHasPutAheadOfTheDate) {
  start();
  back_up();
  power_off();
  ASSERT_THAT(restore(), Exits(0, "restored"));

  // The files as they would be, had that machine been a day ahead.
  successor = config::load(new_file);
  successor.limits.counts_from += DateTick(24h).count();
  std::ofstream(new_file) << format(successor, new_file);
  seal::Keyring keyring = seal::read_keyring(successor.cluster_key);
  keyring.tokens_above = successor.limits.counts_from;
  seal::write_key_file(successor.cluster_key, seal::to_text(keyring));

  fs::remove_all(successor.replicas[0].data);
  EXPECT_THAT(restore("--replica 0"), Exits(2, "clock is behind the one on which"));
}

}  // namespace
}  // namespace tidelock::server
