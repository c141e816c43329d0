// Hints to the processor's cache. They never fault, and change no result, so they take any pointer,
// a null one too. They count in integers, since arithmetic on such a pointer is undefined.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tidelock {

inline constexpr std::size_t kCacheLine = 64;

// The steps of prefetching from a table. Take the first for a whole batch, and then the second.
enum class Prefetch : std::uint8_t { kIndex, kRow };

// Asks for the cache line that lies `offset` bytes after `start`.
inline void prefetch_line(const void* start, std::size_t offset = 0) {
  const std::uintptr_t address = reinterpret_cast<std::uintptr_t>(start) + offset;
  __builtin_prefetch(reinterpret_cast<const void*>(address));  // NOLINT(performance-no-int-to-ptr)
  // GCC holds that a function which only prefetches has no effect, and drops the calls to it.
  asm volatile("");
}

// The same for a line that is about to be written, and that another core may have.
inline void prefetch_line_to_write(const void* start, std::size_t offset = 0) {
#ifdef __x86_64__
  asm volatile("prefetchw (%0)" : : "r"(reinterpret_cast<std::uintptr_t>(start) + offset));
#else
  prefetch_line(start, offset);
#endif
}

// For bytes that end where a cache line does.
inline void prefetch_aligned_bytes(const void* start, std::size_t size) {
  for (std::size_t at = 0; at < size; at += kCacheLine) prefetch_line(start, at);
}

// Asks for every cache line of these bytes, without waiting for any.
inline void prefetch_bytes(const void* start, std::size_t size) {
  prefetch_aligned_bytes(start, size);
  if (size > 0) prefetch_line(start, size - 1);
}

template <class Row>
void prefetch_aligned_row(const Row* row) {
  prefetch_aligned_bytes(row, sizeof(Row));
}

template <class Row>
void prefetch_row(const Row* row) {
  prefetch_bytes(row, sizeof(Row));
}

template <class T>
void prefetch_object(const T& object) {
  prefetch_row(&object);
}

}  // namespace tidelock
