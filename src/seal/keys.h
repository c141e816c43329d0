// The cluster key. Every other key is derived from it.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "protocol/batch.h"
#include "protocol/cluster_config.h"
#include "seal/crypto.h"
#include "seal/role_keys.h"

namespace tidelock::seal {

// The credential of the principal that a new cluster starts with.
inline constexpr nopaxos::Credential kFirstCredential{1};

// Names a cluster key. It is a hash of the public half, which every key made from it has.
using KeyId = Opaque<struct KeyIdTag>;

struct ClusterKey {
  Epoch epoch = 0;
  Key secret{};

  // Whether role keys can be made from it. Release 0.2.0 cannot use such a key.
  [[nodiscard]] bool has_roles() const;
  [[nodiscard]] KeyShare share() const;
  [[nodiscard]] RetirementProof retirement_proof() const;

  friend bool operator==(const ClusterKey&, const ClusterKey&) = default;
};

enum class Roles : bool { kWithout, kWith };

// What servers and operators hold. They accept every key on the ring, and seal with the current
// one. So a rotation is three changes, each made everywhere before the next: add a key, make it
// current, and drop the old one.
struct Keyring {
  static constexpr std::size_t kMaxKeys = 2;
  static constexpr std::size_t kMaxFormer = 64;

  std::vector<ClusterKey> keys;  // Oldest first.
  Epoch current = 0;
  // Hashes clients' public keys into ConnectionIds, and handles' secrets into what the log holds.
  // Both outlive a rotation, so this key does too.
  Key naming{};
  std::chrono::sys_seconds made_at;  // So does this.
  // The tokens of the cluster's predecessor, or zero. Every server has this file, so each can tell
  // when its configuration has missed them.
  std::uint64_t tokens_above = 0;
  std::uint64_t grants_after_ms = 0;  // The same, for the wait that follows a restore.
  std::uint64_t max_ttl_ms = 0;       // Of every set of disks that is made under these keys.
  std::vector<KeyId> former;  // Retired keys, and those from before a restore. Oldest first.
  std::vector<RetirementProof> retired;  // Of the epochs just before `keys`. Oldest first.

  // For a new cluster.
  static Keyring generate(Roles roles = Roles::kWith);

  // NOLINTNEXTLINE(google-explicit-constructor): it serves wherever a role's keys do.
  operator RoleKeys() const;

  [[nodiscard]] const ClusterKey* find(Epoch epoch) const;
  [[nodiscard]] PrincipalKey issue(nopaxos::Credential credential) const;
  [[nodiscard]] bool once_issued(const PrincipalKey& key) const;  // It may be dead by now.
  [[nodiscard]] std::vector<KeyId> lineage() const;  // What `former` would be with no key left.
  [[nodiscard]] Fingerprint fingerprint() const;
  [[nodiscard]] Fingerprint cluster() const;  // Tells clusters apart. No rotation changes it.
  // The cluster has at least this version. On its first day, it is that of the release that made
  // these keys.
  [[nodiscard]] nopaxos::ClusterVersion least_version() const;

  // The three changes.
  void add_key();  // It has roles if the last one has.
  void use_newest_key() { current = keys.back().epoch; }
  void drop_older_keys();

  void add_key_with_roles();  // Even if the last one has none.

  friend bool operator==(const Keyring&, const Keyring&) = default;
};

}  // namespace tidelock::seal
