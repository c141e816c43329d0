#include "seal/keys.h"

#include <algorithm>

#include "wire/codec.h"

namespace tidelock::seal {
namespace {

KeyId id_of(const PublicKey& sequencers) {
  return {derive({}, "key id", {bytes_of(sequencers)})[0].value};
}

// The last word of a key that has roles. The other 192 bits are random.
constexpr std::uint64_t kRolesMark = 0x3176'7365'6c6f'7221;

Key new_cluster_secret(Roles roles) {
  Key secret = random_key();
  if (roles == Roles::kWith) secret.back() = {kRolesMark};
  return secret;
}

// Likewise, the last word of the naming key of a cluster that begins at version 3.
constexpr std::uint64_t kVersion3Mark = 0x336e'6f69'7372'6576;

// The high half of the word before, if the cluster begins at version 4 or later, and its low half,
// if at version 5. The older marks stay, since earlier releases act on them. That leaves 128 random
// bits, so a later version's mark must replace that of version 5.
constexpr std::uint64_t kVersion4Mark = 0x3472'6576;
constexpr std::uint64_t kVersion5Mark = kVersion4Mark << 32 | 0x3572'6576;

Key new_naming_key(Roles roles) {
  Key naming = random_key();
  if (roles == Roles::kWithout) return naming;
  naming[2] = {kVersion5Mark};
  naming.back() = {kVersion3Mark};
  return naming;
}

// Nothing if it is below version 3.
std::optional<nopaxos::ClusterVersion> version_marked_in(const Key& naming) {
  if (naming.back().value != kVersion3Mark) return std::nullopt;
  if (naming[2].value == kVersion5Mark) return nopaxos::kVersion5;
  return naming[2].value >> 32 == kVersion4Mark ? nopaxos::kVersion4 : nopaxos::kVersion3;
}

}  // namespace

bool ClusterKey::has_roles() const { return secret.back().value == kRolesMark; }

KeyShare ClusterKey::share() const {
  return KeyShare::whole(epoch, secret, has_roles(), retirement_proof());
}

RetirementProof ClusterKey::retirement_proof() const {
  const Key hash = derive(secret, "retired");
  return {hash[0].value, hash[1].value};
}

Keyring Keyring::generate(Roles roles) {
  require_algorithms();
  return {.keys = {{.epoch = 1, .secret = new_cluster_secret(roles)}},
          .current = 1,
          .naming = new_naming_key(roles),
          .made_at = floor<std::chrono::seconds>(std::chrono::system_clock::now())};
}

const ClusterKey* Keyring::find(Epoch epoch) const {
  const auto found = std::ranges::find(keys, epoch, &ClusterKey::epoch);
  return found == keys.end() ? nullptr : &*found;
}

bool Keyring::once_issued(const PrincipalKey& key) const {
  const ClusterKey* source = find(key.epoch);
  return (source != nullptr && source->share().principal_secret(key.credential) == key.secret) ||
         std::ranges::count(former, id_of(key.sequencers)) > 0;
}

std::vector<KeyId> Keyring::lineage() const {
  std::vector<KeyId> ids = former;
  for (const ClusterKey& key : keys) ids.push_back(id_of(key.share().sequencers));
  if (ids.size() > kMaxFormer) ids.erase(ids.begin(), ids.end() - kMaxFormer);
  return ids;
}

nopaxos::ClusterVersion Keyring::least_version() const {
  if (const std::optional marked = version_marked_in(naming)) return *marked;
  return keys.back().has_roles() ? nopaxos::kVersion2 : nopaxos::kVersion1;
}

bool RoleKeys::began_at_version_3() const { return version_marked_in(naming).has_value(); }

nopaxos::ClusterVersion RoleKeys::first_served_version() const {
  return version_marked_in(naming).value_or(nopaxos::kOldestServedVersion);
}

void Keyring::add_key() {
  if (keys.back().has_roles()) return add_key_with_roles();
  keys.push_back({keys.back().epoch + 1, new_cluster_secret(Roles::kWithout)});
}

void Keyring::add_key_with_roles() {
  keys.push_back({keys.back().epoch + 1, new_cluster_secret(Roles::kWith)});
}

void Keyring::drop_older_keys() {
  const ClusterKey newest = keys.back();
  keys.pop_back();
  former = lineage();
  for (const ClusterKey& key : keys) retired.push_back(key.retirement_proof());
  if (retired.size() > kMaxFormer) retired.erase(retired.begin(), retired.end() - kMaxFormer);
  keys = {newest};
}

Fingerprint Keyring::fingerprint() const {
  return {derive(naming, "fingerprint", {wire::encode(*this)})[0].value};
}

Fingerprint Keyring::cluster() const { return {derive(naming, "cluster")[0].value}; }

PrincipalKey Keyring::issue(nopaxos::Credential credential) const {
  const KeyShare key = find(current)->share();
  return {current, credential, key.principal_secret(credential).value(), key.sequencers};
}

Keyring::operator RoleKeys() const {
  RoleKeys whole{.current = current,
                 .naming = naming,
                 .fingerprint = fingerprint(),
                 .cluster = cluster(),
                 .tokens_above = tokens_above,
                 .grants_after_ms = grants_after_ms,
                 .retired = retired};
  for (const ClusterKey& key : keys) whole.keys.push_back(key.share());
  return whole;
}

}  // namespace tidelock::seal
