#include "server/charter.h"

#include <xxhash.h>

#include "wire/codec.h"

namespace tidelock::server {

Charter charter_of(const config::Config& config) {
  const Bytes terms = wire::encode(config.cluster_id) + wire::encode(config.protocol.group) +
                      wire::encode(config.limits);
  return {XXH3_64bits(terms.data(), terms.size())};
}

}  // namespace tidelock::server
