#include "server/heap_warmer.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>

#include "base/time.h"

namespace tidelock::server {
namespace {

constexpr int kHugePage = 2 << 20;
constexpr int kStride = 32 << 20;  // The main thread itself still touches the first page of each.
constexpr Duration kLookInterval = 20ms;

char* heap_end() { return static_cast<char*>(::sbrk(0)); }

void warm(const std::stop_token& stop) {
  char* next = heap_end() - reinterpret_cast<std::uintptr_t>(heap_end()) % kHugePage;
  while (!stop.stop_requested()) {
    while (next > heap_end()) next -= kHugePage;
    if (next + kHugePage > heap_end()) {
      std::this_thread::sleep_for(kLookInterval);
      continue;
    }
    // Unlike a write, this is harmless if the heap has just shrunk. It may fail: it is only a help.
    ::madvise(next, kHugePage, MADV_POPULATE_WRITE);
    next += kHugePage;
  }
}

}  // namespace

HeapWarmer::HeapWarmer() : thread_(warm) {
  ::mallopt(M_TOP_PAD, kStride);
  ::mallopt(M_MMAP_THRESHOLD, kStride);
  ::mallopt(M_TRIM_THRESHOLD, 2 * kStride);
}

}  // namespace tidelock::server
