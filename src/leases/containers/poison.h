// A free row's memory stays allocated, so the address sanitizer cannot tell by itself that somebody
// reads it. These tell it. In other builds they do nothing.
#pragma once

#include <absl/base/config.h>

#include <cstddef>

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
#include <sanitizer/asan_interface.h>
#endif

namespace tidelock::leases {

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
inline constexpr bool kPoisonsFreeRows = true;

// Any use of `row` is an error from now on, except of its first `spared` bytes.
void poison(const auto& row, std::size_t spared = 0) {
  ASAN_POISON_MEMORY_REGION(reinterpret_cast<const char*>(&row) + spared, sizeof row - spared);
}
void unpoison(const auto& row) { ASAN_UNPOISON_MEMORY_REGION(&row, sizeof row); }
#else
inline constexpr bool kPoisonsFreeRows = false;

void poison(const auto& /*row*/, std::size_t /*spared*/ = 0) {}
void unpoison(const auto& /*row*/) {}
#endif

}  // namespace tidelock::leases
