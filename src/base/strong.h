// Numbers that refuse to be mixed up.
#pragma once

#include <compare>
#include <cstdint>
#include <utility>

namespace tidelock {

// A number that counts upwards. Zero comes before the first, and so also means "none".
template <class Tag>
struct Ordinal {
  std::uint64_t value = 0;

  [[nodiscard]] constexpr Ordinal next() const { return {value + 1}; }
  [[nodiscard]] constexpr Ordinal previous() const { return {value - 1}; }
  constexpr Ordinal& operator++() { return *this = next(); }

  friend constexpr Ordinal operator+(Ordinal from, std::uint64_t steps) {
    return {from.value + steps};
  }
  // How far `to` is ahead of `from`; zero if it is not.
  friend constexpr std::uint64_t lead(Ordinal to, Ordinal from) {
    return to.value > from.value ? to.value - from.value : 0;
  }
  friend constexpr auto operator<=>(Ordinal, Ordinal) = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, Ordinal ordinal) {
    return Hash::combine(std::move(hash), ordinal.value);
  }
};

// Sixty-four bits that look random: an identity, a digest or a secret. Its order means nothing.
template <class Tag>
struct Opaque {
  std::uint64_t value = 0;

  friend constexpr auto operator<=>(Opaque, Opaque) = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, Opaque opaque) {
    return Hash::combine(std::move(hash), opaque.value);
  }
};

// Like Opaque, for an identity that an attacker must not be able to match by an offline search.
// Either half is good for choosing a bucket. Only both together identify anything.
template <class Tag>
struct Opaque128 {
  std::uint64_t low = 0;
  std::uint64_t high = 0;

  friend constexpr auto operator<=>(Opaque128, Opaque128) = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, Opaque128 opaque) {
    return Hash::combine(std::move(hash), opaque.low, opaque.high);
  }
};

}  // namespace tidelock
