#pragma once

#include <bit>
#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "base/entropy.h"
#include "base/time.h"

namespace tidelock::sim {

// SplitMix64. The standard distributions differ between libraries, and a seed must replay anywhere.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) {}

  std::uint64_t bits() {
    std::uint64_t mixed = state_ += 0x9e3779b97f4a7c15;
    mixed = (mixed ^ (mixed >> 30)) * 0xbf58476d1ce4e5b9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111eb;
    return mixed ^ (mixed >> 31);
  }
  Entropy entropy() {
    return [own = Random(bits())]() mutable { return own.bits(); };
  }

  std::uint64_t below(std::uint64_t bound) { return bits() % bound; }
  bool chance(double odds) { return odds > 0 && static_cast<double>(bits() >> 11) < odds * 0x1p53; }
  Duration between(Duration low, Duration high) {
    return low + Duration(below((high - low).count() + 1));
  }
  // Every order of magnitude from `low` to `high` is about as likely as any other.
  Duration spread(Duration low, Duration high) {
    const Duration floor = low * (1ULL << below(std::bit_width<std::uint64_t>(high / low)));
    return between(floor, std::min(2 * floor, high));
  }

  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return pick(choices);
  }
  auto pick(auto& choices) -> decltype(*std::begin(choices)) {
    return *std::next(std::begin(choices), below(std::size(choices)));
  }
  void shuffle(auto& items) {
    for (std::size_t left = items.size(); left > 1; --left) {
      std::swap(items[left - 1], items[below(left)]);
    }
  }

 private:
  std::uint64_t state_;
};

}  // namespace tidelock::sim
