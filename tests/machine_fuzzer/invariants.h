#pragma once

#include <map>
#include <optional>

#include "leases/machine/state.h"

namespace tidelock::leases::fuzzer {

// Requires that the machine's tables agree with each other and with its history, and that no waiter
// is left beside a free name.
class Invariants {
 public:
  // For a state that has no holder but cordons. Some of the rules are newer than version 2.
  Invariants(State& state, bool began_at_version_2);

  void check();

 private:
  struct Members {
    std::uint32_t all = 0;
    std::uint32_t called = 0;
  };

  void follow_history();
  void check_claims();
  void check_gang(const Gang& gang, Members members) const;
  [[nodiscard]] bool is_idle(const Name& name, const ClaimTable& claims) const;

  State& state_;
  bool began_at_version_2_;
  // The holders by the history, and whether each is revoked. Nothing once changes have been missed.
  std::optional<std::map<std::pair<Bytes, Token>, bool>> holders_;
  Revision followed_;
  std::map<Token, LeaseTime> idle_since_;  // By the first waiter.
};

}  // namespace tidelock::leases::fuzzer
