#include "leases/principal_version.h"

#include <sodium/crypto_shorthash.h>

#include <array>

#include "wire/codec.h"

namespace tidelock::leases {

std::uint64_t version_of(const Principal& principal) {
  Bytes state;
  wire::put(state, principal.first);
  wire::put(state, principal.credential);
  wire::put(state, principal.amendments);
  wire::put(state, principal.policy);
  constexpr std::array<unsigned char, crypto_shorthash_KEYBYTES> kSameEverywhere{};
  Bytes digest(crypto_shorthash_BYTES, '\0');
  crypto_shorthash(reinterpret_cast<unsigned char*>(digest.data()),
                   reinterpret_cast<const unsigned char*>(state.data()), state.size(),
                   kSameEverywhere.data());
  return wire::Cursor(digest).fixed();
}

}  // namespace tidelock::leases
