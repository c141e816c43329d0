#include "nopaxos/views/survey.h"

#include <algorithm>

namespace tidelock::nopaxos {

void Survey::advance(bool held_up, Trust trust) {
  const Duration interval = context_.settings.heartbeat_interval / 2;
  if (held_up && trust == Trust::kVerified && context_.agenda.every(interval, announce_at_)) {
    announce();
  }
  if (!held_up || can_serve() || !peer_can_serve()) {
    outdone_since_.reset();
  } else if (!outdone_since_) {
    outdone_since_ = context_.now();
  }
}

Sequencers Survey::usable() const {
  Sequencers usable{};
  for (std::size_t sequencer = 0; sequencer < kMaxSequencers; ++sequencer) {
    if (!fresh(echoed_at_[sequencer])) continue;
    const std::size_t helpers = std::ranges::count_if(heard_, [&](const Heard& peer) {
      return fresh(peer.at) && peer.links.hears[context_.self] && peer.links.reaches[sequencer];
    });
    usable[sequencer] = helpers + 1 >= context_.settings.group.majority();
  }
  return usable;
}

bool Survey::long_outdone() const { return outdone_since_ && !fresh(*outdone_since_); }

bool Survey::fresh(Instant instant) const {
  return context_.now() - instant < context_.settings.failure_timeout;
}

bool Survey::can_serve() const { return usable() != Sequencers{}; }

bool Survey::peer_can_serve() const {
  return std::ranges::any_of(
      heard_, [&](const Heard& peer) { return fresh(peer.at) && peer.links.can_serve; });
}

void Survey::announce() const {
  Links links{.can_serve = can_serve()};
  context_.for_each_peer([&](ReplicaIndex peer) { links.hears[peer] = fresh(heard_[peer].at); });
  for (std::uint8_t sequencer = 0; sequencer < kMaxSequencers; ++sequencer) {
    links.reaches[sequencer] = fresh(echoed_at_[sequencer]);
    if (known_[sequencer]) context_.network.send(sequencer_node(sequencer), Ping{});
  }
  context_.broadcast(links);
}

}  // namespace tidelock::nopaxos
