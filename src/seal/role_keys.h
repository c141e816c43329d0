// What each role holds of the cluster key. A proxy's and a monitor's shares are derived one way
// from it. docs/security.md says what each allows, and journal/role-keys.md why they are so.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "protocol/callers.h"
#include "protocol/cluster_config.h"
#include "seal/crypto.h"

namespace tidelock::seal {

using Epoch = std::uint32_t;  // Counts rotations of the cluster key, from 1.

// Shows a holder of one cluster key that it is retired. It is a secret of that key's holders until
// then, and true for ever after, so it may be sent in the clear and repeated.
using RetirementProof = Opaque128<struct RetirementProofTag>;

using Fingerprint = Opaque<struct FingerprintTag>;  // Tells rings apart, and reveals nothing.

// What a client holds. It cannot pass for a server's key, or for another principal's.
struct PrincipalKey {
  Epoch epoch = 0;
  nopaxos::Credential credential;
  Key secret{};
  PublicKey sequencers{};  // Tells real sequencers from other holders of this key.

  friend bool operator==(const PrincipalKey&, const PrincipalKey&) = default;
};

// The half of a principal's secret that signs passes and opens read-only connections. A secret from
// a cluster key without roles has no halves, and is returned whole.
[[nodiscard]] Key reading_half(Key principal_secret);

enum class KeyRole : std::uint8_t { kCluster, kProxy, kMonitor, kLast = kMonitor };

[[nodiscard]] std::string_view name(KeyRole role);

// Of one cluster key. If that has no roles, all these secrets are the key itself.
struct KeyShare {
  Epoch epoch = 0;
  bool has_roles = false;
  std::optional<Key> servers;   // The cluster key. Only it lets a client write as the operator.
  std::optional<Key> proxies;   // Seals what proxies say and hear, and makes the clients' keys.
  std::optional<Key> monitors;  // Seals between monitors and the replicas and sequencers.
  Key readers{};                // Seals between monitors and proxies, and makes the reading halves.
  PublicKey sequencers{};
  Key retirement_hash{};  // Recognizes the RetirementProof, and cannot make it.

  [[nodiscard]] static KeyShare whole(Epoch epoch, const Key& secret, bool has_roles,
                                      RetirementProof proof);

  // What that client's secret and connections derive from, if this role may have it.
  [[nodiscard]] const std::optional<Key>& root_of(nopaxos::Credential credential) const {
    return credential == nopaxos::kOperatorCredential ? servers : proxies;
  }
  [[nodiscard]] std::optional<Key> principal_secret(nopaxos::Credential credential) const;
  [[nodiscard]] Key reading_secret(nopaxos::Credential credential) const;  // Its reading_half().
  [[nodiscard]] KeyPair sequencer_identity() const;                        // Not for a monitor.
  [[nodiscard]] bool is_retired_by(ByteView proof) const;

  friend bool operator==(const KeyShare&, const KeyShare&) = default;
};

// A Keyring, as a running process holds it.
struct RoleKeys {
  KeyRole role = KeyRole::kCluster;
  std::vector<KeyShare> keys;  // Oldest first.
  Epoch current = 0;
  Key naming{};             // Zeros for a monitor.
  Fingerprint fingerprint;  // Of the Keyring, so every role reports the same.
  Fingerprint cluster;
  std::uint64_t tokens_above = 0;
  std::uint64_t grants_after_ms = 0;
  std::vector<RetirementProof> retired;

  // Drops what `lesser` may not have. A key without roles stays whole.
  [[nodiscard]] RoleKeys reduced_to(KeyRole lesser) const;
  [[nodiscard]] bool all_have_roles() const;

  [[nodiscard]] const KeyShare* find(Epoch epoch) const;
  [[nodiscard]] const RetirementProof* find_retired(Epoch epoch) const;
  // A rotation that begins again from an old file gives another key the same epoch.
  [[nodiscard]] bool has(const KeyShare& key) const;
  // It has that credential's right to read. If the current key has roles, it has no other.
  [[nodiscard]] PrincipalKey issue_for_reading(nopaxos::Credential credential) const;
  [[nodiscard]] WordHash secret_hash() const;     // For leases::hash_secrets().
  [[nodiscard]] bool began_at_version_3() const;  // Or at a later one.
  // The version of a log that begins anew under these keys.
  [[nodiscard]] nopaxos::ClusterVersion first_served_version() const;

  friend bool operator==(const RoleKeys&, const RoleKeys&) = default;
};

}  // namespace tidelock::seal
