#pragma once

#include <absl/hash/hash.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "base/bytes.h"
#include "base/short_bytes.h"
#include "base/strong.h"

namespace tidelock::leases {

// For whatever a client chooses: SipHash, under a key that each process draws for itself. A hash
// that is merely seeded will not do, as there are inputs that collide under every seed.
[[nodiscard]] std::uint64_t hash_of(ByteView bytes);

// The machine itself hands out ordinals and addresses, so a faster hash is safe for them. Any other
// kind of key needs an overload of its own.
template <class Tag>
std::uint64_t hash_of(Ordinal<Tag> key) {
  return absl::HashOf(key.value);
}
template <class T, class Tag>
std::uint64_t hash_of(const std::pair<T*, Ordinal<Tag>>& key) {
  return absl::HashOf(key.first, key.second.value);
}

template <class Key>
bool are_same(const Key& one, const Key& other) {
  return one == other;
}
// memcmp reads a whole vector, and so waits for the cache line after a row's short text.
inline bool are_same(ByteView one, ByteView other) {
  constexpr std::size_t kWord = sizeof(std::uint64_t);
  const std::size_t size = one.size();
  if (size != other.size()) return false;
  if (size < kWord) return first_word(one) == first_word(other);
  if (size > 4 * kWord) return one == other;
  const auto differences = [&](std::size_t at) {
    at = std::min(at, size - kWord);
    return load_word<std::uint64_t>(&one[at]) ^ load_word<std::uint64_t>(&other[at]);
  };
  return (differences(0) | differences(kWord) | differences(2 * kWord) | differences(size)) == 0;
}

}  // namespace tidelock::leases
