#include "admin/ttl_record.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <sstream>

#include "base/error.h"
#include "leases/validation.h"
#include "net/descriptor.h"
#include "seal/key_file.h"
#include "storage/checksum.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

namespace fs = std::filesystem;

constexpr leases::Millis kWorstTtl = leases::kWidestLimits.max_ttl;
constexpr std::size_t kMostRecordBytes = 1 << 20;  // A longer one counts as damaged.

struct Contents {
  leases::Millis ttl{};
  std::set<std::string> clusters;
};

std::string name_of(const seal::KeyId& key, std::uint64_t tokens_above) {
  return fmt::format("{:016x}", storage::checksum(wire::encode(key), tokens_above));
}

// It covers the machine and the very file, so a copy fails it even if it is put back in that place.
std::string checksum_of(const Contents& contents, const config::Path& file,
                        const net::Descriptor& opened) {
  struct statx found {};
  net::require(::statx(opened.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &found),
               "examine " + file.string());
  std::string machine;
  std::ifstream("/etc/machine-id") >> machine;
  const std::string all = fmt::format(
      "{} {} {} {} {} {} {}", machine, fs::weakly_canonical(file.parent_path()).string(),
      found.stx_ino, found.stx_btime.tv_sec, found.stx_btime.tv_nsec, contents.ttl.count(),
      fmt::join(contents.clusters, " "));
  return fmt::format("{:016x}", storage::checksum(all, 0));
}

// One that is missing, damaged or copied covers no cluster.
Contents contents_of(const config::Path& file) {
  // One descriptor gives both the text and the inode, since another process may replace the file.
  const int found = ::open(file.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC);
  if (found < 0) return {};
  const net::Descriptor opened(found, "read " + file.string());
  std::string text(kMostRecordBytes, '\0');
  text.resize(std::max<ssize_t>(::read(opened.get(), text.data(), text.size()), 0));
  std::istringstream in(text);
  std::string checksum;
  leases::Millis::rep millis = 0;
  if (!(in >> checksum >> millis)) return {};
  Contents contents{leases::Millis(millis)};
  for (std::string name; in >> name;) contents.clusters.insert(name);
  return checksum == checksum_of(contents, file, opened) ? contents : Contents{};
}

}  // namespace

Lineage lineage_of(const config::Config& config) {
  const seal::Keyring keyring = seal::read_keyring(config.cluster_key);
  return {keyring.lineage(), keyring.tokens_above};
}

// It is not named like a key, since it must stay when the keys are moved away for a restore.
TtlRecord::TtlRecord(const config::Config& config)
    : file_(fs::absolute(config.cluster_key).replace_extension("longest-ttl")) {}

bool TtlRecord::is_writable() const { return ::access(file_.parent_path().c_str(), W_OK) == 0; }

std::optional<leases::Millis> TtlRecord::longest_ttl(const Lineage& cluster) const {
  const Contents contents = contents_of(file_);
  const auto is_covered = [&](const seal::KeyId& key) {
    return contents.clusters.contains(name_of(key, cluster.tokens_above));
  };
  return std::ranges::any_of(cluster.keys, is_covered) ? std::optional(contents.ttl) : std::nullopt;
}

std::optional<leases::Millis> TtlRecord::longest_ttl() const {
  const Contents contents = contents_of(file_);
  return contents.clusters.empty() ? std::nullopt : std::optional(contents.ttl);
}

void TtlRecord::cover(const Lineage& cluster, leases::Millis ttl) const {
  const std::string action = "write " + file_.string();
  const net::Descriptor folder(::open(file_.parent_path().c_str(), O_DIRECTORY | O_CLOEXEC),
                               action);
  net::require(::flock(folder.get(), LOCK_EX), action);  // Of two raises, the higher must stay.
  Contents contents = contents_of(file_);
  contents.ttl = std::max(contents.ttl, ttl);
  contents.clusters.insert(name_of(cluster.keys.back(), cluster.tokens_above));

  const config::Path draft = file_.string() + ".new";
  fs::remove(draft);
  const net::Descriptor out(::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644),
                            action);
  const std::string text = fmt::format("{} {} {}\n", checksum_of(contents, draft, out),
                                       contents.ttl.count(), fmt::join(contents.clusters, " "));
  if (::write(out.get(), text.data(), text.size()) != std::ssize(text)) {
    throw Error("cannot {}: {}", action, net::last_error());
  }
  net::require(::fsync(out.get()), action);
  fs::rename(draft, file_);
  net::require(::fsync(folder.get()), action);
}

void TtlRecord::erase() const { fs::remove(file_); }

leases::Limits record_first_limits(const config::Config& config) {
  const leases::Millis at_init(seal::read_keyring(config.cluster_key).max_ttl_ms);
  leases::Limits limits = config.first_limits;
  limits.grants_from = limits.max_ttl < at_init ? leases::outlasting(at_init) : leases::Millis{};
  if (limits.max_ttl <= at_init) return limits;

  const TtlRecord record(config);
  const Lineage cluster = lineage_of(config);
  const std::optional recorded = record.longest_ttl(cluster);
  if (recorded >= limits.max_ttl) return limits;
  if (recorded && record.is_writable()) {
    record.cover(cluster, limits.max_ttl);
  } else {
    limits.max_ttl = at_init;
  }
  return limits;
}

leases::Millis ttl_to_outlast(leases::Millis seen, const config::Config& config,
                              const Lineage& cluster) {
  return std::max(seen,
                  std::max(TtlRecord(config).longest_ttl(cluster).value_or(kWorstTtl), kWorstTtl));
}

bool awaits_the_operator(leases::Millis wait) { return wait >= leases::outlasting(kWorstTtl); }

}  // namespace tidelock::server
