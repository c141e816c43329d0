// Reading ranges of names and of changes, as Pieces. See docs/internals/streams.md.
#pragma once

#include "leases/machine/state.h"
#include "leases/streams/streams.h"

namespace tidelock::leases {

// Revision 0 stands for the cluster's beginning, until a change has been forgotten or lost.
[[nodiscard]] Revision resolve_start(const State& state, Revision after);

// Replaces `out` with the encoded Result, and returns it.
ByteView encode_answer(const ReadRange& range, const State& state, Bytes& out);

}  // namespace tidelock::leases
