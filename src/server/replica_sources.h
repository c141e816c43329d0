#pragma once

#include <array>

#include "net/address.h"
#include "protocol/group.h"
#include "server/link_check_interval.h"

namespace tidelock::server {

// Any machine with the cluster key can speak in a replica's name, and a replaced one does. The
// place's holder is the machine that gets what we send to the listed address. Behind a NAT it
// speaks from another one, so this remembers where its answers have come from.
class ReplicaSources {
 public:
  explicit ReplicaSources(Duration window) : window_(window) {}

  // Only for an answer to something that was sent to the listed address alone.
  void note_answer(nopaxos::ReplicaIndex replica, const net::Address& source, Instant now) {
    places_.at(replica).source = source;
    places_[replica].counts_until = now + window_;
  }

  [[nodiscard]] bool has_answered(nopaxos::ReplicaIndex replica, const net::Address& source,
                                  Instant now) const {
    return now < places_.at(replica).counts_until && places_[replica].source == source;
  }

  // Whether to ask at the listed address now, so that the holder's answer never gets too old.
  [[nodiscard]] bool is_question_due(nopaxos::ReplicaIndex replica, const net::Address& source,
                                     Instant now) {
    Instant& ask_at = places_.at(replica).ask_at;
    if (now < ask_at || has_answered(replica, source, now + window_ / 2)) return false;
    ask_at = now + link_check_interval(window_);
    return true;
  }

 private:
  struct Place {
    net::Address source;
    Instant counts_until;
    Instant ask_at;
  };

  const Duration window_;
  std::array<Place, nopaxos::kMaxReplicas> places_{};
};

}  // namespace tidelock::server
