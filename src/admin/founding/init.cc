#include "admin/founding/init.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <sstream>
#include <thread>
#include <utility>

#include "admin/founding/role_key_files.h"
#include "admin/operator.h"
#include "base/error.h"
#include "base/files.h"
#include "config/table.h"
#include "leases/admission/validation.h"
#include "net/clock.h"
#include "net/entropy.h"
#include "net/udp_socket.h"
#include "seal/key_file.h"
#include "server/config_fingerprint.h"
#include "server/member.h"
#include "server/old_ttl_record.h"
#include "storage/posix/directory.h"
#include "storage/storage.h"

namespace tidelock::server {
namespace {

namespace fs = std::filesystem;

constexpr std::uint16_t kFirstPort = 7400;
constexpr std::uint16_t kPortsEach = 10;
constexpr std::uint16_t kLastPort = 7900;

constexpr Duration kTimeToMakeDisks = 24h;
constexpr Duration kLockTimeout = 30s;
constexpr Duration kSurveyTimeout = 1s;  // Twice the longest round trip that replicas allow for.

bool has_free_ports(const config::Config& config) {
  return std::ranges::all_of(members_of(config), [&](Member member) {
    const bool serves_clients =
        member.role == Member::Role::kSequencer || member.role == Member::Role::kProxy;
    return net::UdpSocket::is_free(address_of(member, config).resolve_local()) &&
           (!serves_clients || net::UdpSocket::is_free(client_address_of(member, config)));
  });
}

std::uint16_t highest_port(const config::Config& config) {
  std::uint16_t highest = 0;
  for (const Member member : members_of(config)) {
    highest = std::max(highest, address_of(member, config).port());
  }
  return highest;
}

net::Address next_free_after(net::Address address) {
  while (address.port() < std::numeric_limits<std::uint16_t>::max()) {
    address = address.with_port(address.port() + 1);
    if (net::UdpSocket::is_free(address)) return address;
  }
  throw Error("there is no free UDP port for a proxy on {}", address.host());
}

std::string text_of(const config::Path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return text.str();
}

bool write_and_sync(const net::Descriptor& out, const std::string& text) {
  return ::write(out.get(), text.data(), text.size()) == std::ssize(text) &&
         ::fsync(out.get()) == 0;
}

// The file must not exist.
void write_new(const config::Path& file, const std::string& text) {
  const std::string action = "write " + file.string();
  const net::Descriptor out(::open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644),
                            action);
  if (!write_and_sync(out, text)) {
    const std::string reason = net::last_error();
    fs::remove(file);
    throw Error("cannot {}: {}", action, reason);
  }
}

// The servers may run as another user than this command, and must still be able to read the file.
void keep_access(const config::Path& file, const config::Path& draft) {
  struct stat old {};
  if (::stat(file.c_str(), &old) != 0) return;
  const net::Descriptor out(::open(draft.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC),
                            "write " + draft.string());
  // Only root can give a file away. Its owner can still choose among its own groups.
  std::ignore = set_owner(out.get(), ::geteuid() == 0 ? old.st_uid : ::geteuid(), old.st_gid);
  net::require(set_mode(out.get(), old.st_mode & ACCESSPERMS), "keep the mode of " + file.string());
}

void replace(const config::Path& file, const std::string& text) {
  const config::Path draft = file.string() + ".new";
  fs::remove(draft);
  write_new(draft, text);
  keep_access(file, draft);
  fs::rename(draft, file);
  storage::sync_directory(fs::absolute(file).parent_path());
}

// What such a link leads to may well exist, on a volume that is not mounted yet.
void require_no_broken_link(const config::Path& path) {
  if (fs::exists(path) || !fs::is_symlink(path)) return;
  throw Error("{} is a link to {}, which is missing; mount its volume, or delete the link",
              path.string(), fs::read_symlink(path).string());
}

// Whether `file` has yet to be made. If so, its folder now exists.
bool prepare_for(const config::Path& file) {
  if (fs::exists(file)) return false;
  require_no_broken_link(file);
  storage::make_directory(fs::absolute(file).parent_path());
  return true;
}

// Another configuration may name the same key, and so its lock is not enough.
void write_new_key(const config::Path& file, const std::string& text) {
  if (!seal::write_key_file(file, text, [&] { return !fs::exists(file); })) {
    throw Error("{} exists already: another command has just made it", file.string());
  }
}

seal::Keyring new_keyring(const config::Config& config, seal::Roles roles) {
  seal::Keyring keyring = seal::Keyring::generate(roles);
  keyring.tokens_above = config.limits.counts_from;
  keyring.grants_after_ms = config.limits.grants_from.count();
  keyring.max_ttl_ms = config.limits.max_ttl.count();
  return keyring;
}

// It stays when the keys and the disks are deleted, and so tells the next `init` of this cluster.
config::Path max_ttl_file(const config::Config& config) {
  return config.cluster_key.string() + ".max-ttl-ms";
}

// The note comes first, so that no key is ever without it.
void write_cluster_key(const config::Config& config, const seal::Keyring& keyring) {
  note_max_ttl(config, config.limits.max_ttl);
  discard_ttl_record(config);
  write_new_key(config.cluster_key, seal::to_text(keyring));
  write_role_keys(config);
}

// The file may outlive the cluster, so its name says which cluster it is about.
config::Path note_of_disks(const config::Config& config) {
  return fmt::format("{}.disks-of-{:x}", config.cluster_key.string(),
                     seal::read_keyring(config.cluster_key).cluster().value);
}

// A key that is mounted read-only has no place for the note. `init --if-new` is for those.
void note_disk(const config::Config& config, std::uint8_t replica) {
  const config::Path file = fs::absolute(note_of_disks(config));
  if (::access(file.parent_path().c_str(), W_OK) != 0) return;
  const std::string action = "write " + file.string();
  const net::Descriptor out(
      ::open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW | O_CLOEXEC, 0644), action);
  if (!write_and_sync(out, replica_member(replica).name() + "\n")) {
    throw Error("cannot {}: {}", action, net::last_error());
  }
  storage::sync_directory(file.parent_path());
}

// New keys here must know that they follow this cluster.
void note_cluster(const config::Config& config) {
  const std::optional lock = lock_config(config.cluster_key);  // Configurations may share a key.
  note_max_ttl(config, config.limits.max_ttl);
}

}  // namespace

config::Config default_config(const config::Path& file, std::size_t proxies) {
  const net::Address loopback = net::Address::resolve("127.0.0.1:0");
  for (std::uint16_t port = kFirstPort; port < kLastPort; port += kPortsEach) {
    config::Config config =
        config::on_one_machine(file.parent_path(), loopback.with_port(port), proxies);
    if (has_free_ports(config)) return config;
  }
  throw Error("there are no {} free UDP ports in a row from {} to {} on 127.0.0.1",
              kPortsEach + 2 * proxies, kFirstPort, kLastPort);
}

void set_local_proxies(const config::Path& file, std::size_t count) {
  config::Config config = config::load(file);
  if (config.proxies.size() == count) return;
  if (text_of(file) != config::format(config, file)) {
    throw Error(
        "{} has been edited by hand, and lists {} proxies; change its [[proxies]] yourself (see "
        "docs/operate.md), and leave out --proxies",
        file.string(), config.proxies.size());
  }
  if (!has_free_ports(config)) {
    throw Error("the ports of {} are in use; stop that cluster first", file.string());
  }
  net::Address last =
      config.sequencers.back().client_address.resolve_local().with_port(highest_port(config));
  while (config.proxies.size() < count) {
    const net::Address for_clients = next_free_after(last);
    last = next_free_after(for_clients);
    config.proxies.push_back({for_clients, last});
  }
  config.proxies.resize(count);
  replace(fs::canonical(file), config::format(config, file));
}

std::optional<config::Path> rewrite_config(const config::Path& file, const config::Config& config) {
  std::optional<config::Path> copy;
  if (text_of(file) != config::format(config::load(file), file)) {
    copy = fmt::format("{}.before-{}", file.string(), config.members_version.value);
    replace(*copy, text_of(file));
  }
  replace(fs::canonical(file), config::format(config, file));
  return copy;
}

std::optional<net::Descriptor> lock_config(const config::Path& file) {
  if (!fs::exists(file)) return std::nullopt;
  net::Descriptor lock(::open(file.c_str(), O_RDONLY | O_CLOEXEC), "read " + file.string());
  const Instant deadline = net::now() + kLockTimeout;
  while (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    if (net::now() > deadline) {
      throw Error("another `init` or `restore` is using {}; let it finish, or end it",
                  file.string());
    }
    std::this_thread::sleep_for(10ms);
  }
  return lock;
}

bool create_config(const config::Path& file, const config::Config& config) {
  if (!prepare_for(file)) return false;
  write_new(file, config::format(config, file));
  storage::sync_directory(fs::absolute(file).parent_path());
  return true;
}

void record_predecessor(const config::Path& file, const config::Config& config) {
  // In place, since lock_config() locks the inode.
  const std::string action = "write " + file.string();
  const net::Descriptor out(::open(file.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC), action);
  if (!write_and_sync(out, format_predecessor(config))) {
    throw Error("cannot {}: {}", action, net::last_error());
  }
}

void count_tokens_above(const config::Path& file, std::uint64_t token) {
  config::Config config = config::load(file);
  if (config.limits.counts_from == token) return;
  if (config.limits.counts_from != 0 || fs::exists(config.cluster_key) ||
      std::ranges::any_of(config.replicas, holds_data)) {
    throw Error("--tokens-above is for a cluster's first `init`, and this one has had that");
  }
  config.limits.counts_from = token;
  record_predecessor(file, config);
}

bool follows_another(const config::Config& config) { return fs::exists(max_ttl_file(config)); }

leases::Millis earlier_max_ttl(const config::Config& config) {
  leases::Millis::rep millis = 0;
  std::ifstream(max_ttl_file(config)) >> millis;
  return std::clamp(leases::Millis(millis), 0ms, leases::kWidestLimits.max_ttl);
}

void note_max_ttl(const config::Config& config, leases::Millis ttl) {
  const config::Path file = fs::absolute(max_ttl_file(config));
  if (ttl <= earlier_max_ttl(config) || ::access(file.parent_path().c_str(), W_OK) != 0) return;
  replace(file, fmt::format("{}\n", ttl.count()));
}

void require_no_predecessor(const config::Config& config) {
  if (!follows_another(config)) return;
  throw Error(
      "an earlier cluster had its keys here, and leases of up to {}, or more if its max_ttl was "
      "raised elsewhere. Leave out --first, or delete {} once they have all run out",
      config::duration_text(earlier_max_ttl(config)), max_ttl_file(config).string());
}

bool create_cluster_key(const config::Config& config, seal::Roles roles, bool with_founders) {
  if (!prepare_for(config.cluster_key)) return false;
  // Running servers follow that file, so a new key would cut them off from the rest.
  if (std::ranges::any_of(config.replicas, holds_data)) {
    throw Error("{} is missing, but this cluster exists already; copy it from another server",
                config.cluster_key.string());
  }
  seal::Keyring keyring = new_keyring(config, roles);
  // Every release counts that window from the keys' date.
  if (!with_founders)
    keyring.made_at -= std::chrono::ceil<std::chrono::seconds>(kFoundingWindow) + 1s;
  write_cluster_key(config, keyring);
  return true;
}

bool create_client_key(const config::Config& config) {
  if (!prepare_for(config.client_key)) return false;
  const seal::Keyring keyring = seal::read_keyring(config.cluster_key);
  write_new_key(config.client_key, seal::to_text(keyring.issue(seal::kFirstCredential)));
  return true;
}

void create_successors_key(const config::Config& config, const std::vector<seal::KeyId>& former,
                           leases::Millis earlier_ttl) {
  seal::Keyring keyring = new_keyring(config, seal::Roles::kWith);
  keyring.former = former;
  if (!prepare_for(config.cluster_key))
    throw Error("{} exists already", config.cluster_key.string());
  note_max_ttl(config, earlier_ttl);  // This cluster may be deleted before those leases end.
  write_cluster_key(config, keyring);
}

bool create_disk(const config::Config& config, std::uint8_t replica, ByteView snapshot,
                 std::optional<Instant> before_keys) {
  if (holds_data(config.replicas.at(replica))) return false;
  const seal::Keyring keyring = seal::read_keyring(config.cluster_key);
  require_predecessor_of(keyring, config);
  const storage::PosixDisk::Options options = disk_options(config, replica);
  require_no_broken_link(options.directory);
  if (const auto objection = objection_to_remaking(config, replica)) throw Error("{}", *objection);
  storage::make_directory(options.directory);
  storage::PosixDisk disk(options);
  if (disk.marker()) {
    throw Error(
        "replica {} has already served under these keys; to replace its disk, start it with an "
        "empty directory. To start over, see \"Upgrades and restarts\" in docs/runbook.md",
        replica);
  }
  note_cluster(config);
  const Residence home(disk, options.owner, config.replicas[replica].address.resolve_local());
  storage::format(disk, options.owner, net::system_entropy, snapshot, before_keys.has_value(),
                  keyring.least_version());
  if (before_keys) disk.note_unused(*before_keys);
  note_disk(config, replica);
  return true;
}

std::optional<std::string> objection_to_remaking(const config::Config& config,
                                                 std::uint8_t replica) {
  const std::string name = replica_member(replica).name();
  if (text_of(note_of_disks(config)).find(name + "\n") == std::string::npos) return std::nullopt;
  return fmt::format(
      "the disk of {} has been made here before. Mount its volume; or, to replace it, start the "
      "replica with an empty directory. If no server has ever run with these keys, delete {}",
      name, note_of_disks(config).string());
}

Duration time_left_to_found(const seal::Keyring& keyring) {
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  // The keys' date is rounded down to a second.
  const auto window = std::chrono::ceil<std::chrono::seconds>(kFoundingWindow) + 1s;
  return std::clamp(keyring.made_at + window - now, 0s, window);
}

bool is_known_unused(const config::Config& config, std::uint8_t replica) {
  return storage::PosixDisk(disk_options(config, replica)).is_known_unused();
}

std::optional<std::string> objection_to_new_disks(const config::Config& config) {
  constexpr std::string_view kAdvice =
      "to replace a disk, start its replica with an empty directory";
  const auto age =
      std::chrono::system_clock::now() - seal::read_keyring(config.cluster_key).made_at;
  if (age > kTimeToMakeDisks) {
    return fmt::format(
        "this cluster's keys are over a day old, so it may have granted leases; {}. A new cluster "
        "needs new keys",
        kAdvice);
  }
  const ClusterStatus status = Operator(config).survey(kSurveyTimeout);
  for (std::size_t index = 0; index < status.replicas.size(); ++index) {
    const std::optional<ReplicaReport>& report = status.replicas[index];
    if (!report || report->status.hard_state.last_normal == nopaxos::View{}) continue;
    return fmt::format("replica {} says that this cluster has begun; {}", index, kAdvice);
  }
  return std::nullopt;
}

void require_unborn(const config::Config& config) {
  if (const auto objection = objection_to_new_disks(config)) throw Error("{}", *objection);
}

std::vector<unsigned> local_replicas(const config::Config& config) {
  std::vector<unsigned> local;
  for (unsigned index = 0; index < config.replicas.size(); ++index) {
    const std::vector any_port =
        config.replicas[index].address.with_port(0).try_resolve_both_families();
    if (!any_port.empty() && net::UdpSocket::is_free(net::first_local(any_port)))
      local.push_back(index);
  }
  return local;
}

void require_no_halt(const config::Config& config) {
  if (config.protocol.halt_at_slot == 0) return;
  throw Error(
      "halt_at_slot is set, and would stop the new disks, whose slots begin again; remove it from "
      "every replica's configuration");
}

void require_ready_for(const std::vector<unsigned>& replicas, const config::Config& config) {
  for (const unsigned index : replicas) require_member(replica_member(index), config);
  if (!exists(config.cluster_key)) {
    throw Error("{} is missing; copy it from the machine where it was made",
                config.cluster_key.string());
  }
}

}  // namespace tidelock::server
