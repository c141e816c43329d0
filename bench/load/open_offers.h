#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "bench/history/archive.h"
#include "client/reply.h"

namespace tidelock::bench {

// The offers that have no committed result yet. Each is filed when it gets one, or when the run
// ends.
class OpenOffers {
 public:
  // It is small enough for a handler to hold without allocating, and safe to outlive its offer.
  struct Stub {
    std::uint32_t index = 0;
    std::uint32_t generation = 0;

    friend bool operator==(Stub, Stub) = default;
  };

  explicit OpenOffers(Filing<Offer> filed) : filed_(std::move(filed)) {}

  [[nodiscard]] Stub open(Instant due, Instant began, Carrier carrier = Carrier::kLibrary);
  void mark_urgent(Stub stub) { entries_[stub.index].offer.urgent_wait = Duration::max(); }
  [[nodiscard]] bool is_open(Stub stub) const {
    return stub.generation != 0 && entries_[stub.index].generation == stub.generation;
  }
  // Notes how the offer ended. Only the first committed result counts.
  void end(Stub stub, const client::Reply& reply);
  void give_up();

 private:
  struct Entry {
    Offer offer;
    std::uint32_t generation = 0;  // Odd while it is open.
    std::uint32_t next_free = 0;
  };

  void file(std::uint32_t index);

  Filing<Offer> filed_;
  std::vector<Entry> entries_;
  std::uint32_t free_ = 0;
  // The operations that share a write get its reply one after another.
  std::pair<leases::ClientId, leases::RequestNumber> last_write_;
};

}  // namespace tidelock::bench
