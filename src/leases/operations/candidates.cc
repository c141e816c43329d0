#include "leases/operations/candidates.h"

namespace tidelock::leases {

// It takes only what put() writes, since a frontend encodes each request again.
void get(wire::Cursor& in, Candidates& candidates) {
  const std::uint64_t count = in.varint();
  if (count > kMaxCandidates) return in.fail();
  std::vector<Bytes>& names = candidates.names;
  names.reserve(count);
  for (ByteView previous; names.size() < count && in.ok(); previous = names.back()) {
    const std::uint64_t shared = in.varint();
    const ByteView rest = in.take(in.varint());
    names.push_back(Bytes(previous.substr(0, shared)).append(rest));
    if (shared_length(previous, names.back()) != shared) in.fail();
  }
}

}  // namespace tidelock::leases
