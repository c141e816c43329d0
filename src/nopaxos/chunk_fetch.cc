#include "nopaxos/chunk_fetch.h"

#include <algorithm>

namespace tidelock::nopaxos {

std::vector<ItemRequest> ChunkFetch::due(Agenda& agenda) {
  const auto have = [&](std::uint64_t index) { return early_.contains(index); };
  return fetcher_.due(next_, last(), have, agenda);
}

bool ChunkFetch::receive(std::uint64_t index, ByteView bytes, Instant now) {
  if (index > last() || bytes.size() != std::min(kChunkBytes, offer_.size - index * kChunkBytes)) {
    return false;
  }
  if (!fetcher_.arrived(index, bytes.size(), now)) return false;
  early_.emplace(index, bytes);
  return true;
}

}  // namespace tidelock::nopaxos
