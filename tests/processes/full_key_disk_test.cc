// The disk that has the cluster key fills up during a rotation.
#include "processes/running.h"
#include "seal/key_file.h"

namespace tidelock::server {
namespace {

class FullKeyDisk : public Running {
 protected:
  // Each write of the file syncs its draft, and after the rename its folder.
  [[nodiscard]] Ran after_syncs(int good, const std::string& command) const {
    Shell shell(
        fmt::format("GOOD_SYNCS={} LD_PRELOAD='{}' ASAN_OPTIONS=verify_asan_link_order=0 '{}' {} "
                    "--timeout 60s -c '{}' 2>&1",
                    good, FULL_DISK, TIDELOCK_PROGRAM, command, file.string()));
    std::string output = shell.rest();
    return {shell.exit_code(), std::move(output)};
  }
  [[nodiscard]] std::size_t keys() const {
    return seal::read_keyring(config.cluster_key).keys.size();
  }
};

TEST_F(FullKeyDisk, ACommandExitsWith2OnlyIfTheFileIsUnchanged) {
  start();
  EXPECT_THAT(after_syncs(0, "rotate-cluster-key"), Exits(2, "No space"));
  EXPECT_EQ(keys(), 1);
  EXPECT_THAT(after_syncs(2, "rotate-cluster-key"), Exits(4, "--resume"));
  ASSERT_THAT(tidelock("rotate-cluster-key --resume --timeout 60s"), Exits(0, ""));

  EXPECT_THAT(after_syncs(0, "retire-cluster-key --force"), Exits(2, "No space"));
  EXPECT_EQ(keys(), 2);
  EXPECT_THAT(after_syncs(1, "retire-cluster-key --force"), Exits(4, "MAY STILL WORK"));
  EXPECT_THAT(tidelock("retire-cluster-key --timeout 60s"), Exits(0, "only the newest"));
}

}  // namespace
}  // namespace tidelock::server
