#include "sim/controller.h"

#include "sim/cluster.h"

namespace tidelock::sim {
namespace {

using namespace nopaxos;

std::vector<std::uint8_t> sequencers_of(std::uint8_t controller, const Plan& plan) {
  std::vector<std::uint8_t> indexes;
  for (std::uint8_t index = controller; index < plan.sequencers; index += plan.controllers) {
    indexes.push_back(index);
  }
  return indexes;
}

bool responds(const Process& process) { return process.up() && !process.paused(); }

}  // namespace

Controller::Controller(Cluster& cluster, std::uint8_t index)
    : cluster_(cluster),
      world_(cluster.world()),
      ours_(sequencers_of(index, world_.plan)),
      watchdog_(world_.plan.settings.group, world_.plan.sequencers, ours_, *this) {
  for (const std::uint8_t sequencer : ours_) {
    cluster.sequencers()[sequencer].on_exit([this, sequencer] {
      world_.timeline.after(world_.plan.wake_time, [=, this] { watchdog_.exited(sequencer); });
    });
  }
  run_round();
}

void Controller::run_round() {
  watchdog_.begin_round();
  world_.timeline.after(world_.plan.settings.timing().probe_interval, [this] { run_round(); });
}

void Controller::after_delivery(std::function<void()> action) {
  const Weather& weather = world_.network.weather();
  Random& random = world_.random;
  if (random.chance(weather.loss)) return;
  const Duration late = random.chance(weather.reordering) ? random.spread(50us, 50ms) : 0s;
  world_.timeline.after(weather.delay + late, std::move(action));
}

void Controller::probe(Node node) {
  after_delivery([this, node] {
    if (node.role == Role::kReplica) {
      if (responds(cluster_.replicas()[node.index])) watchdog_.heard_replica();
    } else if (const SequencerHost& host = cluster_.sequencers()[node.index]; responds(host)) {
      watchdog_.heard(node.index, host.status());
    }
  });
}

void Controller::order_take_over(std::uint8_t standby, SessionNumber replaces, Reason reason) {
  world_.probes.hit("controller stepped in");
  after_delivery([=, this] { cluster_.sequencers()[standby].take_over(replaces, reason); });
}

void Controller::kill(std::uint8_t sequencer) {
  SequencerHost& host = cluster_.sequencers()[sequencer];
  if (!host.up()) return;
  world_.probes.hit("controller killed a sequencer");
  host.crash();
  host.start();
}

}  // namespace tidelock::sim
