#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

#include "nopaxos/fetcher.h"

namespace tidelock::nopaxos {

inline constexpr std::size_t kChunkBytes = 1344;

// Gets the chunks of one offered snapshot, and gives them out in order. A laggard, a repair and a
// backup each have their own way to a donor, and their own use for the bytes.
class ChunkFetch {
 public:
  ChunkFetch(const SnapshotOffer& offer, Fetcher fetcher)
      : offer_(offer), fetcher_(std::move(fetcher)) {}

  [[nodiscard]] const SnapshotOffer& offer() const { return offer_; }
  [[nodiscard]] std::vector<ItemRequest> due(Agenda& agenda);
  void set_urgency(const Urgency& urgency) { fetcher_.set_urgency(urgency); }
  // Returns whether the chunk was new, and of use.
  bool receive(std::uint64_t index, ByteView bytes, Instant now);

  [[nodiscard]] bool has_next() const { return early_.contains(next_); }
  [[nodiscard]] Bytes take_next() { return std::move(early_.extract(next_++).mapped()); }
  [[nodiscard]] bool is_done() const { return next_ > last(); }
  [[nodiscard]] bool awaits_answers() const { return fetcher_.awaits_answers(); }
  [[nodiscard]] std::uint8_t percent() const { return 100 * next_ / (last() + 1); }

 private:
  [[nodiscard]] std::uint64_t last() const { return offer_.size / kChunkBytes; }

  SnapshotOffer offer_;
  Fetcher fetcher_;
  std::uint64_t next_ = 0;
  absl::btree_map<std::uint64_t, Bytes> early_;
};

}  // namespace tidelock::nopaxos
