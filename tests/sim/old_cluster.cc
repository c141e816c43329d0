#include "sim/old_cluster.h"

#include "leases/logged_limits.h"

namespace tidelock::sim {
namespace {

constexpr std::uint64_t kOldLeases = 12;

// Runs the log as it grows, to learn the client's id and the tokens.
class OldLog {
 public:
  explicit OldLog(const leases::Limits& limits)
      : reference_(Plan{.limits = limits}, /*fingerprints=*/false) {}

  const Reference::Step& append(const nopaxos::Entry& entry) {
    entries.push_back({tip().extended_by(entry), entry});
    return reference_.execute(entry);
  }

  template <class Result>
  Result stamp(const leases::Request& request) {
    const Bytes body = wire::encode(request);
    const nopaxos::Request call{{{1, 1}, kDefaultCredential}, {entries.size()}, body};
    const Reference::Step& step =
        append(nopaxos::Stamped{wire::encode(nopaxos::BatchHeader{}) + wire::encode(call)});
    return std::get<Result>(wire::decode<leases::Result>(step.executions.at(0).result).value());
  }

  [[nodiscard]] nopaxos::Prefix tip() const {
    return entries.empty() ? nopaxos::Prefix{} : entries.back().prefix;
  }

  std::vector<nopaxos::LoggedEntry> entries;

 private:
  Reference reference_;
};

void write_and_vote(Cluster& cluster, ReplicaHost& host, const OldCluster& old, nopaxos::Slot end,
                    nopaxos::Slot sync_point) {
  nopaxos::HardState hard_state{old.view, old.view, sync_point, nopaxos::Trust::kVerified};
  for (const ReplicaHost& each : cluster.replicas()) {
    hard_state.generations[each.index()] = {each.index() + 1U};
  }
  hard_state.generation = hard_state.generations[host.index()];
  host.write_disk(hard_state, std::span(old.log).first(end.value));
  const nopaxos::Prefix& last = old.log[end.value - 1].prefix;
  cluster.world().invariants.on_send(
      host.index(), nopaxos::Votes{old.view, last.session.number, end, {last.mark.digest}});
}

}  // namespace

OldCluster write_old_disks(Cluster& cluster) {
  World& world = cluster.world();
  OldLog log(world.plan.limits);
  if (world.plan.disks_version > nopaxos::kVersion1) {
    nopaxos::ClusterConfig config = leases::first_config(world.plan.limits);
    config.version = world.plan.disks_version;
    log.append(config);
  }
  const nopaxos::Session session{.number = {world.date().value},
                                 .opened_at = log.tip().mark.slot.next(),
                                 .sequencer = {1},
                                 .resumed = world.date()};
  log.append(session);
  const leases::ClientId client = log.stamp<leases::Registered>(leases::Register{{1}}).client;
  const nopaxos::Slot registered = log.tip().mark.slot;
  std::vector<leases::Validate> leases;
  for (std::uint64_t i = 0; i < kOldLeases; ++i) {
    const Bytes name = fmt::format("old/{}", i);
    const leases::Write write{client, {i + 1}, {i}, leases::Acquire{name, {}, {.ttl = 1h}}};
    leases.push_back({name, log.stamp<leases::Granted>(write).token});
  }

  const nopaxos::ReplicaIndex leader = world.random.pick(cluster.replicas()).index();
  OldCluster old{.view = {{1}, leader, {1}}, .log = log.entries};
  world.invariants.set_old_release_runs(true);
  world.invariants.on_started(old.view, {});
  for (ReplicaHost& host : cluster.replicas()) {
    write_and_vote(cluster, host, old, session.opened_at, {});
  }
  for (const auto& [prefix, entry] : std::span(old.log).subspan(session.opened_at.value)) {
    const Bytes& batch = std::get<nopaxos::Stamped>(entry).batch;
    world.invariants.on_stamp(session.sequencer, {session.number, prefix.mark.slot, {}, batch});
  }
  for (ReplicaHost& host : cluster.replicas()) {
    const nopaxos::Slot end = registered + 1 + world.random.below(kOldLeases);
    write_and_vote(cluster, host, old, end, std::min(end, cluster.committed().end()));
  }
  world.invariants.set_old_release_runs(false);
  leases.resize(lead(cluster.committed().end(), registered));
  old.saved_leases = std::move(leases);
  return old;
}

}  // namespace tidelock::sim
