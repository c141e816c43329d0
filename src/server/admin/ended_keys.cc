#include "server/admin/ended_keys.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/error.h"
#include "net/descriptor.h"
#include "seal/key_file.h"
#include "storage/posix/directory.h"

namespace tidelock::server {
namespace {

config::Path file_of(const config::Config& config) {
  return config.cluster_key.string() + ".revoked";
}

// The file may outlive the cluster, so each line names it.
std::uint64_t cluster_of(const config::Config& config) {
  return seal::read_keyring(config.cluster_key).cluster().value;
}

// A line that is cut short lacks its last character, and the next begins with a newline.
constexpr char kRecorded = ';';
constexpr char kWithdrawn = '!';  // It cancels one earlier line with the same numbers.

void append(const config::Config& config, const EndedKeys& ended, char end) {
  const std::string line =
      fmt::format("\n{} {} {} {} {} {}{}", cluster_of(config), ended.first.value, ended.below.value,
                  ended.in_grace.value, ended.until.value, ended.grace.count(), end);
  const config::Path file = file_of(config);
  const std::string action = "write " + file.string();
  constexpr int kFlags = O_WRONLY | O_APPEND | O_NOFOLLOW | O_CLOEXEC;
  const int made = ::open(file.c_str(), kFlags | O_CREAT | O_EXCL, 0600);
  const net::Descriptor out(made < 0 && errno == EEXIST ? ::open(file.c_str(), kFlags) : made,
                            action);
  struct stat key {};
  if (made >= 0 && ::geteuid() == 0 && ::stat(config.cluster_key.c_str(), &key) == 0) {
    net::require(::fchown(made, key.st_uid, key.st_gid), action);
  }
  if (::write(out.get(), line.data(), line.size()) != std::ssize(line) || ::fsync(out.get()) < 0) {
    throw Error("cannot {}: {}", action, net::last_error());
  }
  storage::sync_directory(absolute(file).parent_path());
}

}  // namespace

void record_ended_keys(const config::Config& config, const EndedKeys& ended) {
  append(config, ended, kRecorded);
}

void withdraw_ended_keys(const config::Config& config, const EndedKeys& recorded) {
  append(config, recorded, kWithdrawn);
}

std::vector<EndedKeys> read_ended_keys(const config::Config& config) {
  std::ifstream in(file_of(config));
  if (!in && errno == ENOENT) return {};
  if (!in) throw Error("cannot read {}: {}", file_of(config).string(), net::last_error());
  const std::uint64_t ours = cluster_of(config);
  std::vector<EndedKeys> all;
  for (std::string line; std::getline(in, line);) {
    std::uint64_t cluster = 0;
    EndedKeys ended;
    leases::Millis::rep grace = 0;
    char end = 0;
    std::istringstream(line) >> cluster >> ended.first.value >> ended.below.value >>
        ended.in_grace.value >> ended.until.value >> grace >> end;
    ended.grace = leases::Millis(grace);
    if (cluster != ours) continue;
    if (end == kRecorded) all.push_back(ended);
    if (end != kWithdrawn) continue;
    if (const auto found = std::ranges::find(all, ended); found != all.end()) all.erase(found);
  }
  return all;
}

}  // namespace tidelock::server
