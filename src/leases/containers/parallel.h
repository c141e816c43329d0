// A restore fills its rows and indexes on all cores. No result depends on how many threads there
// are, and a small state uses none. See journal/flat-tables.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <numeric>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "leases/containers/pool.h"

namespace tidelock::leases {

inline constexpr std::size_t kRowsPerBlock = 1 << 16;  // Enough to be worth a thread.

// Calls `run` once with each number below `tasks`, and returns when all calls have. They must not
// depend on each other. `rows` is how many they handle in all.
void run_in_parallel(std::size_t tasks, std::size_t rows, absl::FunctionRef<void(std::size_t)> run);

// Items sorted into groups, in parallel, so that each group can then be one task.
template <class Item>
class Grouped {
 public:
  // Calls `visit(row, add)` for each row below `end`, which may call `add(group, item)`.
  Grouped(std::size_t end, std::size_t groups, const auto& visit)
      : blocks_((end + kRowsPerBlock - 1) / kRowsPerBlock) {
    run_in_parallel(blocks_.size(), end, [&](std::size_t index) {
      Block& block = blocks_[index];
      block.starts.resize(groups + 1);
      const std::size_t stop = std::min(end, (index + 1) * kRowsPerBlock);
      std::vector<std::pair<std::size_t, Item>> found;
      found.reserve(stop - index * kRowsPerBlock);
      for (std::size_t row = index * kRowsPerBlock; row < stop; ++row) {
        visit(row, [&](std::size_t group, Item item) { found.emplace_back(group, item); });
      }
      for (const auto& [group, item] : found) ++block.starts[group];
      std::partial_sum(block.starts.begin(), block.starts.end(), block.starts.begin());
      block.items.resize(found.size());
      for (const auto& [group, item] : found) block.items[--block.starts[group]] = item;
    });
  }

  [[nodiscard]] std::vector<Item> group(std::size_t group) const {
    std::vector<Item> items;
    for (const Block& block : blocks_) prefetch_line(block.items.data() + block.starts[group]);
    for (const Block& block : blocks_) {
      items.insert(items.end(), block.items.begin() + block.starts[group],
                   block.items.begin() + block.starts[group + 1]);
    }
    return items;
  }

 private:
  struct Block {
    std::vector<Item, PoolAllocator<Item>> items;
    std::vector<std::uint32_t> starts;  // Of each group's items.
  };
  std::vector<Block> blocks_;
};

}  // namespace tidelock::leases
