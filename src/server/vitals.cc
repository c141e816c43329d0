#include "server/vitals.h"

#include "base/overloaded.h"

namespace tidelock::server {

bool Vitals::is_due(Instant now) const {
  const Instant noted_at = noted_at_.load(std::memory_order_relaxed);
  return noted_at == kNever || now - noted_at >= kInterval;
}

void Vitals::note(const Report& own, Instant now) {
  const auto serves = [](const FrontendReport& frontend) {
    return frontend.stats.in_service && !frontend.stats.draining;
  };
  const auto does_its_part = Overloaded{
      [](const ReplicaReport& replica) {
        const nopaxos::ReplicaStatus& status = replica.status;
        return status.voting && !status.votes_late && !status.executes_late && !status.rebuilding &&
               !replica.leaving;
      },
      [&](const SequencerReport& sequencer) {
        return serves(sequencer.frontend) && sequencer.status.reaches != nopaxos::ReplicaSet{};
      },
      [&](const ProxyReport& proxy) { return serves(proxy.frontend); },
      [](const auto&) { return false; },
  };
  ready_ = std::visit(does_its_part, own);
  noted_at_ = now;
}

bool Vitals::is_live(Instant now) const { return now - kStuckAfter < noted_at_.load(); }

bool Vitals::is_ready(Instant now) const {
  return ready_ && now - kUnreadyAfter < noted_at_.load();
}

}  // namespace tidelock::server
