// What a seed draws before its log begins.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <initializer_list>
#include <random>
#include <stdexcept>

#include "leases/operations/operations.h"

namespace tidelock::leases::fuzzer {

struct Violation : std::runtime_error {
  using runtime_error::runtime_error;
};

template <class... Values>
void require(bool holds, fmt::format_string<Values...> rule, Values&&... values) {
  if (!holds) throw Violation(fmt::format(rule, std::forward<Values>(values)...));
}

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : random_(seed) {}

  std::uint64_t bits() { return random_(); }
  std::uint64_t below(std::uint64_t bound) { return bound > 0 ? random_() % bound : 0; }
  std::uint32_t small(std::uint64_t bound) { return static_cast<std::uint32_t>(below(bound)); }
  Millis millis(std::uint64_t bound) { return Millis(below(bound)); }
  bool one_in(std::uint64_t odds) { return below(odds) == 0; }
  bool coin() { return one_in(2); }
  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

 private:
  std::mt19937_64 random_;
};

struct Mix {
  explicit Mix(Dice& dice);
  [[nodiscard]] Limits changed_limits(Dice& dice) const;

  Limits limits;
  bool has_odd_limits = false;  // On clients, results, the history, TTLs and waits.
  std::size_t spread_from = 0;
  Duration step{};  // The most that a slot moves the clock.
  std::size_t requests_in_a_slot = 0;
  std::size_t slots_in_doubt = 0;  // In a row, on average. The same goes for the next two.
  std::size_t slots_of_calm = 0;
  std::size_t slots_between_losses = 0;  // Zero for no loss.
  std::size_t uncommitted_slots = 0;

  std::size_t runners = 0;
  std::size_t churn = 0;  // Goodbyes in a thousand requests. It sets the changes of keys too.
  std::size_t names = 0;
  Bytes stem;  // Of every name.
  bool has_long_values = false;
  std::size_t ttl_range = 0;
  std::size_t shared_in_4 = 0;
  std::size_t rare_odds = 0;   // Against an operation other than the everyday ones.
  std::size_t reluctance = 0;  // To take names, which leaves more of them to gangs.

  std::size_t gangs_in_8 = 0;
  std::size_t large_gang = 0;  // Zero if requests can do all the work of nearly every gang.
  std::size_t gangs_renewal_odds = 0;
  // Doubt lasts, rivals need no time, and they aim at gangs. So leases end as their gangs move.
  bool is_stormy = false;

  std::size_t records_in_10 = 0;
  std::size_t keys = 0;

 private:
  void make_odd(Dice& dice, Limits& changed) const;
};

}  // namespace tidelock::leases::fuzzer
