#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "leases/tables/claim_tables.h"
#include "leases/tables/short_write.h"

namespace tidelock::leases {

// The Keeper overlaps the waits for one group's seats, which gains little if they are this few.
inline constexpr std::size_t kFewSeats = 16;

// Brings into the cache the claims and names that some requests are about to need, and changes no
// result. It reads only the lanes that it is told of.
//
// The tables are far larger than the cache, and a request follows a chain of up to five pointers
// through them. Run one by one, requests would wait for memory at each link. So the first link is
// fetched for all the requests, then the second, and so on, and the waits overlap.
class ClaimLookahead {
 public:
  enum class Need : std::uint8_t {
    kDeadline,   // The claim's first cache line is enough.
    kName,       // It is needed whole, with its name.
    kEnd,        // The same, and it may take its name with it.
    kWaitQueue,  // It is a waiter, and needed with its wait queue.
  };

  ClaimLookahead(const ClaimTables& tables, PrefetchBurst& burst)
      : tables_(tables), burst_(burst) {}

  // These add first links to the burst.
  void note(LaneNumber lane, Token token, Need need) {
    keys_of(need).push_back({tables_[lane].by_token().prefetch(token, burst_), lane});
  }
  void note_name(LaneNumber lane, ShortHash hash) {
    tables_[lane].names().by_text().prefetch_by_hash(hash, burst_);
    keys_.names.push_back({hash, lane});
  }
  void note_new_claim(LaneNumber lane, Token token) {
    tables_[lane].by_token().prefetch(token, burst_);
    ++added_[lane];
  }
  // An acquire must have its hash. Any other gets that, and a likely lease, so it must stay put.
  void note(LaneNumber lane, ShortOperation& operation);

  // Each issues the burst, with whatever else is in it. All four must follow, in this order.
  void fetch_first_links();
  void fetch_second_links();
  void fetch_third_links();
  void fetch_last_links();
  void fetch_all() {
    fetch_first_links();
    fetch_second_links();
    fetch_third_links();
    fetch_last_links();
  }

 private:
  struct Key {
    ShortHash hash = 0;
    LaneNumber lane = kHomeLane;
  };
  struct Short {
    ShortOperation* operation = nullptr;
    const ClaimTable* table = nullptr;
  };
  struct Ended {
    const Claim* claim = nullptr;
    const ClaimTable* table = nullptr;
  };

  std::vector<Key>& keys_of(Need need) { return keys_.claims[static_cast<std::size_t>(need)]; }
  void each_claim(Need need, const auto& use);

  const ClaimTables& tables_;
  PrefetchBurst& burst_;
  struct {
    std::array<std::vector<Key>, 4> claims;
    std::vector<Key> names;
    std::vector<Short> operations;
  } keys_;
  std::vector<const Claim*> named_;
  std::vector<Ended> ended_;
  std::vector<const Claim*> waiters_;
  std::vector<const Name*> names_;
  std::array<std::size_t, kLanes> added_{};
};

}  // namespace tidelock::leases
