// What someone who reads the replicas' disks or a backup, and has a client's key, can do.
#include <fstream>
#include <iterator>
#include <set>

#include "processes/running.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

namespace fs = std::filesystem;

Bytes read_file(const fs::path& file) {
  std::ifstream in(file, std::ios::binary);
  return {std::istreambuf_iterator<char>(in), {}};
}

class StolenFiles : public Running {
 protected:
  // Every eight bytes that begin shortly after a mention of `name`, where its secret would be.
  static std::set<std::uint64_t> words_after(ByteView name, const Bytes& contents) {
    constexpr std::size_t kReach = 24;
    std::set<std::uint64_t> words;
    for (auto at = contents.find(name); at != Bytes::npos; at = contents.find(name, at + 1)) {
      ByteView near = ByteView(contents).substr(at + name.size(), kReach);
      for (; near.size() >= sizeof(std::uint64_t); near.remove_prefix(1)) {
        words.insert(wire::Cursor(near).fixed());
      }
    }
    return words;
  }
};

TEST_F(StolenFiles, NothingInAWalOrABackupReleasesALease) {
  start();
  Lease lease = client->acquire("the-printer", {.ttl = 10min}).wait().value();
  ASSERT_TRUE(lease.renew().wait());
  const Handle handle = lease.detach();
  const fs::path backup = folder.path() / "stolen.backup";
  ASSERT_THAT(tidelock("backup " + backup.string()), Exits(0, ""));

  Bytes disks;
  for (const config::Replica& replica : config.replicas) {
    for (const auto& entry : fs::recursive_directory_iterator(replica.data)) {
      if (entry.is_regular_file()) disks += read_file(entry.path());
    }
  }
  for (const Bytes& stolen : {disks, read_file(backup)}) {
    EXPECT_EQ(stolen.find(wire::encode(Opaque<void>{handle.secret})), Bytes::npos);
    const std::set<std::uint64_t> guesses = words_after("the-printer", stolen);
    ASSERT_FALSE(guesses.empty());
    for (const std::uint64_t guess : guesses) {
      EXPECT_FALSE(client->release({handle.token, guess}).wait());
    }
  }
  EXPECT_THAT(tidelock("release " + handle.text()), Exits(0, ""));
}

}  // namespace
}  // namespace tidelock::server
