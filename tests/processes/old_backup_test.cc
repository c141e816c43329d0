// Backups of earlier releases. In format 6, the principals' keys were counted from zero.
#include <absl/strings/escaping.h>

#include <fstream>

#include "processes/running.h"
#include "seal/key_file.h"

namespace tidelock::server {
namespace {

// Taken by deb9149. Principal 2 was revoked, `default` was rotated, and so was `runners`, whose
// grace runs. It holds job/1.
constexpr const char* kBackup =
    "746964656c6f636b206261636b757020360a1036306131383537363739306535646336d00f80b89929f403e0a712"
    "c08db701c09a0cc0843dc0843d801090a10f0000050e3132372e362e362e363a373430300e3132372e362e362e36"
    "3a373430310e3132372e362e362e363a373430320e3132372e362e362e363a373430330e3132372e362e362e363a"
    "37343034dca7afb184e991032700b5d2bebe0101f0ecc2be01010603010100000101020200000100000100056a6f"
    "622f31018bb8b0a5f33a3aeb0200010300d00fe6c39ae30800003b80213a9a31ba4eecede76ad25e54b806000300"
    "0764656661756c74818004b886c79101010100a08d0680897aa08d06e0c65ba09c01a0c21e80dddb0180b8992900"
    "03010772756e6e657273838004d1929288cad2130101046a6f622fa08d064da08d06e0c65ba09c01a0c21e80dddb"
    "0180b8992900040100056a6f622f310100000500e6c39ae308999767cce429b784";

// Taken by 9837135, whose wire version is 4 and disk format 10.
constexpr const char* kLaterBackup =
    "746964656c6f636b206261636b757020370a1034313034626561366365303962356563b81780b89929f403e0a712"
    "c08db701c09a0cc0843dc0843d801090a10f0000070e3132372e302e302e313a373430300e3132372e302e302e31"
    "3a373430310e3132372e302e302e313a373430320e3132372e302e302e313a373430330e3132372e302e302e313a"
    "373430340e3132372e302e302e313a373430360e3132372e302e302e313a37343038c9bef0b3b58c990318011d04"
    "bd7dee7c060600dfc0f24601dfc0f2468bc188e281bc900104020101000001010202008ac188e281bc90018bc188"
    "e281bc900100000100056a6f622f318bc188e281bc900109e0a6a8fd7409b30200010200b81787a09dd30b000044"
    "56460e0f6f5422b2feb4bfc09cadb8040007000764656661756c7401000001010100a08d0680897aa08d06e0c65b"
    "a09c01a0c21e80dddb0180b899290007010772756e6e65727382808cccbbf3e0e403828094a4baf3e0e403bd8589"
    "b9c9d213828094a4baf3e0e4030101046a6f622fa08d064da08d06e0c65ba09c01a0c21e80dddb0180b899290104"
    "8bc188e281bc900100056a6f622f318bc188e281bc90010000050087a09dd30b669fbafdd65adbd6";

using OldBackup = Running;

TEST_F(OldBackup, OfTheLastDiskFormatIsStillRead) {
  const std::string backup = folder.path() / "backup";
  std::ofstream(backup, std::ios::binary) << absl::HexStringToBytes(kLaterBackup);
  EXPECT_THAT(tidelock("check-backup " + backup), Exits(0, "1 leases, 2 principals"));
}

TEST_F(OldBackup, IsRestoredWithItsPrincipalsWhoseKeysCanBeRotated) {
  const std::string backup = folder.path() / "backup";
  std::ofstream(backup, std::ios::binary) << absl::HexStringToBytes(kBackup);
  std::ofstream(file) << format(config, file);
  ASSERT_THAT(tidelock("restore " + backup), Exits(0, "restored"));
  cluster.emplace(file, config, LocalCluster::Options{servers_program});
  const auto patiently = [&](const std::string& words) {
    return tidelock(words + " --timeout 60s");
  };
  EXPECT_THAT(patiently("principals"), Exits(0, "max_leases=77 "));
  write_client_key(file);
  EXPECT_THAT(patiently("get job/1"), Exits(0, "holder_count=0"));

  const std::string first = folder.path() / "first.key", second = folder.path() / "second.key";
  ASSERT_THAT(patiently("write-principal-key runners " + first), Exits(0, ""));
  EXPECT_THAT(patiently("get job/1 --key " + first), Exits(0, ""));
  ASSERT_THAT(patiently("rotate-principal runners " + first), Exits(0, "hold job/"));
  EXPECT_THAT(patiently("get job/1 --key " + first), Exits(0, ""));
  EXPECT_THAT(patiently("get other --key " + first), Exits(2, ""));
  ASSERT_THAT(patiently("rotate-principal runners " + second + " --grace 0s"), Exits(0, ""));
  EXPECT_THAT(patiently("get job/1 --key " + first), Exits(2, "this key was revoked"));

  // The revoked principal's number means nobody, even under the new cluster key.
  ASSERT_THAT(patiently("add-principal admins " + first + ".new --admin job/"), Exits(0, ""));
  seal::write_key_file(first, to_text(seal::read_keyring(config.cluster_key).issue({2})));
  EXPECT_THAT(patiently("get job/1 --key " + first), Exits(2, "this key was revoked"));
}

TEST_F(OldBackup, AKeyThatNobodyHasGetsNoGrace) {
  const std::string backup = folder.path() / "backup", key = folder.path() / "runners.key";
  std::ofstream(backup, std::ios::binary) << absl::HexStringToBytes(kBackup);
  std::ofstream(file) << format(config, file);
  ASSERT_THAT(tidelock("restore " + backup), Exits(0, "restored"));
  cluster.emplace(file, config, LocalCluster::Options{servers_program});

  const std::string rotate = "rotate-principal runners " + key + " --timeout 60s";
  ASSERT_THAT(tidelock(rotate), Exits(0, ""));
  EXPECT_THAT(tidelock(rotate), Exits(0, ""));
}

}  // namespace
}  // namespace tidelock::server
