#include "leases/containers/hash.h"

#include <sodium/crypto_shorthash.h>

#include <array>
#include <bit>

namespace tidelock::leases {

std::uint64_t hash_of(ByteView bytes) {
  // No result depends on a hash, so replicas with different keys still agree.
  static const auto key = [] {
    std::array<unsigned char, crypto_shorthash_KEYBYTES> drawn{};
    crypto_shorthash_keygen(drawn.data());
    return drawn;
  }();
  std::array<unsigned char, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
                   key.data());
  return std::bit_cast<std::uint64_t>(hash);
}

}  // namespace tidelock::leases
