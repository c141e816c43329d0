// Running clients follow their key file, so a command must take care which one it replaces.
#include <sys/stat.h>
#include <unistd.h>

#include "processes/running.h"
#include "seal/key_file.h"

namespace tidelock::server {
namespace {

namespace fs = std::filesystem;
using testing::ContainsRegex;
using testing::Not;

class KeyFiles : public Running {
 protected:
  static constexpr uid_t kNobody = 65534;

  void SetUp() override {
    start_without_failovers();
    ASSERT_THAT(patiently("add-principal ops " + key + " --admin x"), Exits(0, ""));
  }
  [[nodiscard]] Ran patiently(const std::string& arguments) const {
    return tidelock(arguments + " --timeout 60s");
  }
  void expect_refused(const fs::path& other) const {
    const seal::PrincipalKey before = seal::read_principal_key(other);
    for (const std::string command : {"rotate-principal ops ", "write-principal-key ops "}) {
      EXPECT_THAT(patiently(command + other.string()), Exits(2, "nothing was changed"));
      EXPECT_TRUE(seal::read_principal_key(other) == before);
    }
    EXPECT_THAT(patiently("principals").output, Not(ContainsRegex("old_key_ms=[1-9]")));
  }

  const std::string key = folder.path() / "ops.key";
};

TEST_F(KeyFiles, AnotherPrincipalsIsNotReplaced) { expect_refused(config.client_key); }

TEST_F(KeyFiles, ASymbolicLinkIsNotReplaced) {
  const fs::path link = folder.path() / "link.key";
  fs::create_symlink(key, link);
  expect_refused(link);
  EXPECT_TRUE(fs::is_symlink(link));

  ASSERT_THAT(patiently("rotate-principal ops " + key + " --grace 0s"), Exits(0, ""));
  EXPECT_THAT(patiently("get x --key " + link.string()), Exits(0, "holder_count=0"));
}

TEST_F(KeyFiles, AnotherClustersIsNotReplaced) {
  const nopaxos::Credential same = seal::read_principal_key(key).credential;
  seal::write_key_file(key, to_text(seal::Keyring::generate().issue(same)));
  expect_refused(key);
}

TEST_F(KeyFiles, AnotherClustersIsNotReplacedAfterARetirement) {
  ASSERT_THAT(patiently("rotate-cluster-key"), Exits(0, ""));
  ASSERT_THAT(patiently("retire-cluster-key --force"), Exits(0, ""));
  const seal::PrincipalKey theirs = seal::Keyring::generate().issue(seal::kFirstCredential);
  seal::write_key_file(key, to_text(theirs));
  EXPECT_THAT(patiently("write-principal-key default " + key), Exits(2, "nothing was changed"));
  EXPECT_TRUE(seal::read_principal_key(key) == theirs);
}

TEST_F(KeyFiles, AfterARestoreOnlyThePredecessorsAreReplaced) {
  ASSERT_THAT(patiently("rotate-cluster-key"), Exits(0, ""));
  ASSERT_THAT(patiently("retire-cluster-key --force"), Exits(0, ""));
  const std::string backup = folder.path() / "backup", other = folder.path() / "other.key";
  ASSERT_THAT(tidelock("backup " + backup), Exits(0, ""));
  no_failover.reset();
  client.reset();
  cluster.reset();
  for (const config::Path& old : {config.cluster_key, config.client_key}) fs::remove(old);
  for (const config::Replica& replica : config.replicas) fs::remove_all(replica.data);
  ASSERT_THAT(tidelock("restore " + backup), Exits(0, "restored"));
  cluster.emplace(file, config, LocalCluster::Options{servers_program});

  const nopaxos::Credential same = seal::read_principal_key(key).credential;
  seal::write_key_file(other, to_text(seal::Keyring::generate().issue(same)));
  expect_refused(other);
  EXPECT_THAT(patiently("rotate-principal ops " + key), Exits(0, ""));
  EXPECT_THAT(patiently("get x --key " + key), Exits(0, "holder_count=0"));
}

TEST_F(KeyFiles, ThatOfARevokedNamesakeIsNotReplaced) {
  ASSERT_THAT(patiently("revoke-principal ops"), Exits(0, ""));
  ASSERT_THAT(patiently("add-principal ops " + key + ".new --admin x"), Exits(0, ""));
  expect_refused(key);
}

TEST_F(KeyFiles, AnyOldOneOfThePrincipalIsReplaced) {
  for (int i = 0; i < 2; ++i) {
    ASSERT_THAT(patiently("rotate-principal ops " + key + ".new --grace 0s"), Exits(0, ""));
  }
  ASSERT_THAT(patiently("rotate-cluster-key"), Exits(0, ""));
  ASSERT_THAT(patiently("retire-cluster-key --force"), Exits(0, ""));
  EXPECT_THAT(patiently("write-principal-key ops " + key), Exits(0, ""));
  EXPECT_THAT(patiently("get x --key " + key), Exits(0, "holder_count=0"));
}

TEST_F(KeyFiles, ARotationByRootKeepsTheOwner) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can give a file away";
  const std::vector<std::string> files{key, config.cluster_key};
  for (const std::string& each : files) ASSERT_EQ(::chown(each.c_str(), kNobody, kNobody), 0);
  ASSERT_THAT(patiently("rotate-principal ops " + key), Exits(0, ""));
  ASSERT_THAT(patiently("rotate-cluster-key"), Exits(0, ""));
  for (const std::string& each : files) {
    struct stat status {};
    ASSERT_EQ(::stat(each.c_str(), &status), 0);
    EXPECT_TRUE(status.st_uid == kNobody && status.st_gid == kNobody) << each;
  }
}

// The write would fail only after the old key had ended.
TEST_F(KeyFiles, NoKeyIsRotatedIntoAFolderThatCannotBeRead) {
  const fs::path box = folder.path() / "box";
  fs::create_directory(box);
  fs::permissions(box, fs::perms::owner_write | fs::perms::owner_exec);
  const char* unprivileged =
      ::geteuid() == 0 ? "setpriv --bounding-set=-dac_override,-dac_read_search" : "";
  Shell probe(fmt::format("{0} '{1}' --version 2>&1 && ! {0} ls '{2}' 2>&1", unprivileged,
                          TIDELOCK_PROGRAM, box.string()));
  std::ignore = probe.rest();
  Shell rotation(
      fmt::format("{} '{}' rotate-principal ops '{}/ops.key' --grace 0s --timeout 60s "
                  "-c '{}' 2>&1",
                  unprivileged, TIDELOCK_PROGRAM, box.string(), file.string()));
  const std::string said = rotation.rest();
  fs::permissions(box, fs::perms::owner_all);
  if (probe.exit_code() != 0) GTEST_SKIP() << "root cannot give up its right to read here";
  EXPECT_THAT((Ran{rotation.exit_code(), said}), Exits(2, "nothing was changed"));
  EXPECT_THAT(patiently("get x --key " + key), Exits(0, ""));
}

// Or a thief could leave the stolen key in /tmp, and be given the next one.
TEST_F(KeyFiles, OneThatAnyUserCouldHavePlantedIsNotReplaced) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can give a file away";
  const fs::path open = folder.path() / "open";
  fs::create_directory(open);
  fs::permissions(open, fs::perms::all | fs::perms::sticky_bit);
  fs::copy_file(key, open / "ops.key");
  ASSERT_EQ(::chown((open / "ops.key").c_str(), kNobody, kNobody), 0);
  expect_refused(open / "ops.key");
}

}  // namespace
}  // namespace tidelock::server
