#include "admin/old_key_record.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "net/descriptor.h"
#include "server/date.h"
#include "storage/posix/directory.h"

namespace tidelock::server {

// The numbers are the cluster, the principal's first credential, the lowest that is not ended, the
// one in grace, the date at which that grace ends, and its length.
OldKeyRecord::OldKeyRecord(const config::Config& config, const seal::Keyring& keyring,
                           const leases::Administer& request, const leases::Principal& before)
    : config_(config) {
  if (keyring.least_version() > nopaxos::kVersion1) return;
  numbers_ = fmt::format("{} {} ", keyring.cluster().value, before.first.value);
  const auto* rotate = std::get_if<leases::Administer::Rotate>(&request.change);
  if (rotate == nullptr) {
    numbers_ += fmt::format("{} 0 0 0", UINT64_MAX);
    return;
  }
  // A suspended key is the previous one.
  const std::uint64_t newest = std::max(before.credential, before.previous).value;
  numbers_ +=
      fmt::format("{} {} {} {}", newest + 1, newest,
                  date_now().value + DateTick(rotate->grace).count(), rotate->grace.count());
}

config::Path OldKeyRecord::file_of(const config::Config& config) {
  return config.cluster_key.string() + ".revoked";
}

void OldKeyRecord::append(char mark) const {
  if (numbers_.empty()) return;
  const config::Path file = file_of(config_);
  const std::string action = "write " + file.string();
  constexpr int kFlags = O_WRONLY | O_APPEND | O_NOFOLLOW | O_CLOEXEC;
  const int made = ::open(file.c_str(), kFlags | O_CREAT | O_EXCL, 0600);
  const net::Descriptor out(made < 0 && errno == EEXIST ? ::open(file.c_str(), kFlags) : made,
                            action);
  // The key's owner must be able to read a record that root began.
  struct stat key {};
  if (made >= 0 && ::geteuid() == 0 && ::stat(config_.cluster_key.c_str(), &key) == 0) {
    net::require(::fchown(made, key.st_uid, key.st_gid), action);
  }
  // The newline comes first, in case the last line was cut short.
  const std::string line = fmt::format("\n{}{}", numbers_, mark);
  if (::write(out.get(), line.data(), line.size()) != std::ssize(line) || ::fsync(out.get()) < 0) {
    throw Error("cannot {}: {}", action, net::last_error());
  }
  storage::sync_directory(absolute(file).parent_path());
}

}  // namespace tidelock::server
