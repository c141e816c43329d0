#include "seal/role_keys.h"

#include <algorithm>
#include <array>

namespace tidelock::seal {
namespace {

// A principal's key file must stay as released clients read it, so 16 bits of the secret say that
// it has halves. If another has them by chance, only a monitor of 0.2.0 refuses its passes.
constexpr std::uint64_t kHalvesMask = 0xffff;
constexpr std::uint64_t kHalvesMark = 0x4b52;

Key hash_of_proof(ByteView proof) { return derive({}, "retirement", {proof}); }

}  // namespace

Key reading_half(Key principal_secret) {
  if ((principal_secret[3].value & kHalvesMask) != kHalvesMark) return principal_secret;
  principal_secret[0] = principal_secret[1] = {};
  return principal_secret;
}

std::string_view name(KeyRole role) {
  return std::array{"cluster", "proxy", "monitor"}.at(static_cast<std::size_t>(role));
}

KeyShare KeyShare::whole(Epoch epoch, const Key& secret, bool has_roles, RetirementProof proof) {
  const auto part = [&](ByteView purpose) { return has_roles ? derive(secret, purpose) : secret; };
  KeyShare share{.epoch = epoch,
                 .has_roles = has_roles,
                 .servers = secret,
                 .proxies = part("proxies"),
                 .monitors = part("monitors"),
                 .readers = part("readers"),
                 .retirement_hash = hash_of_proof(bytes_of(proof))};
  share.sequencers = share.sequencer_identity().public_key();
  return share;
}

std::optional<Key> KeyShare::principal_secret(nopaxos::Credential credential) const {
  const std::optional<Key>& root = root_of(credential);
  if (!root) return std::nullopt;
  Key secret = reading_secret(credential);
  if (has_roles) {
    std::copy_n(derive(*root, "principal", {bytes_of(credential)}).begin(), 2, secret.begin());
  }
  return secret;
}

Key KeyShare::reading_secret(nopaxos::Credential credential) const {
  Key secret = derive(readers, "principal", {bytes_of(credential)});
  if (!has_roles) return secret;
  secret[3].value = (secret[3].value & ~kHalvesMask) | kHalvesMark;
  return reading_half(secret);
}

KeyPair KeyShare::sequencer_identity() const {
  return KeyPair(derive(proxies.value(), "sequencer"));
}

bool KeyShare::is_retired_by(ByteView proof) const {
  return hash_of_proof(proof) == retirement_hash;
}

RoleKeys RoleKeys::reduced_to(KeyRole lesser) const {
  RoleKeys reduced = *this;
  // While a key without roles is in force, a monitor speaks as an operator under every key.
  if (lesser == KeyRole::kCluster || (lesser == KeyRole::kMonitor && !all_have_roles())) {
    return reduced;
  }
  reduced.role = lesser;
  if (lesser == KeyRole::kMonitor) reduced.naming = {};
  for (KeyShare& key : reduced.keys) {
    if (!key.has_roles) continue;
    key.servers.reset();
    (lesser == KeyRole::kProxy ? key.monitors : key.proxies).reset();
  }
  return reduced;
}

bool RoleKeys::all_have_roles() const { return std::ranges::all_of(keys, &KeyShare::has_roles); }

const KeyShare* RoleKeys::find(Epoch epoch) const {
  const auto found = std::ranges::find(keys, epoch, &KeyShare::epoch);
  return found == keys.end() ? nullptr : &*found;
}

const RetirementProof* RoleKeys::find_retired(Epoch epoch) const {
  const Epoch oldest = keys.front().epoch;
  if (epoch >= oldest || oldest - epoch > retired.size()) return nullptr;
  return &retired[retired.size() - (oldest - epoch)];
}

bool RoleKeys::has(const KeyShare& key) const {
  const KeyShare* ours = find(key.epoch);
  return ours != nullptr && ours->readers == key.readers;
}

PrincipalKey RoleKeys::issue_for_reading(nopaxos::Credential credential) const {
  const KeyShare& key = *find(current);
  return {current, credential, key.reading_secret(credential), key.sequencers};
}

WordHash RoleKeys::secret_hash() const { return WordHash(derive(naming, "secrets")); }

}  // namespace tidelock::seal
