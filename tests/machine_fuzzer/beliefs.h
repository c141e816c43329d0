#pragma once

#include <map>

#include "fleet.h"

namespace tidelock::leases::fuzzer {

// Follows what the answers let holders believe, and gives the fleet its new stakes. It requires
// that tokens rise, that no name has too many believers, and that no lease ends early.
class Beliefs {
 public:
  explicit Beliefs(Fleet& fleet) : fleet_(fleet) {}

  void take(const Ask& ask, const Result& result, LeaseTime now);
  void end_all() { beliefs_.clear(); }

 private:
  struct Belief {
    StakePtr lease;
    LeaseTime until;
  };

  void on(const Ask& ask, const Granted& granted);
  void on(const Ask& ask, const GrantedAll& granted);
  void on(const Ask& ask, const Queued& queued);
  void on(const Ask& ask, const Renewed& renewed) { believe(ask.stake, renewed.ttl); }
  void on(const Ask& ask, const KeptAlive& alive);
  void on(const Ask& ask, const Released&) { end(*ask.stake); }
  void on(const Ask& ask, const HandedOff&) { beliefs_.erase(ask.stake->handle.token); }
  void on(const Ask& ask, const Transferred& transferred);
  void on(const Ask& ask, const Adopted& adopted);
  void on(const Ask& ask, const AdoptionPending& pending);
  void on(const Ask& ask, const GangState& state);
  void on(const Ask& ask, const Busy& busy);
  void on(const Ask& ask, const Failed& failed);
  void on(const Ask& ask, const Validity& validity);
  void on(const Ask&, const auto& /*says_nothing_of_holders*/) {}

  void note_token(Token token);
  void add(const Ask& ask, Stake stake);
  void succeed(const Ask& ask, Stake::Kind kind, Handle handle, Millis ttl);
  void believe(const StakePtr& lease, Millis ttl);
  void end(Stake& stake);
  void require_room(const Stake& lease) const;
  [[nodiscard]] bool is_believed(const Stake& stake) const;

  Fleet& fleet_;
  LeaseTime now_;
  Token last_token_;
  std::map<Token, Belief> beliefs_;
};

}  // namespace tidelock::leases::fuzzer
