#include "nopaxos/skipped_request.h"

#include <xxhash.h>

namespace tidelock::nopaxos {

RequestHash hash_of(const Request& request) {
  const ConnectionId connection = request.caller.connection;
  return {XXH3_64bits_withSeed(request.body.data(), request.body.size(),
                               connection.low ^ connection.high)};
}

}  // namespace tidelock::nopaxos
