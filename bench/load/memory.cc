#include "bench/load/memory.h"

#include <fmt/core.h>
#include <malloc.h>
#include <sys/mman.h>

#include <cstdlib>
#include <fstream>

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

std::uint64_t memory_of(pid_t pid, std::string_view label) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  std::uint64_t kib = 0;
  for (std::string word; status >> word;) {
    if (word == label) status >> kib;
  }
  return kib * 1024;
}

SharedMemory::SharedMemory(std::size_t bytes) : bytes_(bytes) {
  void* memory = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  net::require(memory == MAP_FAILED ? -1 : 0, "reserve memory for the records");
  memory_ = {static_cast<std::byte*>(memory), [bytes](void* start) { ::munmap(start, bytes); }};
}

void SharedMemory::touch() const { touch_pages(data(), bytes_); }

}  // namespace tidelock::bench
