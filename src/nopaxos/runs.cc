#include "nopaxos/runs.h"

#include <algorithm>

namespace tidelock::nopaxos {

void add_item(std::vector<ItemRequest>& requests, unsigned attempt, std::uint64_t item) {
  const auto last = std::find_if(requests.rbegin(), requests.rend(),
                                 [&](const ItemRequest& each) { return each.attempt == attempt; });
  const bool fits = last != requests.rend() && count_items(last->items) < kMostPerRequest;
  Runs& runs = fits ? last->items : requests.emplace_back(ItemRequest{attempt, {}}).items;
  if (runs.empty() || runs.back().first + runs.back().count != item) runs.push_back({item, 0});
  ++runs.back().count;
}

void for_each_item(const Runs& runs, absl::FunctionRef<void(std::uint64_t)> visit) {
  std::size_t left = kMostPerRequest;
  for (const Run& run : runs) {
    for (std::uint64_t i = 0; i < run.count && left > 0; ++i, --left) visit(run.first + i);
  }
}

std::size_t count_items(const Runs& runs) {
  std::size_t count = 0;
  for (const Run& run : runs) count += run.count;
  return count;
}

}  // namespace tidelock::nopaxos
