#include "leases/containers/pool.h"

#include <absl/base/config.h>
#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <deque>
#include <mutex>
#include <new>
#include <span>
#include <system_error>
#include <utility>

#include "base/background_thread.h"
#include "base/prefetch.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kSmallestBlock = 32;
constexpr std::size_t kRegion = 2 << 20;  // A huge page.

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
constexpr std::size_t kLargestBlock = 0;  // So that the sanitizer sees each block.
#else
constexpr std::size_t kLargestBlock = kRegion;
#endif

// Hands out huge pages that other threads have touched already, since on a virtual machine the
// first touch can take 8 ms. A small process gets neither huge pages nor those threads.
class Regions {
 public:
  std::byte* take() {
    const std::size_t lead = taken_ < kSmallRegions ? 0 : std::min(taken_ / 2, kMostAhead - 1);
    for (std::uint32_t next = ready_; next <= taken_ + lead; ready_ = ++next) {
      ahead_[next % kMostAhead] = cut(next >= kSmallRegions);
    }
    if (taken_ % kRegionsPerWarmer == kSmallRegions && taken_ < kMostWarmers * kRegionsPerWarmer)
      start_warming();
    ready_.notify_one();
    return ahead_[taken_++ % kMostAhead];
  }

 private:
  static constexpr std::size_t kSmallRegions = 4;
  static constexpr std::size_t kMostAhead = 32;
  static constexpr std::size_t kMostWarmers = 8;  // A restore outruns fewer.
  static constexpr std::size_t kRegionsPerWarmer = 16;
  static constexpr std::size_t kSpan = 32 * kRegion;  // Addresses, not memory.

  std::byte* cut(bool huge) {
    if (span_next_ == span_end_) {
      void* const span = ::mmap(nullptr, kSpan + kRegion, PROT_READ | PROT_WRITE,
                                MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      if (span == MAP_FAILED) throw std::bad_alloc();
      span_next_ =
          static_cast<std::byte*>(span) + -reinterpret_cast<std::uintptr_t>(span) % kRegion;
      span_end_ = span_next_ + kSpan;
      span_is_huge_ = false;
    }
    if (huge && !std::exchange(span_is_huge_, true)) {
      ::madvise(span_next_, span_end_ - span_next_, MADV_HUGEPAGE);
    }
    return std::exchange(span_next_, span_next_ + kRegion);
  }

  // It changes no byte, so it cannot race with the users. If it fails or lags, they touch first.
  void start_warming() try {
    start_background_thread([this] {
      ::pthread_setname_np(::pthread_self(), "warmer");
      for (std::uint32_t next = warm_;; next = warm_) {
        ready_.wait(next);
        if (!warm_.compare_exchange_strong(next, next + 1)) continue;
        ::madvise(ahead_[next % kMostAhead], kRegion, MADV_POPULATE_WRITE);
      }
    }).detach();
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
  }

  std::byte* span_next_ = nullptr;
  std::byte* span_end_ = nullptr;
  bool span_is_huge_ = false;
  std::array<std::atomic<std::byte*>, kMostAhead> ahead_{};
  std::atomic<std::uint32_t> ready_ = 0;             // How many regions have been cut,
  std::atomic<std::uint32_t> warm_ = kSmallRegions;  // and the next that a thread will touch.
  std::size_t taken_ = 0;
};

// One stack of free blocks for each size. An empty one is refilled from a larger block, so
// rows reuse what the growing indexes leave behind.
class Pool {
 public:
  static constexpr std::size_t kSmallClasses = 4;

  static std::size_t class_of(std::size_t size) {
    return std::bit_width((size - 1) / kSmallestBlock);
  }

  void allocate(std::span<void*> blocks, std::size_t size_class) {
    const std::scoped_lock lock(mutex_);
    for (void*& block : blocks) block = take(size_class);
  }
  void free(std::span<void* const> blocks, std::size_t size_class) {
    const std::scoped_lock lock(mutex_);
    for (void* block : blocks) free_[size_class].push_back(block);
  }

 private:
  struct Run {  // Small blocks that were never used.
    std::byte* next = nullptr;
    std::byte* end = nullptr;
  };
  static constexpr std::size_t kRunBytes = 16 << 10;
  static constexpr std::size_t kClasses = std::bit_width(kRegion / kSmallestBlock);

  void* take(std::size_t size_class) {
    if (std::deque<void*>& blocks = free_[size_class]; !blocks.empty()) {
      void* const block = blocks.back();
      blocks.pop_back();
      return block;
    }
    if (size_class == kClasses - 1) return regions_.take();
    const std::size_t size = kSmallestBlock << size_class;
    if (size_class < kSmallClasses) return take_from(runs_[size_class], size);
    void* const block = take(size_class + 1);
    free_[size_class].push_back(static_cast<std::byte*>(block) + size);
    return block;
  }
  void* take_from(Run& run, std::size_t size) {
    if (run.next == run.end) {
      run.next = static_cast<std::byte*>(take(class_of(kRunBytes)));
      run.end = run.next + kRunBytes;
    }
    return std::exchange(run.next, run.next + size);
  }

  std::mutex mutex_;
  // Not linked through the blocks, since each link would miss the cache after the one before.
  std::array<std::deque<void*>, kClasses> free_;
  std::array<Run, kSmallClasses> runs_{};
  Regions regions_;
};

Pool& the_pool() {
  static Pool& pool = *new Pool;  // Never destroyed, since its threads run until the process ends.
  return pool;
}

// One thread's small blocks. They spare it the pool's lock, which waits for all earlier stores to
// reach the cache. It has no destructor, so that it can still be used while its thread ends.
class BlockCache {
 public:
  void* allocate(std::size_t size_class) {
    auto& [blocks, count] = stacks_[size_class];
    if (count == 0) {
      give_back_at_exit();
      the_pool().allocate(std::span(blocks).first(kAtOnce), size_class);
      count = kAtOnce;
      for (const void* block : std::span(blocks).first(kAtOnce)) prefetch_line(block);
    }
    return blocks[--count];
  }
  void free(void* block, std::size_t size_class) {
    auto& [blocks, count] = stacks_[size_class];
    if (count == 0) give_back_at_exit();
    if (count == blocks.size()) {
      the_pool().free(std::span(blocks).last(kAtOnce), size_class);
      count -= kAtOnce;
    }
    blocks[count++] = block;
  }

 private:
  static constexpr std::size_t kAtOnce = 32;
  struct Stack {
    std::array<void*, 2 * kAtOnce> blocks{};
    std::size_t count = 0;
  };

  [[gnu::noinline]] void give_back_at_exit() {
    thread_local const absl::Cleanup at_exit = [this] {
      for (std::size_t size_class = 0; size_class < stacks_.size(); ++size_class) {
        auto& [blocks, count] = stacks_[size_class];
        the_pool().free(std::span(blocks).first(std::exchange(count, 0)), size_class);
      }
    };
  }

  std::array<Stack, Pool::kSmallClasses> stacks_{};
};

constinit thread_local BlockCache block_cache;

bool is_pooled(std::size_t size) { return size > 0 && size <= kLargestBlock; }

}  // namespace

void* pool_allocate(std::size_t size) {
  if (!is_pooled(size)) return ::operator new(size, std::align_val_t{kCacheLine});
  const std::size_t size_class = Pool::class_of(size);
  if (size_class < Pool::kSmallClasses) return block_cache.allocate(size_class);
  void* block = nullptr;
  the_pool().allocate({&block, 1}, size_class);
  return block;
}

void pool_free(void* block, std::size_t size) {
  if (!is_pooled(size)) return ::operator delete(block, std::align_val_t{kCacheLine});
  const std::size_t size_class = Pool::class_of(size);
  if (size_class < Pool::kSmallClasses) return block_cache.free(block, size_class);
  the_pool().free({&block, 1}, size_class);
}

}  // namespace tidelock::leases
