#pragma once

#include <vector>

#include "audit/recorder/dice.h"
#include "audit/recorder/witness.h"

namespace tidelock::audit {

// One thread of a program that uses leases in every way, and writes down when it believed in them.
class Contender {
 public:
  Contender(Witness& witness, std::uint64_t seed, bool has_version_4)
      : witness_(witness), dice_(seed), has_version_4_(has_version_4) {}

  void act();

 private:
  static constexpr unsigned kNames = 12;
  static constexpr unsigned kNamesWithWaiters = 3;  // Waiters blur what a refusal proves.

  static std::string name(unsigned number);
  LeaseOptions terms();

  void contend();
  void contend_for_two();
  void keep();
  void use(Held held);
  Claim start_validity(Held held, bool abandon);

  Witness& witness_;
  Dice dice_;
  bool has_version_4_;
  std::vector<Claim> kept_;
};

}  // namespace tidelock::audit
