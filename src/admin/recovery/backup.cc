#include "admin/recovery/backup.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <set>

#include "admin/operator.h"
#include "admin/recovery/disk_rank.h"
#include "admin/recovery/download.h"
#include "admin/recovery/roll_call.h"
#include "base/error.h"
#include "base/files.h"
#include "net/descriptor.h"
#include "seal/key_file.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

namespace fs = std::filesystem;

// One for each cluster version, from 1.
constexpr std::array<std::string_view, nopaxos::kLatestVersion> kFormats{
    "tidelock backup 7\n", "tidelock backup 8\n", "tidelock backup 9\n", "tidelock backup 10\n",
    "tidelock backup 11\n"};
constexpr std::string_view kFormat = kFormats.back();
static_assert(!kFormat.empty());
// It only lacks key ids, some addresses and some kinds of record, so it can still be restored.
constexpr std::string_view kOldestFormat = "tidelock backup 6\n";
constexpr std::string_view kStaleMark = "may be stale\n";
constexpr nopaxos::ClusterVersion kHasFirstLimitsFrom = nopaxos::kVersion3;
constexpr Duration kDonorSurveyTimeout = 200ms;
constexpr std::size_t kPiece = 1 << 20;
constexpr std::size_t kChecksumBytes = sizeof(std::uint64_t);

// What storage::checksum() gives with a seed of zero, for bytes that come in pieces.
class RunningChecksum {
 public:
  RunningChecksum() { XXH3_64bits_reset(state_.get()); }

  void add(ByteView bytes) { XXH3_64bits_update(state_.get(), bytes.data(), bytes.size()); }
  [[nodiscard]] std::uint64_t sum() const { return XXH3_64bits_digest(state_.get()); }

 private:
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_{XXH3_createState(),
                                                                  XXH3_freeState};
};

void write_all(const net::Descriptor& out, ByteView bytes, std::string_view action) {
  while (!bytes.empty()) {
    const ssize_t written = ::write(out.get(), bytes.data(), bytes.size());
    net::require(written, action);
    bytes.remove_prefix(written);
  }
}

class BackupFile {
 public:
  explicit BackupFile(const config::Path& file) : file_(file), in_(file, std::ios::binary) {
    std::error_code problem;
    size_ = fs::file_size(file, problem);
    if (problem) throw Error("cannot read {}: {}", file.string(), problem.message());
  }

  [[nodiscard]] std::size_t size() const { return size_; }
  // Up to kPiece of the bytes from `from` to `end`. They last until the next call.
  ByteView piece(std::size_t from, std::size_t end) {
    piece_.resize(std::min(kPiece, end - from));
    if (!in_.seekg(static_cast<std::streamoff>(from)).read(piece_.data(), std::ssize(piece_))) {
      throw Error("cannot read {}: {}", file_.string(), net::last_error());
    }
    return piece_;
  }

 private:
  config::Path file_;
  std::ifstream in_;
  std::size_t size_ = 0;
  Bytes piece_;
};

ByteView without_mark(ByteView head) {
  return head.starts_with(kStaleMark) ? head.substr(kStaleMark.size()) : head;
}

// The first line, or as much as any format's could take.
ByteView format_in(ByteView head) {
  return head.substr(0, std::min(head.find('\n'), kFormat.size() - 1) + 1);
}

bool has_first_limits(ByteView format) {
  return std::find(kFormats.begin() + (kHasFirstLimitsFrom - nopaxos::kVersion1), kFormats.end(),
                   format) != kFormats.end();
}

// It reads the file twice, so that nothing damaged is parsed.
std::optional<Backup> parse(BackupFile& file, const OnProgress& on_progress) {
  if (file.size() < kFormat.size() + kChecksumBytes) return std::nullopt;
  const std::size_t covered = file.size() - kChecksumBytes;
  RunningChecksum checksum;
  for (std::size_t done = 0; done < covered; done += kPiece) {
    on_progress("reading", done, covered);
    checksum.add(file.piece(done, covered));
  }
  if (wire::Cursor(file.piece(covered, file.size())).fixed() != checksum.sum()) return std::nullopt;

  Backup backup{.checksum = fmt::format("{:016x}", checksum.sum()), .bytes = file.size()};
  const ByteView head = file.piece(0, covered);
  backup.may_be_stale = head.starts_with(kStaleMark);
  const ByteView format = format_in(without_mark(head));
  wire::Cursor in(without_mark(head).substr(format.size()));
  wire::get(in, backup.label);
  if (format != kOldestFormat) wire::get(in, backup.key_ids);
  if (has_first_limits(format)) wire::get(in, backup.first_limits.emplace());
  if (!in.ok()) return std::nullopt;
  backup.state = std::make_unique<leases::LeaseMachine>(backup.label.limits);
  for (std::size_t done = head.size() - in.rest().size(); done < covered; done += kPiece) {
    on_progress("checking", done, covered);
    if (!backup.state->skim(file.piece(done, covered))) return std::nullopt;
  }
  if (!backup.state->finish_restore()) return std::nullopt;
  return backup;
}

std::string_view backup_format(nopaxos::ClusterVersion version) {
  if (version < nopaxos::kVersion1 || version > nopaxos::kLatestVersion) {
    throw Error("this release lacks cluster version {}; take the backup with the servers' release",
                version);
  }
  return kFormats[version - nopaxos::kVersion1];
}

void write_backup(const net::Descriptor& out, std::string_view action, bool may_be_stale,
                  ByteView labels, const leases::Limits& first_limits, Download& download,
                  std::uint64_t bytes_per_second, const OnProgress& on_progress) {
  RunningChecksum checksum;
  const auto write = [&](ByteView bytes) {
    checksum.add(bytes);
    write_all(out, bytes, action);
  };
  if (may_be_stale) write(kStaleMark);
  bool has_begun = false;
  download.copy(bytes_per_second, on_progress, [&](ByteView piece) {
    if (!std::exchange(has_begun, true)) {
      // Until an upgrade is finalized, the earlier release must be able to restore it.
      const std::string_view format = backup_format(nopaxos::snapshot_version(piece));
      write(format);
      write(labels);
      if (has_first_limits(format)) write(wire::encode(first_limits));
    }
    write(piece);
  });
  Bytes sum;
  wire::put_fixed(sum, checksum.sum());
  write_all(out, sum, action);
  net::require(::fsync(out.get()), action);
}

nopaxos::Slot slot_to_cover(const ClusterStatus& status, std::uint8_t donor) {
  // The sequencer has seen every acknowledged write committed.
  if (status.serving()) return status.sequencers[*status.active_sequencer()]->status.committed;
  const ReplicaReport& report = *status.replicas[donor];
  return std::max(extent_of(report).slot, report.status.hard_state.origin);
}

}  // namespace

WallTime wall_time() {
  return std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now());
}

std::uint8_t choose_donor(const ClusterStatus& status) {
  const auto merit = [&](std::uint8_t index) {
    const bool spare = status.could_lead(index) && status.leader() != index;
    return std::tuple(spare, rank_of_disk(status, index));
  };
  std::optional<std::uint8_t> best;
  for (std::size_t index = 0; index < status.replicas.size(); ++index) {
    if (status.replicas[index] && (!best || merit(index) > merit(*best))) best = index;
  }
  if (!best) throw Error("no replica answers; see `tidelock status`");
  if (!status.serving() && extent_of(*status.replicas[*best]).slot == nopaxos::Slot{}) {
    throw Error("no replica that answers has any data; see `tidelock status`");
  }
  return *best;
}

// By the time of a restore, a name may have followed its server, or been taken from it.
std::vector<Bytes> server_addresses(const config::Config& config) {
  std::set<Bytes> addresses;
  const auto add = [&](const net::HostPort& address) {
    addresses.insert(address.text());
    for (const net::Address& found : address.try_resolve_both_families())
      addresses.insert(found.text());
  };
  for (const Member member : roll_of(config)) add(address_of(member, config));
  for (const config::Spare& spare : config.spares) {
    if (!spare.vacant()) add(spare.machine.address);
  }
  return {addresses.begin(), addresses.end()};
}

Backup take_backup(const config::Config& config, WallTime began, ClusterStatus status,
                   const config::Path& file, std::uint64_t bytes_per_second,
                   const OnProgress& on_progress) {
  if (fs::exists(file)) throw Error("{} exists already; choose another name", file.string());
  // It holds every principal's names and values, so only its owner may read it.
  std::string draft = file.string() + ".draft-XXXXXX";
  const std::string action = "write " + file.string();
  const net::Descriptor out(::mkostemp(draft.data(), O_CLOEXEC), action);
  const absl::Cleanup remove_draft = [&] { ::unlink(draft.c_str()); };

  std::uint8_t donor = 0;
  std::optional<Download> download;
  std::optional<nopaxos::Slot> slot;
  const bool may_be_stale = !status.serving();
  while (!slot) {
    donor = choose_donor(status);
    if (!agrees_with(status.replicas[donor]->process.config_fingerprint, config)) {
      throw Error("replica {} runs with another configuration: {}", donor, kConfigFingerprintRule);
    }
    const nopaxos::Slot at_least = slot_to_cover(status, donor);
    // One that was still replaying can halt before that slot. Then we choose again.
    const auto has_halted = [&] {
      if (status.serving()) return false;
      ClusterStatus now = Operator(config).survey(kDonorSurveyTimeout);
      const std::optional<ReplicaReport>& report = now.replicas[donor];
      if (!report || !report->status.halted || report->status.executed >= at_least) return false;
      status = std::move(now);
      return true;
    };
    slot = download.emplace(config, donor, at_least).await_snapshot(on_progress, has_halted);
  }
  BackupLabel label{.cluster_id = config.cluster_id,
                    .limits = config.limits,
                    .server_addresses = server_addresses(config),
                    .taken_at = began,
                    .slot = *slot};
  Bytes labels = wire::encode(label);
  wire::put(labels, seal::read_keyring(config.cluster_key).lineage());
  write_backup(out, action, may_be_stale, labels, config.first_limits, *download, bytes_per_second,
               on_progress);
  BackupFile written(draft);
  std::optional<Backup> backup = parse(written, on_progress);
  if (!backup) throw Error("replica {} gave a snapshot that cannot be read", donor);

  net::require(publish_without_replacing(draft.c_str(), file.c_str()), action);
  const net::Descriptor folder(::open(fs::absolute(file).parent_path().c_str(), O_RDONLY), action);
  net::require(fsync_directory(folder.get()), action);
  return std::move(*backup);
}

Backup read_backup(const config::Path& file, const OnProgress& on_progress) {
  BackupFile opened(file);
  const ByteView contents = opened.piece(0, opened.size());
  const ByteView format = format_in(without_mark(contents));
  if (format != kOldestFormat && std::ranges::count(kFormats, format) == 0) {
    throw Error(
        "{} is not a backup that this release can read, which would begin with \"{}\"; if another "
        "release took it, use that release",
        file.string(), kFormat.substr(0, kFormat.size() - 1));
  }
  std::optional<Backup> backup = parse(opened, on_progress);
  if (!backup) throw Error("{} is damaged or cut short; use another backup", file.string());
  return std::move(*backup);
}

}  // namespace tidelock::server
