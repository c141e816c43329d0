#include "admin/recovery/restore.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "admin/founding/init.h"
#include "admin/founding/succession.h"
#include "admin/members/members.h"
#include "admin/recovery/old_servers.h"
#include "base/error.h"
#include "config/limit_keys.h"
#include "seal/key_file.h"
#include "storage/checksum.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTimeToRestoreDisks = 1h;
constexpr DateTick kClocksAgreeWithin = 1min;

// The old cluster may have moved since the backup, and the new configuration is often a copy of its
// last. But that file's machines may also be new and not yet up, so their silence means nothing.
void require_stopped(const BackupLabel& label, const config::Config& config,
                     const std::vector<std::string>& destroyed) {
  std::vector<Bytes> places = server_addresses(config);
  places.insert(places.end(), label.server_addresses.begin(), label.server_addresses.end());
  auto [one_runs, silent] = look_for_servers(places);
  if (one_runs) {
    throw Error(
        "a server of the old cluster still runs, at an address of the backup's ({}) or of this "
        "configuration; stop them all for good",
        fmt::join(label.server_addresses, ", "));
  }
  std::erase_if(silent,
                [&](auto& it) { return std::ranges::count(label.server_addresses, it) == 0; });
  if (std::ranges::all_of(silent,
                          [&](auto& it) { return std::ranges::count(destroyed, it) > 0; })) {
    return;
  }
  throw Error(
      "nothing was changed: the old cluster had servers at {0}, and no machine says that they have "
      "stopped. IF THEY ARE ONLY PAUSED OR CUT OFF, A LEASE MAY GET TWO HOLDERS. If they are "
      "destroyed, or stopped for good, add: --destroyed {0}",
      fmt::join(silent, ","));
}

// A backup keeps the tokens that it knows. Beyond those they must not be ahead of the date, or no
// later session could move them up. Only these machines can tell if the first one's clock was.
void require_chosen_by_a_true_clock(const config::Config& config, const Backup& backup) {
  const std::uint64_t latest = date_now().value + kClocksAgreeWithin.count();
  const std::uint64_t known =
      std::max(backup.state->census().revision, backup.label.limits.counts_from);
  if (config.limits.counts_from <= latest || known > latest) return;
  throw Error(
      "this machine's clock is behind the one on which this restore began, and tokens depend on "
      "them. If this one is wrong, set it. Otherwise set that one, delete the [predecessor] table, "
      "the keys and the new disks, and begin anew");
}

void require_no_data(const config::Config& config, const std::vector<unsigned>& replicas) {
  for (const unsigned index : replicas) {
    if (!holds_data(config.replicas.at(index))) continue;
    throw Error("{} holds a replica's data; move it away, or name another directory",
                config.replicas[index].data.string());
  }
}

void require_unused(const config::Config& config) {
  if (config.limits.counts_from != 0) {
    throw Error(
        "this configuration has been restored into already; add --replica for a disk that it has "
        "not made yet, or delete its [predecessor] table and the keys to begin anew");
  }
  for (const config::Path& key : {config.cluster_key, config.client_key}) {
    if (fs::exists(key))
      throw Error("{} exists, but a restored cluster gets new keys; move it away", key.string());
  }
  std::vector<unsigned> all(config.replicas.size());
  std::iota(all.begin(), all.end(), 0);
  require_no_data(config, all);
}

// Each machine makes its own disks, and all must begin with the same snapshot. This names the parts
// of that snapshot that servers do not compare: the backup, the cluster version and the limits.
std::string name_of_first_state(const config::Config& config, const Backup& backup) {
  const Bytes first = wire::encode(leases::first_config(restored_limits(config, backup)));
  constexpr std::uint64_t kEdition = 1;  // Release 0.4.0 began with the principals' keys in force.
  return fmt::format("{}-{:016x}", backup.checksum, storage::checksum(first, kEdition));
}

}  // namespace

leases::Limits restored_limits(const config::Config& config, const Backup& backup) {
  leases::Limits limits = backup.state->limits().in_force;
  // A file's limits are read with two sets of defaults. Only both together show which keys it has.
  const std::vector earlier = config::named_limits(backup.label.limits);
  const std::vector now = config::named_limits(config.limits);
  const std::vector earlier_if_new =
      config::named_limits(backup.first_limits.value_or(config.first_limits));
  const std::vector if_new = config::named_limits(config.first_limits);
  for (std::size_t i = 0; i < now.size(); ++i) {
    if (now[i] != earlier[i] || if_new[i] != earlier_if_new[i]) {
      config::set_limit(limits, if_new[i].name, if_new[i].text());
    }
  }
  return limits;
}

config::Config found_successor(const config::Path& file, const Backup& backup,
                               std::uint64_t tokens_above,
                               const std::vector<std::string>& destroyed) {
  const leases::Limits& old = backup.label.limits;
  const std::optional lock = lock_config(file);
  const bool has_file = lock.has_value();
  config::Config config = has_file ? config::load(file) : default_config(file);
  if (!has_file) {
    config.limits = config.first_limits = backup.state->limits().in_force;
    config.limits.counts_from = 0;  // That was the old cluster's predecessor.
  }
  require_founders(config);
  require_unused(config);
  require_no_halt(config);
  require_stopped(backup.label, config, destroyed);

  const std::uint64_t known = backup.state->census().revision;
  if (wall_time() < backup.label.taken_at && tokens_above <= known) {
    throw Error(
        "this machine's clock is behind the backup's, and tokens depend on it; set it. If it is "
        "right, the backup's was ahead: give --tokens-above, with a number above all that the "
        "cluster issued, after the backup too. The backup knows of {}",
        known);
  }
  config.limits = successor_limits(config.limits, old, known, tokens_above);
  config.restored_from = name_of_first_state(config, backup);

  if (has_file) {
    record_predecessor(file, config);
  } else if (!create_config(file, config)) {
    throw Error("another command has just made {}; nothing was changed", file.string());
  }
  create_successors_key(config, backup.key_ids,
                        std::max(old.max_ttl, backup.state->limits().highest_max_ttl()));
  return config;
}

void restore_disks(const config::Config& config, const Backup& backup,
                   const std::vector<unsigned>& replicas) {
  require_founders(config);
  if (!config.restored_from.starts_with(backup.checksum)) {
    throw Error(
        "this configuration was not made from that backup; restore without --replica first, "
        "and copy the configuration and the cluster key from there");
  }
  if (config.restored_from != name_of_first_state(config, backup)) {
    throw Error(
        "this restore began with other [limits], or with another release; use the configuration "
        "and the release of the machine where it began");
  }
  if (age_of(config.limits) > kTimeToRestoreDisks) {
    throw Error(
        "this restore began over an hour ago, so its tokens may be in use; start the "
        "replica with an empty directory, or delete the [predecessor] table to begin anew");
  }
  require_chosen_by_a_true_clock(config, backup);
  require_ready_for(replicas, config);
  require_no_data(config, replicas);
  require_no_halt(config);
  require_predecessor_of(seal::read_keyring(config.cluster_key), config);

  const Bytes snapshot =
      backup.state->successor_snapshot(config.limits, leases::LeaseMachine::Keys::kNew, {},
                                       leases::first_config(restored_limits(config, backup)));
  for (const unsigned index : replicas) create_disk(config, index, snapshot);
}

}  // namespace tidelock::server
