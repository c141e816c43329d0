#include "admin/local/local_cluster.h"

#include <csignal>
#include <fstream>

#include "admin/founding/init.h"
#include "admin/status/diagnosis.h"
#include "base/check.h"
#include "base/error.h"
#include "net/clock.h"
#include "net/entropy.h"
#include "server/process/nameplate.h"
#include "server/setup.h"

namespace tidelock::server {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kScratchMarkers = "/dev/shm/tidelock-scratch-";

bool has_scratch_marker(const config::Replica& replica) {
  return replica.marker_directory.string().starts_with(kScratchMarkers);
}

config::Config initialized(const config::Path& file, const config::Config& config) {
  if (!create_config(file, config)) return config::load(file);
  const bool alone = !follows_another(config);
  const std::optional before_keys = net::now_counting_suspend();
  const bool founders = create_cluster_key(config, seal::Roles::kWith, alone) && alone;
  for (std::size_t replica = 0; replica < config.replicas.size(); ++replica) {
    create_disk(config, replica, {}, founders ? before_keys : std::nullopt);
  }
  if (founders && is_known_unused(config, 0)) create_client_key(config);
  return config::load(file);
}

config::Path backup_of(const config::Replica& replica) { return replica.data.string() + ".backup"; }

}  // namespace

config::Config LocalCluster::scratch_config(const config::Path& folder, std::size_t proxies) {
  const auto octet = [] { return 1 + net::system_entropy() % 254; };
  config::Config config = config::on_one_machine(
      folder, net::Address::resolve(fmt::format("127.{}.{}.{}:7400", octet(), octet(), octet())),
      proxies);
  config.limits.max_ttl = 24h;  // So that a lease can outlast a whole test or bench.
  for (config::Replica& replica : config.replicas) {
    replica.marker_directory =
        fmt::format("{}{}-{}", kScratchMarkers, config.cluster_id, replica.address.port());
  }
  return config;
}

LocalCluster::LocalCluster(const config::Path& file, const config::Config& config,
                           const Options& options)
    : file_(file),
      config_(initialized(file, config)),
      program_(options.program),
      operator_(config_) {
  if (options.with_faults) board_.emplace();
  // A port in use is better reported here than in some server's log.
  for (const Member member : members_of(config_)) {
    const net::UdpSocket for_peers(address_of(member, config_).resolve_local());
    if (member.role == Member::Role::kSequencer || member.role == Member::Role::kProxy) {
      const net::UdpSocket for_clients(client_address_of(member, config_));
    }
  }
  for (const Member member : members_of(config_)) start(member);
}

LocalCluster::~LocalCluster() {
  tethers_.clear();
  for (const auto& [member, child] : children_) child.kill();
  for (const config::Replica& replica : config_.replicas) {
    std::error_code ignored;
    if (has_scratch_marker(replica)) fs::remove_all(replica.marker_directory, ignored);
  }
}

ClusterStatus LocalCluster::status(Duration timeout) { return operator_.survey(timeout); }

ClusterStatus LocalCluster::await(const Operator::Wanted& wanted, Duration timeout) {
  bool reached = false;
  ClusterStatus status = operator_.await(
      [&](const ClusterStatus& latest) { return reached = wanted(latest); }, timeout);
  if (reached) return status;

  std::string story = "the cluster did not reach the awaited state";
  for (const Finding& finding : diagnose(status, config_)) story += "\n  " + finding.problem;
  for (const auto& [member, child] : children_) story += "\n  " + last_words(member);
  throw Error("{}", story);
}

std::optional<Process> LocalCluster::find(Member member) const {
  if (is_run_by_controller(member, config_)) return Nameplate::find(address_of(member, config_));
  const auto child = children_.find(member);
  if (child == children_.end() || !child->second.running()) return std::nullopt;
  return Process::adopt(child->second.pid());
}

pid_t LocalCluster::pid(Member member) const {
  const auto process = find(member);
  return process ? process->pid() : 0;
}

config::Path LocalCluster::log_file(Member member) const {
  return file_.parent_path() / (member.label() + ".log");
}

std::string LocalCluster::last_words(Member member) const {
  std::ifstream log(log_file(member));
  std::string last;
  for (std::string line; std::getline(log, line);) last = line;
  return last;
}

void LocalCluster::start(Member member) {
  if (is_run_by_controller(member, config_) || find(member)) return;
  Launch launch = Invocation{member, file_, board_ ? board_->path() : ""}.launch();
  launch.program = program_;
  launch.log = log_file(member);
  children_.insert_or_assign(member, Process::spawn(launch, tethers_.emplace_back()));
}

void LocalCluster::kill(Member member) {
  if (const auto process = find(member)) process->kill();
}

void LocalCluster::terminate(Member member) {
  if (const auto process = find(member)) process->signal(SIGTERM);
}

void LocalCluster::pause(Member member) {
  auto process = find(member);
  if (!process) return;
  process->pause();
  paused_.insert_or_assign(member, std::move(*process));
}

void LocalCluster::resume(Member member) {
  if (const auto paused = paused_.extract(member)) paused.mapped().signal(SIGCONT);
}

void LocalCluster::back_up(std::uint8_t replica) {
  fs::remove_all(backup_of(config_.replicas.at(replica)));
  fs::copy(config_.replicas[replica].data, backup_of(config_.replicas[replica]));
}

void LocalCluster::roll_back(std::uint8_t replica) {
  wipe(replica);
  fs::copy(backup_of(config_.replicas[replica]), config_.replicas[replica].data);
}

void LocalCluster::reboot(std::uint8_t replica) {
  check(has_scratch_marker(config_.replicas.at(replica)), "the marker has a folder to itself");
  kill(replica_member(replica));
  fs::remove_all(config_.replicas[replica].marker_directory);
}

void LocalCluster::wipe(std::uint8_t replica) {
  kill(replica_member(replica));
  fs::remove_all(config_.replicas.at(replica).data);
  fs::create_directory(config_.replicas[replica].data);
}

net::FaultBoard& LocalCluster::board() {
  check(board_.has_value(), "faults need a cluster that was made with_faults");
  return *board_;
}

void LocalCluster::set_weather(const net::Weather& weather) { board().set_weather(weather); }

void LocalCluster::place(Member member, net::Zone zone) { board().place(station_of(member), zone); }

void LocalCluster::delay_between(net::Zone one, net::Zone other, Duration delay) {
  board().delay_between(one, other, delay);
}

void LocalCluster::isolate(Member member, bool on) {
  deafen(member, on);
  for (net::Station to = 0; to < net::kMaxStations; ++to) board().block(station_of(member), to, on);
}

void LocalCluster::deafen(Member member, bool on) {
  for (net::Station from = 0; from < net::kMaxStations; ++from) {
    board().block(from, station_of(member), on);
  }
}

void LocalCluster::block(Member from, Member to, bool on) {
  board().block(station_of(from), station_of(to), on);
}

void LocalCluster::withhold_answers(bool on) {
  for (const Member from : members_of(config_)) board().block(station_of(from), kClientStation, on);
}

void LocalCluster::cut_off_clients(Member member, bool on) {
  board().block(station_of(member), kClientStation, on);
  board().block(kClientStation, station_of(member), on);
}

void LocalCluster::cut(Member one, Member other, bool on) {
  block(one, other, on);
  block(other, one, on);
}

void LocalCluster::throttle_disk(std::uint8_t replica, std::uint32_t bytes_per_second) {
  board().throttle_disk(station_of(replica_member(replica)), bytes_per_second);
}

void LocalCluster::delay_syncs(std::uint8_t replica, Duration delay) {
  board().delay_syncs(station_of(replica_member(replica)), delay);
}

}  // namespace tidelock::server
