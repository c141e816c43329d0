// What a population of watchers was told.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "bench/history/operation.h"

namespace tidelock::bench {

struct Hearing {
  // A change that some watcher of its name was told of, unless `last_at` is kNever.
  struct Telling {
    Instant last_at = kNever;
    bool to_all = false;
  };
  struct Lease {
    NameId name = 0;
    std::uint32_t value = 0;  // A hash of it.
    Telling granted;
    Telling ended;
  };

  // A topic is a prefix. Its watchers must all be told the same.
  [[nodiscard]] std::size_t topic_of(NameId name) const {
    return names_each == 0 ? 0 : (name - first) / names_each;
  }

  Instant since;                 // When the last watcher began, which is after the preload.
  NameId first = 0;              // The names that are watched,
  NameId end = 0;                // up to this one.
  std::uint32_t names_each = 0;  // In each topic. Zero if there is just one.
  // For each topic: whether a watcher was told, after the run, that no change was left.
  std::vector<bool> caught_up;
  absl::flat_hash_map<Token, Lease> leases;  // Without what such a watcher was not told.
  std::uint64_t deliveries = 0;  // Changes, counted once for each watcher that was told.
  // Changes out of order, under another prefix, of no lease, or unlike another watcher's.
  std::uint64_t wrong = 0;
};

}  // namespace tidelock::bench
