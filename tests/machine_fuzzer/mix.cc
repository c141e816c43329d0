#include "mix.h"

namespace tidelock::leases::fuzzer {

Mix::Mix(Dice& dice) {
  spread_from = dice.one_in(4) ? 1'000'000 : dice.below(30);
  step = dice.one_of<Duration>({3us, 300us, 3ms, 20ms, 20ms, 60ms, 100ms, 500ms});
  requests_in_a_slot = dice.one_of({3, 10, 30});
  slots_in_doubt = dice.one_of({0, 60, 600, 600});
  slots_of_calm = 300;
  slots_between_losses = dice.one_of({0, 400, 1200});
  uncommitted_slots = dice.one_of({0, 3, 40});

  runners = dice.one_of({4, 10, 40, 90, 400});
  churn = dice.one_of({0, 3, 30});
  names = dice.one_of({4, 8, 20, 60, 150});
  stem = dice.one_in(4) ? Bytes(dice.one_of({200, 247}), 'n') : "n";
  has_long_values = dice.one_in(4);
  ttl_range = dice.one_of({50, 500, 4000});
  shared_in_4 = dice.below(4);
  rare_odds = dice.one_of({2, 4, 12, 60});
  reluctance = dice.one_of({0, 1, 3, 10});
  gangs_in_8 = 1 + dice.below(3);
  gangs_renewal_odds = dice.one_of({3, 10, 100});
  records_in_10 = dice.one_of({0, 0, 2, 6});
  keys = dice.one_of({3, 20, 600});

  if (dice.one_in(3)) limits.max_leases = 30 + dice.small(300);
  if (dice.one_in(3)) limits.max_waiters = 5 + dice.small(150);
  limits.max_changes = 1'000'000;
  has_odd_limits = dice.coin();
  if (has_odd_limits) make_odd(dice, limits);

  if (dice.coin()) {
    large_gang = 33 + dice.below(200);
    rare_odds = 2;
    if (dice.coin()) step = dice.one_of<Duration>({3us, 20us, 100us});
  }
  is_stormy = dice.coin();
  if (!is_stormy) return;
  step = dice.one_of<Duration>({20ms, 60ms});
  slots_in_doubt = 3000;
  slots_of_calm = 20;
  runners = 10;
  churn = 0;
  names = dice.one_of({20, 60, 150});
  ttl_range = 50;
  shared_in_4 = dice.below(2);
  rare_odds = dice.one_of({4, 12});
  gangs_in_8 = 4;
  gangs_renewal_odds = 100;
  records_in_10 = 0;
}

Limits Mix::changed_limits(Dice& dice) const {
  Limits changed = limits;
  changed.max_leases = 30 + dice.small(large_gang > 0 ? 4000 : 400);
  changed.max_waiters = 5 + dice.small(large_gang > 0 ? 2000 : 200);
  changed.confirm_within = 100ms + dice.millis(900);
  if (has_odd_limits) make_odd(dice, changed);
  return changed;
}

void Mix::make_odd(Dice& dice, Limits& changed) const {
  if (dice.coin()) changed.max_clients = 2 + dice.small(2 * runners);
  if (dice.coin()) changed.client_idle = 100ms + dice.millis(dice.one_of({1000, 20'000}));
  if (dice.one_in(3)) changed.max_results = 1 + dice.small(60);
  if (dice.one_in(3)) changed.result_reserve_bytes = dice.small(3000);
  if (dice.one_in(3)) changed.max_changes = 1 + dice.small(dice.one_of({10, 3000}));
  if (dice.one_in(5)) changed.max_ttl = kMinTtl + dice.millis(4000);
  if (dice.one_in(5)) changed.max_wait = 1ms + dice.millis(4000);
}

}  // namespace tidelock::leases::fuzzer
