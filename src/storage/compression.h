// LZ4, for the WAL and the snapshots of a large state. See journal/slow-spells.md.
#pragma once

#include <cstddef>

#include "base/bytes.h"

namespace tidelock::storage {

// Appends `plain` in fewer bytes. Returns false, and appends nothing, if there is no such form.
[[nodiscard]] bool append_compressed(Bytes& out, ByteView plain);
// Appends the `size` bytes that `compressed` was made from. Returns false, and appends nothing, if
// it is malformed or has another size.
[[nodiscard]] bool append_expanded(Bytes& out, ByteView compressed, std::size_t size);

}  // namespace tidelock::storage
