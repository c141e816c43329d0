// The faults of proxies.
#include "audit/nemesis/episode.h"

namespace tidelock::audit {

void Episode::kill_proxy() {
  const Member victim = a_proxy();
  cluster_.kill(victim);
  perhaps_restart(victim);
}

void Episode::kill_all_proxies() {
  for (std::size_t i = 0; i < cluster_.config().proxies.size(); ++i) {
    cluster_.kill(*harmed_.insert(server::proxy_member(i)).first);
  }
}

void Episode::drain_proxy() {
  const Member victim = a_proxy();
  cluster_.terminate(victim);
  cures_.emplace_back([=, this] { cluster_.kill(victim); });  // So that it can be started again.
}

// It wakes up and forwards calls whose clients have long since moved on, or given up.
void Episode::pause_proxy() { pause(a_proxy()); }

// To the clients, or to the sequencers in one direction or both.
void Episode::cut_proxy_link() {
  const Member victim = a_proxy();
  if (dice_.one_in(4)) {
    cluster_.cut_off_clients(victim);
    cures_.emplace_back([=, this] { cluster_.cut_off_clients(victim, false); });
    return;
  }
  const auto directions = dice_.below(3);
  for (std::size_t i = 0; i < cluster_.config().sequencers.size(); ++i) {
    if (directions != 0) block(victim, server::sequencer_member(i));
    if (directions != 1) block(server::sequencer_member(i), victim);
  }
}

}  // namespace tidelock::audit
