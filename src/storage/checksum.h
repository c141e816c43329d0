#pragma once

#include <xxhash.h>

#include <cstdint>

#include "base/bytes.h"
#include "base/strong.h"

namespace tidelock::storage {

// Drawn afresh whenever a file is reused, so that what it held before can never pass for its data.
using Salt = Opaque<struct SaltTag>;

[[nodiscard]] inline std::uint64_t checksum(ByteView bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace tidelock::storage
