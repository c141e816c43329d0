#include "frontend/witnesses.h"

#include <algorithm>

namespace tidelock::frontend {

using namespace nopaxos;

void Witnesses::on_reply(std::uint8_t from, SessionNumber session, Instant now) {
  if (from >= links_.size()) return;
  Link& link = links_[from];
  const bool failed_over = session > link.session;
  link.session = std::max(link.session, session);
  if (!lately(link.heard_at, now)) link.heard_since = now;
  link.heard_at = now;
  if (now - link.heard_since >= settings_.timing().calm) link.spent.clear();

  // A slow failover may end long after the word that began it.
  if (!failed_over || std::exchange(witnessed_at_, Instant::min()) == Instant::min()) return;
  for (Link& each : links_) {
    if (is_new(witness_, each, now)) each.spent.push_back(witness_);
  }
}

Instant Witnesses::first_refused(const CallKey& key, Instant now) {
  Refused& refused = refused_[(key.connection.low + key.id.value) % refused_.size()];
  if (refused.last_at < now - kLongestLap) refused = {key, now};
  if (refused.key != key) return now;
  refused.last_at = now;
  return refused.first_at;
}

void Witnesses::on_stranded(const Runner& runner, Instant now) {
  stranded_at_ = now;
  if (std::none_of(links_.begin(), links_.begin() + settings_.sequencers,
                   [&](const Link& link) { return is_new(runner, link, now); })) {
    return;
  }
  witness_ = runner;
  witnessed_at_ = now;
}

Stranded Witnesses::verdict(Instant now) const {
  if (lately(witnessed_at_, now)) return Stranded::kNew;
  return lately(stranded_at_, now) ? Stranded::kSame : Stranded::kNone;
}

bool Witnesses::is_new(const Runner& runner, const Link& link, Instant now) const {
  return !lately(link.heard_at, now) && link.spent.size() < kMostWitnesses &&
         std::ranges::count(link.spent, runner) == 0;
}

}  // namespace tidelock::frontend
