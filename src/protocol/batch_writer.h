// The one writer of batches, in either encoding.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "protocol/batch.h"
#include "protocol/compact_batch.h"

namespace tidelock::nopaxos {

// Whom the answer to a request goes to.
struct Asker {
  ConnectionId connection;
  CallId call;
};

class BatchWriter {
 public:
  // The requests may take `room` bytes. A zero `date` means that none is known.
  void begin(BatchEncoding encoding, const BatchHeader& header, WallTime date,
             std::size_t room = kMaxPackedRequests);
  // For a compact batch that has begun.
  void mark_in_doubt() { compact::kMarkInDoubt.copy(bytes_.data(), compact::kMarkInDoubt.size()); }
  // Takes one well-formed Request, with a body of at most kMaxRequestBody. Returns false, and
  // changes nothing, if it does not fit. The first one always does.
  [[nodiscard]] bool add(ByteView encoded);
  // Ends the batch, which lasts until the next begin().
  [[nodiscard]] ByteView finish();

  // What the batch would take in the plain encoding.
  [[nodiscard]] std::size_t plain_bytes() const { return plain_bytes_; }
  // Of each request in a compact batch, by its place.
  [[nodiscard]] std::span<const Asker> askers() const { return {askers_.data(), compacted_}; }

 private:
  struct Known {
    Caller caller;
    CallId call;  // Its latest.
  };

  [[nodiscard]] bool fits(std::size_t end) const { return end <= limit_ || size_ == header_size_; }
  [[nodiscard]] bool add_compact(ByteView encoded);

  BatchEncoding encoding_ = BatchEncoding::kPlain;
  WallTime date_;
  // A request is written before it is known to fit.
  std::array<char, 2 * kMaxBatch> bytes_{};
  std::size_t size_ = 0;
  std::size_t header_size_ = 0;
  std::size_t limit_ = 0;
  std::size_t plain_bytes_ = 0;

  std::array<Asker, compact::kMaxRequests> askers_{};
  std::size_t compacted_ = 0;
  compact::Last last_;
  std::size_t callers_ = 0;                              // That have been introduced.
  std::array<Known, compact::kCallerBits + 1> known_{};  // By their numbers, from 1.
  // By the low byte of a connection, the number of a caller, or zero. A clash only costs bytes.
  std::array<std::uint8_t, 256> numbers_{};
};

}  // namespace tidelock::nopaxos
