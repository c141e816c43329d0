#include "audit/recorder/scheduler.h"

#include "audit/recorder/dice.h"
#include "audit/recorder/recorder.h"

namespace tidelock::audit {
namespace {

using namespace std::chrono_literals;

constexpr int kLeases = 150;

std::vector<Claim> acquire_many(Witness& witness, Dice& dice) {
  const std::string prefix = kContested + witness.history().unique_word() + '/';
  std::vector<Claim> claims;
  while (claims.size() < kLeases) {
    std::vector<std::string> names;
    while (names.size() < 15)
      names.push_back(prefix + std::to_string(claims.size() + names.size()));
    std::vector<Held> all =
        witness.acquire_all(names, {.ttl = dice.between(100ms, 1s), .auto_renew = false});
    if (all.empty()) break;
    for (Held& held : all) {
      held.claim.handle = held.lease.detach();
      claims.push_back(held.claim);
    }
  }
  return claims;
}

// Some renewals ask for longer than their neighbours, and must not be taken for them.
void burst(Witness& witness, Dice& dice, const std::vector<Claim>& claims) {
  std::vector<Witness::Ending> endings;
  for (int pass = 0; pass < 4; ++pass) {
    for (Claim claim : claims) {
      if (dice.one_in(8)) claim.terms.ttl += 300ms;
      endings.push_back(dice.one_in(12) ? witness.begin_release(claim)
                                        : witness.begin_renew(claim));
      if (dice.one_in(8)) endings.push_back(witness.begin_validate(claim));
    }
  }
  for (const Witness::Ending& await : endings) await();
}

}  // namespace

void schedule_in_bursts(Witness& witness, std::uint64_t seed, const std::stop_token& stop) {
  for (Dice dice(seed); !stop.stop_requested();) {
    const std::vector<Claim> claims = acquire_many(witness, dice);
    burst(witness, dice, claims);
    dice.sleep_up_to(1s);
    for (const Claim& claim : claims) {
      if (dice.one_in(4) && !stop.stop_requested()) witness.validate(claim);
    }
  }
}

}  // namespace tidelock::audit
