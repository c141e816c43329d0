#include "nopaxos/views/leader_watch.h"

namespace tidelock::nopaxos {

void LeaderWatch::heard() {
  if (established_) context_->patience.note_silence(context_->now() - heard_at_, context_->now());
  heard_at_ = context_->now();
  unreachable_ = false;
}

void LeaderWatch::heard(const Sync& sync, Slot own_durable) {
  heard();
  established_ = true;
  if (sync.durable >= pacer_) {
    pacer_ = own_durable;
    pacer_set_at_ = context_->now();
  }
  lagging_ = context_->now() - pacer_set_at_ > context_->timeout() * 3 / 2;
}

bool LeaderWatch::overdue() const {
  return context_->agenda.reached(heard_at_ + context_->settings.heartbeat_interval * 3 / 2);
}

bool LeaderWatch::suspects() const {
  return resigned_ || lagging_ || (unreachable_ && overdue()) ||
         context_->agenda.reached(heard_at_ + context_->timeout());
}

}  // namespace tidelock::nopaxos
