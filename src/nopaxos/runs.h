// The items that a request names: stamps, results, entries or chunks.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <vector>

#include "protocol/messages.h"

namespace tidelock::nopaxos {

// The most that one request asks for, and so the longest burst that it can cause.
inline constexpr std::size_t kMostPerRequest = 32;

struct ItemRequest {
  unsigned attempt = 0;  // From zero.
  Runs items;
};

// Puts `item` into a request of that attempt which has room, or into a new one.
void add_item(std::vector<ItemRequest>& requests, unsigned attempt, std::uint64_t item);

// Visits the items of someone else's request, however many it claims, up to kMostPerRequest.
void for_each_item(const Runs& runs, absl::FunctionRef<void(std::uint64_t)> visit);

[[nodiscard]] std::size_t count_items(const Runs& runs);

}  // namespace tidelock::nopaxos
