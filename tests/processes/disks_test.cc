// Data directories that are copied, made again or replaced, beside real servers.
#include <absl/cleanup/cleanup.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>
#include <thread>

#include "admin/status/diagnosis.h"
#include "net/clock.h"
#include "net/udp_socket.h"
#include "processes/made_disks.h"
#include "processes/running.h"
#include "seal/key_file.h"
#include "server/home.h"
#include "storage/file_header.h"
#include "storage/layout.h"
#include "support/known_issue.h"

namespace tidelock::server {
namespace {

namespace fs = std::filesystem;

// A mend begins once nothing has been committed for 20 failure timeouts.
constexpr Duration kTimeoutInAnOutage = 250ms;
constexpr Duration kTimeToMendInAnOutage = 20 * kTimeoutInAnOutage + 2s;

class Disks : public Running {
 protected:
  void write_config() { std::ofstream(file) << format(config, file); }

  void hold_printer() { printer = client->acquire("printer", {.ttl = 10min}).wait()->detach(); }
  bool printer_is_held() { return static_cast<bool>(client->renew(printer).wait()); }

  void stop_replicas() {
    for (std::uint8_t replica = 0; replica < 5; ++replica) cluster->kill(replica_member(replica));
  }
  void start_replicas() {
    for (std::uint8_t replica = 0; replica < 5; ++replica) cluster->start(replica_member(replica));
    cluster->await([](const ClusterStatus& status) {
      return std::ranges::all_of(status.replicas, &std::optional<ReplicaReport>::has_value);
    });
  }

  static std::map<std::string, fs::file_time_type> files_in(const config::Path& directory) {
    std::map<std::string, fs::file_time_type> files;
    for (const auto& entry : fs::directory_iterator(directory)) {
      files[entry.path().filename()] = entry.last_write_time();
    }
    return files;
  }

  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread reads the environment.
  void start_with_failing_reads(std::uint8_t replica, const char* how) {
    ::setenv("FAILING_READS", how, 1);
    ::setenv("LD_PRELOAD", FAILING_READS, 1);
    ::setenv("ASAN_OPTIONS", "verify_asan_link_order=0", 1);
    const absl::Cleanup restore = [] { ::unsetenv("LD_PRELOAD"); };
    cluster->start(replica_member(replica));
  }
  // NOLINTEND(concurrency-mt-unsafe)

  void trim_wals_early() {
    config.layout.segment_bytes = 64 << 10;
    config.protocol.snapshot_after_bytes = 64 << 10;
    config.protocol.log_tail_bytes = 0;
  }
  void write_several_segments() {
    for (int i = 0; i < 1000; ++i) {
      auto lease = client->acquire("scanner", {.value = std::string(250, 'v')}).wait();
      ASSERT_TRUE(lease && lease->release().wait());
    }
  }

  // Until the first `count` replicas know that all which any of them has logged by now is
  // committed.
  ClusterStatus await_committed_on(std::uint8_t count) {
    nopaxos::Slot end;
    const auto all_know = [&](const ClusterStatus& status) {
      return std::all_of(status.replicas.begin(), status.replicas.begin() + count,
                         [&](auto& it) { return it && it->status.hard_state.sync_point >= end; });
    };
    const ClusterStatus now = cluster->await(all_know, 60s);
    for (const auto& report : now.replicas) end = report ? std::max(end, report->status.end) : end;
    return cluster->await(all_know, 60s);
  }
  void damage_printers_entry(std::uint8_t replica) {
    ASSERT_TRUE(eventually([&] {
      bool found = false;
      for (const auto& entry : fs::directory_iterator(config.replicas[replica].data)) {
        if (!entry.path().filename().string().starts_with("journal-")) continue;
        std::fstream wal(entry.path());
        std::ostringstream bytes;
        bytes << wal.rdbuf();
        const std::size_t at = bytes.view().find("printer");
        if (at == std::string_view::npos) continue;
        wal.seekp(static_cast<std::streamoff>(at)) << "damaged";
        found = true;
      }
      return found;
    }));
  }
  void overwrite(std::uint8_t replica, const char* name, std::size_t at) {
    std::fstream(config.replicas[replica].data / name).seekp(static_cast<std::streamoff>(at))
        << "damaged";
  }
  storage::SegmentHeader newest_segment(std::uint8_t replica) {
    storage::SegmentHeader newest;
    for (const auto& entry : fs::directory_iterator(config.replicas[replica].data)) {
      Bytes bytes(storage::kHeaderBytes, '\0');
      std::ifstream(entry.path()).read(bytes.data(), std::ssize(bytes));
      const std::optional header = storage::decode_header(bytes, "");
      const auto* own = header ? std::get_if<storage::SegmentHeader>(&header->contents) : nullptr;
      if (own != nullptr && own->number > newest.number) newest = *own;
    }
    return newest;
  }
  bool wals_are_replaced_after(const std::function<void(std::uint8_t)>& damage) {
    std::array<storage::SegmentNumber, 5> before;
    for (std::uint8_t replica = 0; replica < 5; ++replica) {
      before[replica] = newest_segment(replica).number;
      damage(replica);
    }
    for (std::uint8_t replica = 0; replica < 5; ++replica) {
      if (!eventually([&] { return newest_segment(replica).oldest > before[replica]; }))
        return false;
    }
    return true;
  }
  // A leader goes on to run slots that are never committed. A follower is never elected.
  std::uint8_t start_and_leave_one_replica(bool leader) {
    config.protocol.failure_timeout = kTimeoutInAnOutage;
    start();
    hold_printer();
    write_several_segments();
    return leave_one_replica(leader);
  }
  std::uint8_t leave_one_replica(bool leader) {
    std::this_thread::sleep_for(2s);  // The latest pages are read back.
    const std::uint8_t leads = await_committed_on(5).leader().value();
    const std::uint8_t left = leader ? leads : (leads + 1) % 5;
    for (std::uint8_t step = 1; step <= 5; ++step) {
      const std::uint8_t replica = (leads + step) % 5;
      if (replica != left) cluster->kill(replica_member(replica));
    }
    if (leader)
      await_status_of(left,
                      [](const auto& it) { return it.executed > it.hard_state.sync_point + 8; });
    return left;
  }
  ClusterStatus await_status_of(std::uint8_t replica, auto holds) {
    return cluster->await(
        [&](const ClusterStatus& it) {
          return it.replicas[replica] && holds(it.replicas[replica]->status);
        },
        60s);
  }
  bool is_mended_after(std::uint8_t replica, const std::function<void()>& damage) {
    const storage::SegmentNumber before = newest_segment(replica).number;
    damage();
    return eventually([&] {
      if (newest_segment(replica).oldest <= before) return false;
      const std::optional report = cluster->status().replicas[replica];
      return report && !report->status.damaged;
    });
  }
  std::ptrdiff_t lost_disks_after_a_restart() {
    stop_replicas();
    start_replicas();
    return std::ranges::count_if(cluster->status().replicas, [](const auto& report) {
      return report && report->status.hard_state.trust == nopaxos::Trust::kLost;
    });
  }

  Handle printer;
};

TEST_F(Disks, AReplicaRaisesItsLimitOfOpenFilesOrRefusesToStart) {
  config.layout.spare_segments = 64;
  config.layout.usual_segments = 64;
  start();
  cluster->wipe(0);
  const auto replica_under = [&](std::string_view limit) {
    return fmt::format("ulimit {}; exec '{}' replica 0 --config '{}' 2>&1", limit, TIDELOCK_PROGRAM,
                       file.string());
  };
  EXPECT_THAT(Shell(replica_under("-n 64")).line(), HasSubstr("LimitNOFILE"));

  const Shell replica(replica_under("-S -n 64"));
  EXPECT_TRUE(eventually([&] { return files_in(config.replicas[0].data).size() > 64; }));
  await_health();
}

// The kernel stalls the thread that makes this table grow.
TEST_F(Disks, AReplicasTableOfDescriptorsHasRoomForAWholeWalFromTheStart) {
  const auto report = start().replicas[0];
  ASSERT_TRUE(report);
  std::ifstream status(fmt::format("/proc/{}/status", report->process.pid));
  std::string word;
  while (status >> word && word != "FDSize:") continue;
  std::size_t room = 0;
  status >> room;
  EXPECT_GT(room, config.layout.max_segments);
}

TEST_F(Disks, ALogThatHasLeftMemoryServesALaggardAndARestart) {
  config.layout.resident_log_bytes = 0;
  start();
  cluster->kill(replica_member(4));
  hold_printer();
  write_several_segments();  // More slots than a laggard asks the sequencer for.
  const auto all_execute_without_a_snapshot = [&] {
    const ClusterStatus healthy = await_health();
    const nopaxos::Slot committed =
        healthy.replicas[*healthy.leader()]->status.hard_state.sync_point;
    return eventually([&] {
      return std::ranges::all_of(cluster->status().replicas, [&](const auto& report) {
        return report && report->status.executed >= committed && report->leases == 1 &&
               report->status.trimmed == nopaxos::Slot{};
      });
    });
  };
  cluster->start(replica_member(4));
  EXPECT_TRUE(all_execute_without_a_snapshot());

  stop_replicas();
  start_replicas();
  EXPECT_TRUE(all_execute_without_a_snapshot());
  EXPECT_TRUE(printer_is_held());
}

TEST_F(Disks, DamageToALogThatHasLeftMemoryStopsNoReplicaAndTheLaggardGetsASnapshot) {
  config.layout.resident_log_bytes = 0;
  // A deposed leader would read its log back before the damage, and could then give that entry.
  config.protocol.failure_timeout = NoFailover::kFailureTimeout;
  start();
  cluster->kill(replica_member(4));
  hold_printer();
  // A sequencer could send that stamp again. Its controller restarts it. The new view's log is
  // short, so the laggard asks only the leader for it: a follower may have read it back to run it.
  for (const std::uint8_t sequencer : {0, 1}) cluster->kill(sequencer_member(sequencer));
  ASSERT_TRUE(printer_is_held());
  write_several_segments();
  const ClusterStatus before = await_committed_on(4);
  for (std::uint8_t replica = 0; replica < 4; ++replica) damage_printers_entry(replica);

  cluster->start(replica_member(4));
  const ClusterStatus after = await_health();
  for (std::uint8_t replica = 0; replica < 4; ++replica) {
    EXPECT_EQ(after.replicas[replica]->process.pid, before.replicas[replica]->process.pid);
  }
  EXPECT_GT(after.replicas[4]->status.trimmed, nopaxos::Slot{});
  EXPECT_TRUE(printer_is_held());
}

TEST_F(Disks, BytesThatAreOverwrittenUnderEveryRunningReplicaLoseNoLease) {
  start();
  hold_printer();
  write_several_segments();
  std::this_thread::sleep_for(2s);  // The latest pages are read back.
  await_committed_on(5);
  ASSERT_TRUE(wals_are_replaced_after([&](auto replica) { damage_printers_entry(replica); }));
  EXPECT_EQ(lost_disks_after_a_restart(), 0);
  EXPECT_TRUE(printer_is_held());
}

TEST_F(Disks, ASnapshotThatIsOverwrittenUnderEveryRunningReplicaLosesNoLease) {
  start();
  hold_printer();
  write_several_segments();
  std::this_thread::sleep_for(2s);  // The latest pages are read back.
  await_committed_on(5);
  ASSERT_TRUE(wals_are_replaced_after([&](auto replica) { damage_printers_entry(replica); }));
  ASSERT_TRUE(wals_are_replaced_after(
      [&](auto replica) { overwrite(replica, "snapshot-000", storage::kPage); }));
  EXPECT_EQ(lost_disks_after_a_restart(), 0);
  EXPECT_TRUE(printer_is_held());
}

TEST_F(Disks, FilesThatAreOnlyCopiedOrTouchedAreNotReplaced) {
  start();
  write_several_segments();
  const config::Path data = config.replicas[0].data;
  fs::copy(data, folder.path() / "copy");
  for (const auto& entry : fs::directory_iterator(data)) {
    fs::last_write_time(entry, fs::file_time_type::clock::now());
    fs::permissions(entry, fs::perms::group_read, fs::perm_options::add);
  }
  std::this_thread::sleep_for(3s);
  EXPECT_FALSE(fs::exists(data / "snapshot-000"));
  await_health();
}

// A restart cannot know that the file was a spare, and not the WAL's end.
TEST_F(Disks, AHeaderThatIsOverwrittenUnderEveryRunningReplicaLosesNoLease) {
  start();
  hold_printer();
  for (std::uint8_t replica = 0; replica < 5; ++replica) {
    ASSERT_TRUE(
        eventually([&] { return fs::exists(config.replicas[replica].data / "journal-004"); }));
    overwrite(replica, "journal-003", 0);
  }
  for (std::uint8_t replica = 0; replica < 5; ++replica) {
    ASSERT_TRUE(eventually(
        [&] { return std::ifstream(config.replicas[replica].data / "journal-003").get() == 0; }));
  }
  EXPECT_EQ(lost_disks_after_a_restart(), 0);
  EXPECT_TRUE(printer_is_held());
}

TEST_F(Disks, ASparesHeaderThatIsOverwrittenAgainStopsNoReplica) {
  const ClusterStatus before = start();
  const config::Path data = config.replicas[0].data;
  ASSERT_TRUE(eventually([&] { return fs::exists(data / "journal-004"); }));
  for (int i = 0; i < 4; ++i) {
    overwrite(0, "journal-003", 0);
    ASSERT_TRUE(eventually([&] { return std::ifstream(data / "journal-003").get() == 0; }));
    std::this_thread::sleep_for(600ms);  // The tamper check takes its samples.
  }
  EXPECT_EQ(await_health().replicas[0]->process.pid, before.replicas[0]->process.pid);
}

// It has run slots that nobody will commit, so it can publish no snapshot.
TEST_F(Disks, ALeadersEntriesThatAreOverwrittenDuringAnOutageAreMended) {
  const std::uint8_t leader = start_and_leave_one_replica(/*leader=*/true);
  ASSERT_TRUE(is_mended_after(leader, [&] { damage_printers_entry(leader); }));
  EXPECT_EQ(lost_disks_after_a_restart(), 0);
  EXPECT_TRUE(printer_is_held());
}

TEST_F(Disks, EntriesThatHaveLeftMemoryAndASnapshotAreMendedDuringAnOutage) {
  config.layout.resident_log_bytes = 0;
  const std::uint8_t follower = start_and_leave_one_replica(/*leader=*/false);
  ASSERT_TRUE(is_mended_after(follower, [&] { damage_printers_entry(follower); }));
  ASSERT_TRUE(
      is_mended_after(follower, [&] { overwrite(follower, "snapshot-000", storage::kPage); }));
  EXPECT_EQ(lost_disks_after_a_restart(), 0);
  EXPECT_TRUE(printer_is_held());
}

TEST_F(Disks, ALeaderKeepsTheEntriesThatItsDamagedSnapshotCovers) {
  config.protocol.failure_timeout = kTimeoutInAnOutage;
  config.layout.segment_bytes = storage::Layout().segment_bytes;
  config.protocol.snapshot_after_bytes = 256 << 10;
  config.protocol.log_tail_bytes = 0;
  start();
  hold_printer();
  write_several_segments();
  const std::uint8_t leader = leave_one_replica(/*leader=*/true);
  ASSERT_GT(await_status_of(leader, [](auto&) { return true; }).replicas[leader]->status.trimmed,
            nopaxos::Slot{});
  const storage::SegmentNumber first = newest_segment(leader).oldest;
  for (const char* name : {"snapshot-000", "snapshot-001"}) overwrite(leader, name, storage::kPage);
  await_status_of(leader, [](const auto& it) { return it.damaged; });
  std::this_thread::sleep_for(kTimeToMendInAnOutage);
  EXPECT_EQ(newest_segment(leader).oldest, first);
}

// Only a snapshot could stand in for those entries, and a leader's state is ahead of the commits.
TEST_F(Disks, ALeadersEntriesThatHaveLeftMemoryAreMendedDuringAnOutage) {
  config.layout.resident_log_bytes = 0;
  const std::uint8_t leader = start_and_leave_one_replica(/*leader=*/true);
  damage_printers_entry(leader);
  const ClusterStatus damaged = await_status_of(leader, [](const auto& it) { return it.damaged; });
  EXPECT_THAT(diagnose(damaged, config),
              testing::Contains(testing::Field(&Finding::problem, HasSubstr("has damaged files"))));
  std::this_thread::sleep_for(kTimeToMendInAnOutage);
  KNOWN_ISSUE(lost_disks_after_a_restart() == 0);
}

TEST_F(Disks, ThreeDamagedDisksSayWhatTheyLackAndAreRepairedByOnePeer) {
  start();
  hold_printer();
  write_several_segments();
  await_committed_on(5);
  stop_replicas();
  for (const std::uint8_t replica : {0, 1, 2}) {
    damage_printers_entry(replica);
    cluster->start(replica_member(replica));
  }
  const auto all_three = [](auto is) {
    return [is](const ClusterStatus& status) {
      return std::all_of(status.replicas.begin(), status.replicas.begin() + 3,
                         [&](const auto& report) { return report && is(*report); });
    };
  };
  const ClusterStatus before =
      cluster->await(all_three([](const ReplicaReport& it) { return it.lacks.has_value(); }), 60s);
  EXPECT_EQ(before.replicas[0]->status.hard_state.trust, nopaxos::Trust::kLost);
  EXPECT_THAT(diagnose(before, config).at(0).problem,
              testing::HasSubstr("replica 0 is repairing its damaged disk, and lacks slots"));

  cluster->start(replica_member(3));
  const ClusterStatus after =
      cluster->await(all_three([](const ReplicaReport& it) { return it.status.voting; }), 60s);
  EXPECT_EQ(after.replicas[0]->process.pid, before.replicas[0]->process.pid);
  EXPECT_TRUE(printer_is_held());
  std::ostringstream log;
  log << std::ifstream(cluster->log_file(replica_member(0))).rdbuf();
  EXPECT_THAT(log.str(), testing::HasSubstr("lacks_slots"));
}

// The copies even find their originals' markers, which they must neither use nor spoil.
TEST_F(Disks, CopiesAtOtherAddressesCountForNothing) {
  start();
  hold_printer();
  stop_replicas();
  config::Config copies = config;
  for (config::Replica& replica : copies.replicas) {
    replica.address = replica.address.with_port(replica.address.port() + 20);
    const config::Path original = replica.data;
    fs::copy(original, replica.data += ".copy");
    const config::Path markers = replica.data.string() + ".markers";
    fs::create_directory_symlink(std::exchange(replica.marker_directory, markers), markers);
  }
  for (config::Sequencer& sequencer : copies.sequencers) {
    for (net::HostPort* address : {&sequencer.client_address, &sequencer.peer_address}) {
      *address = address->with_port(address->port() + 20);
    }
  }
  copies.controllers[0].address = config.controllers[0].address.with_port(7429);
  const config::Path other = folder.path() / "copies.toml";
  std::ofstream(other) << format(copies, other);
  for (int starts = 0; starts < 2; ++starts) {
    LocalCluster second(other, copies, {servers_program});
    const ClusterStatus status = second.await([](auto& seen) { return seen.away().size() == 5; });
    EXPECT_FALSE(status.has_quorum());
    EXPECT_THAT(tidelock("get printer --timeout 1s --config " + other.string()), Exits(3, ""));
    EXPECT_TRUE(eventually([&] {
      return testing::Value(tidelock("accept-loss --config " + other.string()),
                            Exits(1, "move-in"));
    }));
  }

  for (const std::uint8_t replica : {0, 1, 2}) cluster->start(replica_member(replica));
  EXPECT_TRUE(printer_is_held());
}

TEST_F(Disks, OneOfAnEarlierClusterWithTheSameConfigurationIsRefusedUntouched) {
  start();
  hold_printer();
  client.reset();
  cluster.reset();
  const config::Path data = config.replicas[2].data;
  const config::Path earlier = folder.path() / "earlier";
  fs::rename(data, earlier);
  for (const config::Replica& replica : config.replicas) fs::remove_all(replica.data);
  for (const config::Path& key : {config.cluster_key, config.client_key}) fs::remove(key);
  ASSERT_THAT(tidelock("init"), Exits(0, "created"));
  fs::remove_all(data);
  fs::rename(earlier, data);

  const auto before = files_in(data);
  // A replica that accepted the disk would never exit.
  Shell replica(
      fmt::format("timeout 20 '{}' replica 2 --config '{}' 2>&1", TIDELOCK_PROGRAM, file.string()));
  EXPECT_THAT(replica.rest(), HasSubstr("belongs to replica 2 of cluster"));
  EXPECT_EQ(replica.exit_code(), 2);
  EXPECT_THAT(tidelock("move-in 2"), Exits(2, "belongs to replica 2 of cluster"));
  EXPECT_EQ(files_in(data), before);
}

TEST_F(Disks, AWholeClusterCanChangeItsAddressesOnTheOperatorsWord) {
  start();
  hold_printer();
  EXPECT_THAT(tidelock("move-in 0"), Exits(0, "nothing was changed"));
  client.reset();
  cluster.reset();
  for (config::Replica& replica : config.replicas) {
    replica.address = replica.address.with_port(replica.address.port() + 20);
  }
  write_config();

  for (const int stopped : {0, 1}) {
    EXPECT_THAT(tidelock(fmt::format("move-in {}", stopped)), Exits(0, "may now run"));
  }
  cluster.emplace(file, config, LocalCluster::Options{servers_program});
  cluster->await([](const ClusterStatus& status) { return status.away().size() == 3; });
  EXPECT_TRUE(eventually([&] { return testing::Value(tidelock("status"), Exits(3, "move-in")); }));
  for (const int running : {2, 3, 4}) {
    EXPECT_THAT(tidelock(fmt::format("move-in {}", running)), Exits(0, "now has its home"));
  }
  await_health();
  start();
  EXPECT_TRUE(printer_is_held());
}

TEST_F(Disks, OneAtANewAddressIsAdmittedAndThenHasItsHomeThere) {
  start();
  hold_printer();
  cluster->kill(replica_member(4));
  config.replicas[4].address = config.replicas[4].address.with_port(7420);
  write_config();
  cluster->start(replica_member(4));
  ASSERT_TRUE(eventually([&] { return tidelock("replace 4").exit == 0; }));
  start();  // As after a power cut, which needs all five.
  EXPECT_TRUE(printer_is_held());
}

TEST_F(Disks, VolumesThatAreMountedLateLoseNothing) {
  start();
  hold_printer();
  for (std::uint8_t replica = 0; replica < 5; ++replica) cluster->reboot(replica);
  const auto volume = [](const config::Replica& replica) {
    return replica.data.string() + ".real";
  };
  for (const config::Replica& replica : config.replicas) fs::rename(replica.data, volume(replica));
  EXPECT_THAT(tidelock("replica 0"), Exits(2, "does not exist; mount its volume"));

  for (const config::Replica& replica : config.replicas) fs::create_directory(replica.data);
  start_replicas();
  stop_replicas();
  for (const config::Replica& replica : config.replicas) {
    fs::remove_all(replica.data);
    fs::rename(volume(replica), replica.data);
  }
  start_replicas();
  await_health();
  EXPECT_TRUE(printer_is_held());
}

TEST_F(Disks, InitRefusesBesideAGroupThatHasBegun) {
  start();
  cluster->wipe(4);
  EXPECT_THAT(tidelock("init"), Exits(2, "this cluster has begun"));
  EXPECT_THAT(tidelock("init --replica 4"), Exits(2, "with an empty directory"));
  EXPECT_TRUE(fs::is_empty(config.replicas[4].data));
}

// A silent replica may only be far away.
TEST_F(Disks, InitWaitsASecondForASilentReplica) {
  write_config();
  const net::UdpSocket silent(config.replicas[0].address.literal().value());
  const Instant began = net::now();
  EXPECT_THAT(tidelock("init"), Exits(0, "created"));
  EXPECT_GE(net::now() - began, 1s);
}

TEST_F(Disks, InitDoesNotBeginAnOldClusterAgain) {
  start();
  for (std::uint8_t replica = 0; replica < 5; ++replica) cluster->wipe(replica);
  seal::Keyring keyring = seal::read_keyring(config.cluster_key);
  keyring.made_at -= 25h;
  seal::write_key_file(config.cluster_key, seal::to_text(keyring));

  EXPECT_THAT(tidelock("init"), Exits(2, "needs new keys"));
  EXPECT_TRUE(fs::is_empty(config.replicas[0].data));
}

TEST_F(Disks, OnesThatInitMadeUnseenCountAsLost) {
  start();
  hold_printer();
  stop_replicas();
  const auto wipe_and_reboot = [&](std::uint8_t replica) {
    forget_made_disks(config);
    cluster->wipe(replica);
    EXPECT_THAT(tidelock(fmt::format("init --replica {}", replica)), Exits(2, "already served"));
    fs::remove_all(config.replicas[replica].marker_directory);
  };
  for (const std::uint8_t replica : {0, 1}) wipe_and_reboot(replica);
  ASSERT_THAT(tidelock("init"), Exits(0, "created"));
  start_replicas();
  await_health();
  EXPECT_TRUE(printer_is_held());

  stop_replicas();
  for (const std::uint8_t replica : {0, 1, 2}) wipe_and_reboot(replica);
  ASSERT_THAT(tidelock("init"), Exits(0, "created"));
  start_replicas();
  std::this_thread::sleep_for(1s);
  EXPECT_THAT(tidelock("status"), Exits(3, "answers as replicas 0, 1, 2"));
}

// A former disk that is verified, and cannot learn of its successor since no view forms.
TEST_F(Disks, StatusNamesAReplacedDiskAndWaitsForItsSuccessor) {
  start();
  hold_printer();
  const config::Replica& moved = config.replicas[4];
  const auto swap_machines = [&] {
    cluster->kill(replica_member(4));
    for (const config::Path& here : {moved.data, moved.marker_directory}) {
      const config::Path there = here.string() + ".other";
      fs::create_directories(there);
      fs::rename(here, here.string() + ".swap");
      fs::rename(there, here);
      fs::rename(here.string() + ".swap", there);
    }
  };
  swap_machines();
  cluster->start(replica_member(4));
  await_health();

  for (const std::uint8_t replica : {0, 1}) cluster->wipe(replica);
  swap_machines();
  start_replicas();
  EXPECT_THAT(tidelock("status"), Exits(3, "another disk than the one that answers as replica 4"));
  const auto old_machine = nlohmann::json::parse(tidelock("status --json").output)["replicas"][4];
  EXPECT_EQ(old_machine["trust"], "replaced");

  swap_machines();
  fs::remove_all(moved.marker_directory.string() + ".other");
  start_replicas();
  await_health();
  EXPECT_TRUE(printer_is_held());
}

// As after a run in a container. The first marker has missed that run, and vouches for the copy.
TEST_F(Disks, ACopyFromBeforeARunWithASecondMarkerDoesNotPassForVerified) {
  start();
  const config::Path usual = config.replicas[2].marker_directory;
  const auto use_marker = [&](const config::Path& directory) {
    config.replicas[2].marker_directory = directory;
    write_config();
  };
  cluster->kill(replica_member(2));
  cluster->back_up(2);
  use_marker(usual / "other");
  cluster->start(replica_member(2));
  await_health();
  for (const std::uint8_t replica : {0, 1}) cluster->kill(replica_member(replica));
  hold_printer();

  stop_replicas();
  cluster->roll_back(2);
  use_marker(usual);
  for (const std::uint8_t replica : {0, 1, 2}) cluster->start(replica_member(replica));
  cluster->await([](const ClusterStatus& status) {
    return status.replicas[0] && status.replicas[1] && status.replicas[2];
  });
  std::this_thread::sleep_for(1s);
  const auto status = tidelock("status --json");
  ASSERT_THAT(status, Exits(3, ""));
  EXPECT_EQ(nlohmann::json::parse(status.output)["replicas"][2]["trust"], "unproven");

  for (const std::uint8_t replica : {3, 4}) cluster->start(replica_member(replica));
  await_health();
  EXPECT_TRUE(printer_is_held());
}

// The markers that they left behind name writes that their WALs have since trimmed.
TEST_F(Disks, OnesThatMoveAwayAndBackAreNotLost) {
  trim_wals_early();
  start();
  const auto move_to = [&](const std::vector<config::Replica>& machines) {
    stop_replicas();
    config.replicas = machines;
    write_config();
    for (int replica = 0; replica < 5; ++replica) {
      ASSERT_THAT(tidelock(fmt::format("move-in {}", replica)), Exits(0, "may now run"));
    }
    start_replicas();
    await_health();
  };
  const std::vector<config::Replica> old_machines = config.replicas;
  std::vector<config::Replica> new_machines = old_machines;
  for (config::Replica& machine : new_machines) machine.marker_directory /= "new";
  move_to(new_machines);
  write_several_segments();
  hold_printer();
  move_to(old_machines);
  EXPECT_TRUE(printer_is_held());
}

// Nothing in such a disk shows that it is newer than the marker that its machine has kept.
TEST_F(Disks, OnesThatWereRebuiltElsewhereAndMoveInAreNotLost) {
  start();
  hold_printer();
  const std::vector<config::Replica> old_machines = config.replicas;
  for (const std::uint8_t replica : {0, 1, 2}) {
    cluster->kill(replica_member(replica));
    cluster->wipe(replica);
    config.replicas[replica].marker_directory /= "new";
    write_config();
    cluster->start(replica_member(replica));
    await_health();
  }
  stop_replicas();
  config.replicas = old_machines;
  write_config();
  for (const int replica : {0, 1, 2}) {
    ASSERT_THAT(tidelock(fmt::format("move-in {}", replica)), Exits(0, "may now run"));
  }
  start_replicas();
  await_health();
  EXPECT_TRUE(printer_is_held());
}

// A rebuilt disk numbers its writes from 1, so its marker is behind all that the old one has kept.
TEST_F(Disks, OldVolumesThatArePutBackAfterARebuildAreLost) {
  trim_wals_early();
  start();
  write_several_segments();
  for (std::uint8_t replica = 0; replica < 5; ++replica) {
    cluster->kill(replica_member(replica));
    cluster->back_up(replica);
    cluster->wipe(replica);
    cluster->start(replica_member(replica));
    await_health();
  }
  stop_replicas();
  for (std::uint8_t replica = 0; replica < 5; ++replica) cluster->roll_back(replica);
  start_replicas();
  cluster->await([](const ClusterStatus& status) {
    return std::ranges::all_of(status.replicas, [](const auto& report) {
      return report && report->status.hard_state.trust == nopaxos::Trust::kLost;
    });
  });
}

TEST_F(Disks, OneFailedReadCondemnsNone) {
  start();
  hold_printer();
  stop_replicas();
  for (const std::uint8_t replica : {0, 1, 2}) start_with_failing_reads(replica, "once");
  start_replicas();
  await_health();
  EXPECT_TRUE(printer_is_held());
  EXPECT_TRUE(fs::exists(config.replicas[0].data / "last-read-error"));
}

TEST_F(Disks, APathThatWritesButCannotReadCondemnsNone) {
  start();
  hold_printer();
  stop_replicas();
  for (const std::uint8_t replica : {0, 1, 2}) {
    start_with_failing_reads(replica, "everywhere");
    ASSERT_TRUE(eventually([&] { return cluster->pid(replica_member(replica)) == 0; }));
    EXPECT_THAT(cluster->last_words(replica_member(replica)), HasSubstr("cannot read"));
  }
  start_replicas();
  await_health();
  EXPECT_TRUE(printer_is_held());
}

TEST_F(Disks, OneFileThatIsUnreadableForOneStartCondemnsNone) {
  start();
  hold_printer();
  stop_replicas();
  for (const std::uint8_t replica : {0, 1, 2}) start_with_failing_reads(replica, "always");
  const auto answer = [](const ClusterStatus& status) {
    return status.replicas[0] && status.replicas[1] && status.replicas[2];
  };
  const ClusterStatus status = cluster->await(answer, 60s);
  for (const std::uint8_t replica : {0, 1, 2}) {
    ASSERT_EQ(status.replicas[replica]->status.hard_state.trust, nopaxos::Trust::kLost);
  }
  stop_replicas();
  start_replicas();
  await_health();
  EXPECT_TRUE(printer_is_held());
}

// After a power cut the others wait for all five, so that replica must not merely exit.
TEST_F(Disks, OneWithAnUnreadableFileIsRebuiltWithoutAnOperator) {
  start();
  hold_printer();
  for (std::uint8_t replica = 0; replica < 5; ++replica) cluster->reboot(replica);
  start_with_failing_reads(0, "always");
  start_replicas();
  await_health();
  EXPECT_TRUE(printer_is_held());
  EXPECT_TRUE(fs::exists(config.replicas[0].data / "last-read-error"));
}

TEST_F(Disks, AfterAPowerCutTheGroupResumesBesideACopyFromBeforeARebuild) {
  if (std::string id; !(std::ifstream("/etc/machine-id") >> id)) GTEST_SKIP() << "no machine id";
  start();
  hold_printer();
  cluster->kill(replica_member(1));
  cluster->back_up(1);
  cluster->wipe(1);
  cluster->start(replica_member(1));
  await_health();
  for (std::uint8_t replica = 0; replica < 5; ++replica) cluster->reboot(replica);
  cluster->roll_back(1);
  start_replicas();
  await_health();
  EXPECT_TRUE(printer_is_held());
}

}  // namespace
}  // namespace tidelock::server
