#include "sim/controller.h"

#include "sim/world.h"

namespace tidelock::sim {

Controller::Controller(World& world, std::deque<SequencerHost>& sequencers)
    : world_(world), sequencers_(sequencers) {
  look();
}

void Controller::look() {
  const nopaxos::Settings& settings = world_.plan.settings;
  for (const SequencerHost& sequencer : sequencers_) {
    if (!sequencer.up() || sequencer.paused()) continue;
    const nopaxos::SequencerStatus status = sequencer.status();
    if (status.session.number < latest_.number) continue;
    if (status.active || status.session != latest_) seen_at_ = world_.now();
    latest_ = status.session;
  }
  const bool ever_had_one = latest_.number != nopaxos::SessionNumber{};
  if (ever_had_one && world_.now() - seen_at_ > settings.failure_timeout / 2) {
    world_.timeline.after(world_.random.spread(100us, 50ms),
                          [this, session = latest_] { replace(session); });
    seen_at_ = world_.now() + 4 * settings.failure_timeout;
  }
  world_.timeline.after(settings.heartbeat_interval, [this] { look(); });
}

void Controller::replace(const nopaxos::Session& session) {
  world_.probes.hit("controller stepped in");
  SequencerHost& failed = sequencers_[session.sequencer_index];
  if (failed.up()) {
    failed.crash();
    failed.start();
  }
  sequencers_[world_.random.below(sequencers_.size())].take_over(session.number);
}

}  // namespace tidelock::sim
