// Rotations of the cluster key, where a proxy has its own copy of the file, as on another machine.
#include "processes/proxies.h"
#include "seal/key_file.h"
#include "support/known_issue.h"

namespace tidelock::server {
namespace {

class Rotation : public Proxies {
 protected:
  void SetUp() override {
    configure(1);
    start_without_failovers();
    config::Config remote = config;
    remote.cluster_key = remote_key;
    copy_to_proxy();
    cluster->kill(proxy_member(0));
    run_proxy(0, remote);
    await_health();
  }

  [[nodiscard]] seal::Keyring keyring() const { return seal::read_keyring(config.cluster_key); }
  void copy_to_proxy() const { seal::write_key_file(remote_key, to_text(keyring())); }

  // For a command that stops for the proxy. A busy machine may make it stop a step earlier, so it
  // is repeated while it says that nothing was changed, which must then be true.
  [[nodiscard]] Ran step(const std::string& command) const {
    const seal::Keyring before = keyring();
    Ran ran;
    eventually([&] {
      ran = tidelock(command + " --timeout 1s");
      return ran.exit != 3 || keyring() != before;
    });
    return ran;
  }
  [[nodiscard]] Ran finish(const std::string& command) const {
    copy_to_proxy();
    return tidelock(command + " --timeout 60s");
  }
  void rotate() const {
    ASSERT_THAT(step("rotate-cluster-key"), Exits(4, "the key file has changed"));
    copy_to_proxy();
    ASSERT_THAT(step("rotate-cluster-key --resume"), Exits(4, "the key file has changed"));
    ASSERT_THAT(finish("rotate-cluster-key --resume"), Exits(0, "use the new cluster key"));
  }

  const config::Path remote_key = folder.path() / "remote.key";
};

TEST_F(Rotation, NeverSucceedsWithoutANewKeyUnlessItIsToldToResume) {
  EXPECT_THAT(finish("rotate-cluster-key --resume"), Exits(1, "NO NEW KEY"));
  ASSERT_THAT(step("rotate-cluster-key"), Exits(4, "proxy 0"));
  EXPECT_THAT(tidelock("rotate-cluster-key --resume --timeout 1s"), Exits(3, "proxy 0"));
  EXPECT_THAT(finish("retire-cluster-key"), Exits(1, "not in use yet"));
  EXPECT_THAT(finish("rotate-cluster-key"), Exits(1, "NO NEW KEY"));

  ASSERT_THAT(step("rotate-cluster-key --resume"), Exits(4, "proxy 0"));
  EXPECT_THAT(finish("rotate-cluster-key"), Exits(1, "NO NEW KEY"));
  EXPECT_THAT(finish("rotate-cluster-key --resume"), Exits(0, "use the new cluster key"));
}

TEST_F(Rotation, AForcedRetirementSucceedsOnlyOnceNoServerTakesTheOldKey) {
  config::Config stolen = config;
  stolen.cluster_key = folder.path() / "stolen.key";
  seal::write_key_file(stolen.cluster_key, to_text(keyring()));
  const std::string thief = "principals --timeout 1s -c " + save(stolen, "stolen.toml").string();
  ASSERT_NO_FATAL_FAILURE(rotate());
  ASSERT_TRUE(eventually([&] { return tidelock(thief).exit == 0; }));

  EXPECT_THAT(step("retire-cluster-key --force"), Exits(4, "proxy 0"));
  EXPECT_THAT(tidelock("retire-cluster-key --force --timeout 1s"), Exits(3, "MAY STILL WORK"));
  EXPECT_THAT(finish("retire-cluster-key"), Exits(0, "only the newest"));
  EXPECT_NE(tidelock(thief).exit, 0);
}

TEST_F(Rotation, ServersThatStartOnAnOldFileDoNotTakeTheRetiredKey) {
  const seal::Keyring stolen = keyring();
  ASSERT_NO_FATAL_FAILURE(rotate());
  ASSERT_THAT(step("retire-cluster-key --force"), Exits(4, "proxy 0"));
  ASSERT_THAT(finish("retire-cluster-key"), Exits(0, "only the newest"));
  no_failover.reset();
  client.reset();
  tethers.clear();
  cluster.reset();

  seal::write_key_file(config.cluster_key, to_text(stolen));
  cluster.emplace(file, config, LocalCluster::Options{servers_program});
  KNOWN_ISSUE(tidelock("principals --timeout 60s").exit != 0);
}

}  // namespace
}  // namespace tidelock::server
