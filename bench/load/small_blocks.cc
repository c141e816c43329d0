#include "bench/load/small_blocks.h"

#include <array>
#include <cstdint>
#include <cstdlib>
#include <new>
#include <utility>

#include "base/recycling.h"
#include "bench/load/trail.h"

namespace tidelock::bench {
namespace {

// Sizes are counted in grains. A slab has blocks of one size, and slabs come from malloc().
class SmallBlocks {
 public:
  void begin() { base_ = reinterpret_cast<std::uintptr_t>(this) / kSlab; }

  // Null if the block is malloc()'s business.
  [[nodiscard]] void* take(std::size_t bytes) {
    if (base_ == 0 || bytes - 1 >= kLargest) return nullptr;
    const std::size_t grains = (bytes + kGrain - 1) / kGrain;
    SizeClass& own = classes_[grains];
    std::byte* block = nullptr;
    if (own.freed != nullptr) {
      block = std::exchange(own.freed, own.freed->next)->bytes();
    } else {
      if (own.unused == 0 && !add_slab(grains)) return nullptr;
      --own.unused;
      block = std::exchange(own.next_unused, own.next_unused + grains * kGrain);
    }
    prefetch_bytes(own.freed != nullptr ? own.freed->bytes() : own.next_unused, bytes);
    present_trail.add({block, bytes});
    return block;
  }

  [[nodiscard]] bool give_back(void* block) {
    if (base_ == 0 || slab_of(block) >= kMostSlabs) return false;
    const std::size_t grains = grains_[slab_of(block)];
    if (grains == 0) return false;
    classes_[grains].freed = new (block) Block{classes_[grains].freed};
    present_trail.remove(block);
    return true;
  }

 private:
  static constexpr std::size_t kGrain = 16;
  static constexpr std::size_t kLargest = 2048;
  static constexpr std::size_t kSlab = 32 << 10;
  static constexpr std::size_t kSlabsAtOnce = 64;
  static constexpr std::size_t kMostSlabs = 1 << 22;

  struct Block {
    Block* next;

    [[nodiscard]] std::byte* bytes() { return reinterpret_cast<std::byte*>(this); }
  };
  struct SizeClass {
    Block* freed = nullptr;
    std::byte* next_unused = nullptr;  // In its newest slab.
    std::size_t unused = 0;
  };

  [[nodiscard]] std::size_t slab_of(const void* block) const {
    return reinterpret_cast<std::uintptr_t>(block) / kSlab - base_;
  }

  [[nodiscard]] bool add_slab(std::size_t grains) {
    if (slabs_left_ == 0) {
      next_slab_ = static_cast<std::byte*>(std::aligned_alloc(kSlab, kSlabsAtOnce * kSlab));
      slabs_left_ = kSlabsAtOnce;
    }
    if (slab_of(next_slab_) >= kMostSlabs) return false;  // As is null.
    std::byte* slab = std::exchange(next_slab_, next_slab_ + kSlab);
    --slabs_left_;
    grains_[slab_of(slab)] = grains;
    classes_[grains] = {.next_unused = slab, .unused = kSlab / (grains * kGrain)};
    return true;
  }

  std::uintptr_t base_ = 0;  // The slab that has this object, which the heap follows.
  std::byte* next_slab_ = nullptr;
  std::size_t slabs_left_ = 0;
  std::array<SizeClass, kLargest / kGrain + 1> classes_{};
  std::array<std::uint8_t, kMostSlabs> grains_{};  // Zero where the heap is no slab.
};

constinit SmallBlocks small_blocks;

}  // namespace

void keep_small_blocks() {
  small_blocks.begin();
  recycles_nodes = false;
}

}  // namespace tidelock::bench

#ifndef TIDELOCK_SANITIZED
void* operator new(std::size_t bytes) {
  if (void* block = tidelock::bench::small_blocks.take(bytes)) return block;
  if (void* block = std::malloc(bytes > 0 ? bytes : 1)) return block;
  throw std::bad_alloc();
}

void operator delete(void* block) noexcept {
  if (!tidelock::bench::small_blocks.give_back(block)) std::free(block);
}

void operator delete(void* block, std::size_t /*bytes*/) noexcept { operator delete(block); }
#endif
