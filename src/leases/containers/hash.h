#pragma once

#include <absl/hash/hash.h>

#include <cstdint>
#include <utility>

#include "base/bytes.h"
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

}  // namespace tidelock::leases
