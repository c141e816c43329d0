// Freeing a million leases at once takes half a second, in which a replica would be deaf. So each
// large part of the state has a dismantle(), which frees some tens of microseconds' worth and says
// whether all is gone. After the first call the part is good only for further calls.
#pragma once

#include <algorithm>
#include <cstddef>
#include <iterator>

namespace tidelock::leases {

bool dismantle_tree(auto& tree) {
  constexpr std::ptrdiff_t kItemsPerStep = 128;
  tree.erase(std::prev(tree.end(), std::min(kItemsPerStep, std::ssize(tree))), tree.end());
  return tree.empty();
}

}  // namespace tidelock::leases
