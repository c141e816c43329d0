#include "bench/load/memory.h"

#include <malloc.h>
#include <sys/mman.h>

#include <cstdint>
#include <cstring>

#include "net/descriptor.h"

namespace tidelock::bench {
namespace {

constexpr std::size_t kPage = 4096;

void touch_pages(volatile std::byte* memory, std::size_t bytes) {
  for (std::size_t at = 0; at < bytes; at += kPage) memory[at] = {};
}

}  // namespace

void warm_heap(std::size_t bytes) {
  ::mallopt(M_MMAP_MAX, 0);
  ::mallopt(M_TRIM_THRESHOLD, -1);
  bytes += kPage - bytes % kPage;
  void* block = std::aligned_alloc(kPage, bytes);
  if (!block) throw std::bad_alloc();
  ::madvise(block, bytes, MADV_HUGEPAGE);
  touch_pages(static_cast<std::byte*>(block), bytes);
  std::free(block);
}

Mapping::Mapping(std::size_t bytes, Sharing sharing) {
  const int flags = sharing == Sharing::kPrivate ? MAP_PRIVATE : MAP_SHARED;
  void* memory =
      ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  net::require(memory == MAP_FAILED ? -1 : 0, "reserve memory for the records");
  memory_ = {static_cast<std::byte*>(memory), [bytes](void* start) { ::munmap(start, bytes); }};
}

// Beyond these bytes the pages stay small: a fault on a huge one would be a pause.
void Mapping::touch(std::size_t bytes) const {
  ::madvise(data(), bytes, MADV_HUGEPAGE);
  touch_pages(data(), bytes);
}

void Mapping::move_into(const Mapping& other, std::size_t bytes) const {
  constexpr std::size_t kStep = 64 << 20;
  for (std::size_t at = 0; at < bytes; at += kStep) {
    const std::size_t step = std::min(kStep, bytes - at);
    std::memcpy(other.data() + at, data() + at, step);
    ::madvise(data() + at, step, MADV_DONTNEED);
  }
}

}  // namespace tidelock::bench
