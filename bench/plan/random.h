#pragma once

#include <cstdint>
#include <limits>

namespace tidelock::bench {

// Steele, Lea and Flood's SplitMix64. A worker has six generators, and the 2.5 KB of a Mersenne
// Twister's state would leave the cache between its uses.
class Random {
 public:
  using result_type = std::uint64_t;

  explicit Random(std::uint64_t seed) : state_(mix(seed)) {}

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return std::numeric_limits<result_type>::max(); }
  result_type operator()() { return mix(state_ += 0x9e37'79b9'7f4a'7c15); }

 private:
  static std::uint64_t mix(std::uint64_t word) {
    word = (word ^ word >> 30) * 0xbf58'476d'1ce4'e5b9;
    word = (word ^ word >> 27) * 0x94d0'49bb'1331'11eb;
    return word ^ word >> 31;
  }

  std::uint64_t state_;
};

}  // namespace tidelock::bench
