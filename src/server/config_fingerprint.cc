#include "server/config_fingerprint.h"

#include <xxhash.h>

#include <utility>

#include "base/error.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

ConfigFingerprint digest_of_terms(const auto&... terms) {
  const Bytes encoded = (wire::encode(terms) + ...);
  return {XXH3_64bits(encoded.data(), encoded.size())};
}

}  // namespace

ConfigFingerprint config_fingerprint_of(const config::Config& config) {
  return digest_of_terms(config.cluster_id, config.protocol.group, config.limits);
}

// A sequencer counts votes by the size of the group in its own file.
ConfigFingerprint identity_of(const config::Config& config) {
  return digest_of_terms(ByteView("identity"), config.cluster_id, config.limits.counts_from,
                         config.limits.grants_from, config.protocol.group);
}

bool agrees_with(ConfigFingerprint used, const config::Config& config) {
  return used == identity_of(config) || used == config_fingerprint_of(config);
}

storage::Owner owner_of(const config::Config& config, const seal::RoleKeys& keyring,
                        std::uint8_t replica) {
  return {.cluster = digest_of_terms(config_fingerprint_of(config), keyring.cluster),
          .replica = replica,
          .identity = digest_of_terms(identity_of(config), keyring.cluster)};
}

void require_predecessor_of(const seal::RoleKeys& keyring, const config::Config& config) {
  // A restore numbers the principals anew, so the old cluster's keys would become other
  // principals'.
  if (config.limits.counts_from > keyring.tokens_above) {
    throw Error(
        "{} was not made for this configuration's [predecessor] table, so it is an earlier "
        "cluster's key; copy the new one from the machine where `restore` or `init` ran",
        config.cluster_key.string());
  }
  if (config.limits.counts_from == keyring.tokens_above &&
      std::cmp_greater_equal(config.limits.grants_from.count(), keyring.grants_after_ms)) {
    return;
  }
  throw Error(
      "this cluster's tokens must be above {}, but this configuration lacks that [predecessor] "
      "table; copy it from the machine where {} was made",
      keyring.tokens_above, config.cluster_key.string());
}

}  // namespace tidelock::server
