// The names of an AcquireSome. They travel as a count, and then as pack_name() packs them, so 64
// machines of one fleet fit a request.
#pragma once

#include <algorithm>
#include <vector>

#include "leases/limits.h"
#include "wire/codec.h"

namespace tidelock::leases {

struct Candidates {
  std::vector<Bytes> names;
};

[[nodiscard]] inline std::size_t shared_length(ByteView previous, ByteView name) {
  return std::ranges::mismatch(name, previous).in1 - name.begin();
}

template <wire::Writer Out>
void put(Out& out, const Candidates& candidates) {
  out.varint(candidates.names.size());
  ByteView previous;
  for (const ByteView name : candidates.names) {
    const std::size_t shared = shared_length(previous, name);
    out.varint(shared);
    wire::put(out, name.substr(shared));
    previous = name;
  }
}

void get(wire::Cursor& in, Candidates& candidates);

}  // namespace tidelock::leases
