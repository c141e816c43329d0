// Keys that were issued or ended by writes which the cluster has since lost.
#include "api/administrator.h"
#include "processes/losing.h"
#include "processes/made_disks.h"
#include "seal/key_file.h"

namespace tidelock::server {
namespace {

namespace fs = std::filesystem;

class LostKeys : public Losing {
 protected:
  void SetUp() override { start(); }

  [[nodiscard]] std::string path(const char* name) const { return folder.path() / name; }
  void must(const std::string& arguments) const {
    EXPECT_THAT(tidelock(arguments + " --timeout 60s"), Exits(0, ""));
  }
  [[nodiscard]] Ran read_with(const std::string& key) const {
    return tidelock("get x --timeout 60s --key " + key);
  }

  // Replicas 0 and 1 hear of nothing after this.
  void leave_two_behind() {
    const auto known = [](const ClusterStatus& status) {
      return status.healthy() &&
             status.replicas[0]->status.hard_state.sync_point > nopaxos::Slot{20};
    };
    const nopaxos::Slot end = cluster->await(known, 60s).replicas[0]->status.end;
    cluster->await(
        [&](const ClusterStatus& status) {
          return std::ranges::all_of(status.replicas, [&](const auto& report) {
            return report && report->status.hard_state.sync_point > end;
          });
        },
        60s);
    stop({0, 1});
  }
  void make_every_disk_again(const std::string& command) {
    for (std::uint8_t replica = 0; replica < 5; ++replica) {
      cluster->reboot(replica);
      fs::remove_all(config.replicas[replica].data);
    }
    restart_sequencers();
    forget_made_disks(config);
    ASSERT_THAT(tidelock(command), Exits(0, ""));
    run({0, 1, 2, 3, 4});
  }
  Ran lose_the_other_three() {
    for (const std::uint8_t replica : {2, 3, 4}) cluster->wipe(replica);
    for (const std::uint8_t replica : {0, 1}) cluster->reboot(replica);
    restart_sequencers();
    run({0, 1, 2, 3, 4});
    return confirmed("accept-loss");
  }
};

TEST_F(LostKeys, AreNotIssuedAgainAfterAnAcceptedLoss) {
  leave_two_behind();
  must("add-principal guest " + path("guest.key") + " --read x");
  must("revoke-principal guest");
  must("rotate-principal default " + path("leaked.key"));
  must("rotate-principal default " + path("later.key") + " --grace 0s");
  ASSERT_THAT(lose_the_other_three(), Exits(0, ""));

  must("add-principal admins " + path("admins.key") + " --admin x");
  must("rotate-principal default " + path("later.key"));
  for (const char* lost : {"guest.key", "leaked.key", "client.key"}) {
    EXPECT_THAT(read_with(path(lost)), Exits(2, "this key was revoked")) << lost;
  }
  for (const char* good : {"admins.key", "later.key"}) {
    EXPECT_THAT(read_with(path(good)), Exits(0, "")) << good;
  }
  EXPECT_THAT(tidelock("write-principal-key admins " + path("guest.key") + " --timeout 60s"),
              Exits(2, "nothing was changed"));
}

TEST_F(LostKeys, AreNotIssuedAgainByASecondSetOfDisks) {
  must("add-principal guest " + path("guest.key") + " --read x");
  for (std::uint8_t replica = 0; replica < 5; ++replica) {
    cluster->reboot(replica);
    fs::remove_all(config.replicas[replica].data);
  }
  restart_sequencers();
  forget_made_disks(config);
  ASSERT_THAT(tidelock("init"), Exits(0, ""));
  run({0, 1, 2, 3, 4});

  must("add-principal admins " + path("admins.key") + " --admin x");
  EXPECT_THAT(read_with(path("guest.key")), Exits(2, "this key was revoked"));
}

TEST_F(LostKeys, StayRevokedThoughMachinesWithNoNotesMakeEveryDiskAgain) {
  const config::Path desk = folder.path() / "desk";
  fs::create_directory(desk);
  for (const config::Path& needed : {file, config.cluster_key}) fs::copy(needed, desk);
  must("revoke-principal default --config " + (desk / file.filename()).string());
  for (std::uint8_t replica = 0; replica < 5; ++replica) {
    cluster->reboot(replica);
    fs::remove_all(config.replicas[replica].data);
  }
  restart_sequencers();
  ASSERT_THAT(tidelock("init"), Exits(2, "has been made here before"));

  forget_made_disks(config);
  ASSERT_THAT(tidelock("init"), Exits(0, "created"));
  run({0, 1, 2, 3, 4});
  EXPECT_THAT(read_with(config.client_key), Exits(2, "this key was revoked"));
  // A script that takes the same steps for every first start does not bring it back.
  must("write-principal-key default " + path("second.key"));
  must("confirm-principal default");
  EXPECT_THAT(read_with(path("second.key")), Exits(0, ""));
  EXPECT_THAT(read_with(config.client_key), Exits(2, "this key was revoked"));
}

TEST_F(LostKeys, OfOneSetOfDisksWithoutAFounderDoNotWorkInTheNext) {
  for (const char* key : {"first.key", "second.key"}) {
    make_every_disk_again("init");
    must("write-principal-key default " + path(key));
    EXPECT_THAT(read_with(path(key)), Exits(0, ""));
  }
  EXPECT_THAT(read_with(path("first.key")), Exits(2, "this key was revoked"));
}

TEST_F(LostKeys, TheFirstClientKeyIsNotRevivedByASecondSetOfDisks) {
  must("rotate-principal default " + path("later.key") + " --grace 0s");
  make_every_disk_again("init");
  for (const char* ended : {"client.key", "later.key"}) {
    EXPECT_THAT(read_with(path(ended)), Exits(2, "this key was revoked")) << ended;
  }
}

// Nothing here depends on a record, on a date, or on the machine that made the lost changes.
TEST_F(LostKeys, NoKeyWorksUntilItIsConfirmedOrReissued) {
  for (const std::string name : {"guest", "leaked"}) {
    must(fmt::format("add-principal {} {}.key --read x", name, path(name.c_str())));
  }
  leave_two_behind();
  api::Administrator elsewhere(config, seal::read_keyring(config.cluster_key), 60s);
  ASSERT_TRUE(elsewhere.change({"guest", leases::Administer::Remove{}}));
  must("rotate-principal leaked " + path("lost.key") + " --grace 0s");
  ASSERT_THAT(lose_the_other_three(), Exits(0, "tidelock confirm-principal"));

  for (const char* key : {"guest.key", "leaked.key", "client.key"}) {
    EXPECT_THAT(read_with(path(key)), Exits(2, "this key is suspended")) << key;
  }
  EXPECT_THAT(tidelock("principals --timeout 60s"), Exits(0, "suspended=true"));
  EXPECT_THAT(tidelock("write-principal-key guest " + path("again.key") + " --timeout 60s"),
              Exits(2, "is suspended"));
  EXPECT_THAT(tidelock("confirm-principal leaked " + path("lost.key") + " --timeout 60s"),
              Exits(2, "the lost writes may have rotated it"));

  must("set-principal guest --read y");
  must("rotate-principal leaked " + path("new.key") + " --grace 1h");
  must("confirm-principal leaked");  // Too late for the suspended key.
  for (int twice = 0; twice < 2; ++twice) must("confirm-principal default " + path("client.key"));
  EXPECT_THAT(read_with(path("guest.key")), Exits(2, "this key is suspended"));
  for (const char* dead : {"leaked.key", "lost.key"}) {
    EXPECT_THAT(read_with(path(dead)), Exits(2, "this key was revoked")) << dead;
  }
  for (const char* good : {"client.key", "new.key"}) {
    EXPECT_THAT(read_with(path(good)), Exits(0, "")) << good;
  }
}

TEST_F(LostKeys, AGraceThatMayHaveEndedInTheLostWritesStaysEnded) {
  must("add-principal graced " + path("old.key") + " --read x");
  must("rotate-principal graced " + path("new.key") + " --grace 1h");
  leave_two_behind();
  ASSERT_THAT(lose_the_other_three(), Exits(0, ""));

  must("confirm-principal graced");
  EXPECT_THAT(read_with(path("old.key")), Exits(2, "this key was revoked"));
  EXPECT_THAT(read_with(path("new.key")), Exits(0, ""));
}

TEST_F(LostKeys, AReissuedKeyAloneWorksThoughEarlierRotationsHadDatesThatWereAhead) {
  must("add-principal runners " + path("first.key") + " --read x");
  api::Administrator elsewhere(config, seal::read_keyring(config.cluster_key), 60s);
  const auto rotate_tomorrow = [&](const char* key_file) {
    const leases::Serial present = leases::serial_of(elsewhere.find("runners")->value().credential);
    const leases::Administer::Rotate rotate{.serial = present + leases::fresh_serial(24 * 3600, 0)};
    EXPECT_TRUE(elsewhere.change({"runners", rotate}));
    must("write-principal-key runners " + path(key_file));
  };
  rotate_tomorrow("saved.key");
  leave_two_behind();
  rotate_tomorrow("lost.key");
  ASSERT_THAT(lose_the_other_three(), Exits(0, ""));

  must("rotate-principal runners " + path("new.key"));
  EXPECT_THAT(tidelock("accept-loss --confirm keys"), Exits(1, "nothing was changed"));
  EXPECT_THAT(read_with(path("new.key")), Exits(0, ""));
  EXPECT_GT(seal::read_principal_key(path("new.key")).credential,
            seal::read_principal_key(path("saved.key")).credential);
  for (const char* dead : {"first.key", "saved.key", "lost.key"}) {
    EXPECT_THAT(read_with(path(dead)), Exits(2, "this key was revoked")) << dead;
  }
}

TEST_F(LostKeys, AreNotRevivedByASecondSetOfDisksFromARestore) {
  must("add-principal guest " + path("guest.key") + " --read x");
  const std::string restore = "restore " + path("backup");
  ASSERT_THAT(tidelock("backup " + path("backup")), Exits(0, ""));
  no_failover.reset();
  client.reset();
  cluster.reset();
  for (const config::Path& old : {config.cluster_key, config.client_key}) fs::remove(old);
  for (const config::Replica& replica : config.replicas) fs::remove_all(replica.data);
  ASSERT_THAT(tidelock(restore), Exits(0, "restored"));
  cluster.emplace(file, config, LocalCluster::Options{servers_program});

  EXPECT_FALSE(fs::exists(config.client_key));
  EXPECT_THAT(tidelock("confirm-principal guest --timeout 60s"), Exits(2, "write-principal-key"));
  const auto issue_keys = [&](const std::string& suffix) {
    for (const char* name : {"default", "guest"}) {
      must(fmt::format("write-principal-key {} {}{}", name, path(name), suffix));
      EXPECT_THAT(read_with(path(name) + suffix), Exits(0, ""));
    }
  };
  issue_keys(".revoked");
  for (const std::string name : {"default", "guest"}) must("revoke-principal " + name);

  make_every_disk_again(restore + " --replica 0 --replica 1 --replica 2 --replica 3 --replica 4");
  for (const char* name : {"default.revoked", "guest.revoked"}) {
    EXPECT_THAT(read_with(path(name)), Exits(2, "this key was revoked")) << name;
  }
  issue_keys(".second");
  for (const char* name : {"default.revoked", "guest.revoked"}) {
    EXPECT_THAT(read_with(path(name)), Exits(2, "this key was revoked")) << name;
  }
}

}  // namespace
}  // namespace tidelock::server
