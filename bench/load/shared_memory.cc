#include "bench/load/shared_memory.h"

#include <sys/mman.h>

#include "net/descriptor.h"

namespace tidelock::bench {

std::shared_ptr<std::byte> map_shared(std::size_t bytes) {
  void* memory = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  net::require(memory == MAP_FAILED ? -1 : 0, "reserve memory for the records");
  return {static_cast<std::byte*>(memory), [bytes](std::byte* start) { ::munmap(start, bytes); }};
}

void touch_pages(std::byte* memory, std::size_t bytes) {
  constexpr std::size_t kPage = 4096;
  if (::madvise(memory, bytes, MADV_POPULATE_WRITE) == 0) return;
  for (std::size_t at = 0; at < bytes; at += kPage) {
    *static_cast<volatile std::byte*>(memory + at) = {};
  }
}

}  // namespace tidelock::bench
