#include "server/admin/init.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "net/entropy.h"
#include "net/udp_socket.h"
#include "seal/key_file.h"
#include "server/admin/operator.h"
#include "server/charter.h"
#include "server/member.h"
#include "storage/posix/file_writer.h"
#include "storage/storage.h"

namespace tidelock::server {
namespace {

namespace fs = std::filesystem;

constexpr std::uint16_t kFirstPort = 7400;
constexpr std::uint16_t kPortsEach = 10;
constexpr std::uint16_t kLastPort = 7900;

constexpr Duration kTimeToMakeDisks = 24h;
constexpr Duration kSurveyPatience = 200ms;

bool has_free_ports(const config::Config& config) {
  return std::ranges::all_of(members_of(config), [&](Member member) {
    return net::UdpSocket::is_free(address_of(member, config).resolve()) &&
           (member.role != Member::Role::kSequencer ||
            net::UdpSocket::is_free(config.sequencers[member.index].client_address.resolve()));
  });
}

// Whether `file` has yet to be made. If so, its folder now exists.
bool prepare_for(const config::Path& file) {
  if (fs::exists(file)) return false;
  storage::make_directory(fs::absolute(file).parent_path());
  return true;
}

}  // namespace

config::Config default_config(const config::Path& file) {
  const net::Address loopback = net::Address::resolve("127.0.0.1:0");
  for (std::uint16_t port = kFirstPort; port < kLastPort; port += kPortsEach) {
    config::Config config = config::on_one_machine(file.parent_path(), loopback.with_port(port));
    if (has_free_ports(config)) return config;
  }
  throw Error("there are no {} free UDP ports in a row from {} to {} on 127.0.0.1", kPortsEach,
              kFirstPort, kLastPort);
}

bool create_config(const config::Path& file, const config::Config& config) {
  if (!prepare_for(file)) return false;
  const std::string text = config::format(config, file);
  const std::string action = "write " + file.string();
  const net::Descriptor out(::open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644),
                            action);
  if (::write(out.get(), text.data(), text.size()) != std::ssize(text) || ::fsync(out.get()) < 0) {
    const std::string reason = net::last_error();
    fs::remove(file);
    throw Error("cannot {}: {}", action, reason);
  }
  storage::sync_directory(fs::absolute(file).parent_path());
  return true;
}

bool create_cluster_key(const config::Config& config) {
  if (!prepare_for(config.cluster_key)) return false;
  // Running servers follow that file, so a new key would cut them off from the rest.
  if (std::ranges::any_of(config.replicas, holds_data)) {
    throw Error("{} is missing, but this cluster exists already; copy it from another server",
                config.cluster_key.string());
  }
  seal::write_key_file(config.cluster_key, seal::to_text(seal::Keyring::generate()));
  return true;
}

bool create_client_key(const config::Config& config) {
  if (!prepare_for(config.client_key)) return false;
  const seal::Keyring keyring = seal::read_keyring(config.cluster_key);
  seal::write_key_file(config.client_key, seal::to_text(keyring.issue(seal::kFirstCredential)));
  return true;
}

bool create_disk(const config::Config& config, std::uint8_t replica, ByteView snapshot) {
  if (holds_data(config.replicas.at(replica))) return false;
  const storage::PosixDisk::Options options = disk_options(config, replica);
  storage::make_directory(options.directory);
  storage::PosixDisk disk(options);
  storage::format(at_home(disk, config, replica), options.owner, net::system_entropy, snapshot);
  return true;
}

void require_unborn(const config::Config& config) {
  constexpr std::string_view kAdvice =
      "to replace a disk, start its replica with an empty directory";
  const auto age =
      std::chrono::system_clock::now() - seal::read_keyring(config.cluster_key).made_at;
  if (age > kTimeToMakeDisks) {
    throw Error(
        "this cluster's keys are over a day old, so it may have granted leases; {}. A new cluster "
        "needs new keys",
        kAdvice);
  }
  const ClusterStatus status = Operator(config).survey(kSurveyPatience);
  for (std::size_t index = 0; index < status.replicas.size(); ++index) {
    const std::optional<ReplicaReport>& report = status.replicas[index];
    if (!report || report->status.standing.last_normal == nopaxos::View{}) continue;
    throw Error("replica {} says that this cluster has begun; {}", index, kAdvice);
  }
}

std::vector<unsigned> local_replicas(const config::Config& config) {
  std::vector<unsigned> local;
  for (unsigned index = 0; index < config.replicas.size(); ++index) {
    const std::vector any_port = config.replicas[index].address.with_port(0).try_resolve_all();
    if (!any_port.empty() && net::UdpSocket::is_free(any_port.front())) local.push_back(index);
  }
  return local;
}

void require_ready_for(const std::vector<unsigned>& replicas, const config::Config& config) {
  for (const unsigned index : replicas) require_member(replica_member(index), config);
  if (!exists(config.cluster_key)) {
    throw Error("{} is missing; copy it from the machine where it was made",
                config.cluster_key.string());
  }
}

}  // namespace tidelock::server
