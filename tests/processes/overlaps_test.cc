// Commands that write key files, while another one runs or is stopped.
#include <fstream>
#include <list>

#include "processes/running.h"
#include "seal/key_file.h"

namespace tidelock::server {
namespace {

namespace fs = std::filesystem;

class Overlaps : public Running {
 protected:
  [[nodiscard]] std::string command(const std::string& arguments) const {
    return fmt::format("'{}' {} --config '{}' 2>&1", TIDELOCK_PROGRAM, arguments, file.string());
  }
  // Returns once the command has stopped itself, just before its first draft of a key file is
  // made (`call` is "mkostemp") or put in place ("rename").
  Shell& stopped_before(const char* call, const std::string& arguments) {
    Shell& shell =
        shells.emplace_back(fmt::format("exec env STOP_BEFORE={} LD_PRELOAD='{}' "
                                        "ASAN_OPTIONS=verify_asan_link_order=0 {}",
                                        call, STOPPED_WRITES, command(arguments)));
    EXPECT_TRUE(eventually([&] {
      std::string stat;
      std::getline(std::ifstream(fmt::format("/proc/{}/stat", shell.pid())), stat);
      return stat.find(") T ") != std::string::npos;
    }));
    return shell;
  }
  static Ran finish(Shell& shell) {
    shell.signal(SIGCONT);
    std::string output = shell.rest();
    return {shell.exit_code(), std::move(output)};
  }
  void must(const std::string& arguments) const {
    EXPECT_THAT(tidelock(arguments + " --timeout 60s"), Exits(0, ""));
  }
  [[nodiscard]] seal::Keyring keyring() const { return seal::read_keyring(config.cluster_key); }
  void expect_keys_to_match() const {
    EXPECT_TRUE(seal::read_principal_key(config.client_key) ==
                keyring().issue(seal::kFirstCredential));
  }

  const std::string key = folder.path() / "ops.key";
  std::list<Shell> shells;
};

TEST_F(Overlaps, AStoppedCommandNeitherHoldsUpARotationNorPutsBackItsDeadKey) {
  start();
  must("add-principal ops " + key + " --read x");
  const std::string rotate = "rotate-principal ops " + key + " --grace 0s";
  for (const char* call : {"mkostemp", "rename"}) {
    for (const std::string& first : {rotate, "write-principal-key ops " + key}) {
      Shell& stopped = stopped_before(call, first + " --timeout 60s");
      must(rotate);
      EXPECT_THAT(finish(stopped), Exits(0, "name=ops"));
      must("get x --key " + key);
    }
  }
}

TEST_F(Overlaps, TheLaterRotationIsKeptThoughTheEarlierWritesFirst) {
  start();
  must("add-principal ops " + key + " --read x");
  const std::string rotate = "rotate-principal ops " + key + " --grace 0s --timeout 60s";
  Shell& earlier = stopped_before("mkostemp", rotate);
  Shell& later = stopped_before("rename", rotate);
  for (Shell* each : {&earlier, &later}) EXPECT_THAT(finish(*each), Exits(0, "name=ops"));
  must("get x --key " + key);
}

TEST_F(Overlaps, TwoPrincipalsDoNotGetOneFile) {
  start();
  Shell& stopped = stopped_before("rename", "add-principal b " + key + " --admin y --timeout 60s");
  must("add-principal a " + key + " --read x");
  EXPECT_THAT(finish(stopped), Exits(4, "write-principal-key"));
  must("get x --key " + key);
}

TEST_F(Overlaps, AStoppedRotationNeitherHoldsUpARetirementNorPutsBackTheOldClusterKey) {
  start();
  for (const char* call : {"mkostemp", "rename"}) {
    Shell& stopped = stopped_before(call, "rotate-cluster-key --timeout 60s");
    must("rotate-cluster-key");
    must("retire-cluster-key --force");
    const seal::Keyring newest = keyring();
    ASSERT_THAT(finish(stopped), Exits(1, "another command"));
    ASSERT_TRUE(keyring() == newest);
  }
}

// Another configuration may name the same keys.
TEST_F(Overlaps, InitDoesNotReplaceAKeyThatAppearsMeanwhile) {
  std::ofstream(file) << config::format(config, file);
  Shell& stopped = stopped_before("rename", "init --first");
  const config::Path other = folder.path() / "other.toml";
  fs::copy(file, other);
  fs::remove(config.cluster_key.string() + ".max-ttl-ms");
  ASSERT_THAT(tidelock("init --first --config " + other.string()), Exits(0, "created"));
  const seal::Keyring first = keyring();
  EXPECT_THAT(finish(stopped), Exits(2, "exists already"));
  EXPECT_TRUE(keyring() == first);
  expect_keys_to_match();
}

TEST_F(Overlaps, OneOfSeveralRestoresSucceeds) {
  start();
  const std::string restore = "restore " + (folder.path() / "backup").string();
  ASSERT_THAT(tidelock("backup " + (folder.path() / "backup").string()), Exits(0, ""));
  client.reset();
  cluster.reset();
  for (const config::Path& old : {config.cluster_key, config.client_key}) fs::remove(old);
  for (const config::Replica& replica : config.replicas) fs::remove_all(replica.data);

  for (int i = 0; i < 3; ++i) shells.emplace_back("exec " + command(restore));
  int restored = 0;
  for (Shell& shell : shells) restored += finish(shell).exit == 0 ? 1 : 0;
  ASSERT_EQ(restored, 1);
  cluster.emplace(file, config, LocalCluster::Options{servers_program});
  write_client_key(file);
  must("get x");
}

}  // namespace
}  // namespace tidelock::server
