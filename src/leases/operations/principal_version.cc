#include "leases/operations/principal_version.h"

#include <sodium/crypto_shorthash.h>

#include <array>

#include "wire/codec.h"

namespace tidelock::leases {

std::uint64_t version_of(const Principal& principal, const decltype(Administer::change)& change) {
  Bytes state;
  wire::put(state, principal.first);
  if (!std::holds_alternative<Administer::Remove>(change) &&
      !std::holds_alternative<Administer::Edit>(change)) {
    wire::put(state, principal.credential);
  }
  if (std::holds_alternative<Administer::Amend>(change)) {
    wire::put(state, principal.amendments);
    wire::put(state, principal.policy);
  }
  constexpr std::array<unsigned char, crypto_shorthash_KEYBYTES> kSameEverywhere{};
  Bytes digest(crypto_shorthash_BYTES, '\0');
  crypto_shorthash(reinterpret_cast<unsigned char*>(digest.data()),
                   reinterpret_cast<const unsigned char*>(state.data()), state.size(),
                   kSameEverywhere.data());
  return wire::Cursor(digest).fixed();
}

Administer based_on(const Principal& seen, decltype(Administer::change) change) {
  const std::uint64_t version = version_of(seen, change);
  return {seen.name, std::move(change), version};
}

}  // namespace tidelock::leases
