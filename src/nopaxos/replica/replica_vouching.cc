// What an operator may overrule when the group cannot prove that it has every saved write.
//
// If writes are lost, the group does not go on from an old log: slots, sessions and fencing tokens
// would be used twice, and a replica that returned with the lost writes would have another saved
// log. It starts a new history instead, from a snapshot at a slot far above any that was used. To
// the rest of the protocol, every replica of the old history is then a laggard, and every
// sequencer has been superseded.
#include "nopaxos/replica/replica.h"

namespace tidelock::nopaxos {

void Replica::vouch() {
  if (ledger_.standing().counts_as() == Trust::kUnproven) ledger_.verify();
}

void Replica::pardon() {
  if (ledger_.standing().trust != Trust::kLost) ledger_.pardon(Generation::draw(context_.entropy));
}

void Replica::start_over(Slot origin, ByteView state) {
  // The caller made `state` from the state machine, which must have run all that is saved.
  const bool executed = executor_.in_step() && executor_.executed() >= ledger_.sync_point();
  if (origin <= ledger_.log().end() || !executed || fetch_) return;
  const Session unowned{.number = {origin.value}, .opened_at = origin};
  snapshotter_.publish_instead(
      {.mark = {origin, {context_.entropy()}}, .session = unowned, .origin = origin}, state);
}

void Replica::pardon_from(Slot origin, Instant now) {
  set_time(now);
  if (ledger_.log().tip().origin < origin) return fetch_snapshot(origin, origin);
  if (!ledger_.standing().pardoned) ledger_.pardon(Generation::draw(context_.entropy));
}

// A replica that holds a new history takes no further part in the views of earlier ones.
void Replica::leave_earlier_histories() {
  const ViewNumber first{ledger_.log().tip().origin.value};
  if (ledger_.view().number >= first) return;
  promise({first, context_.self, context_.incarnation});
  resign(Reason::kReplicaRejoined);
}

}  // namespace tidelock::nopaxos
