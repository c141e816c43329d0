// The one reader of batches, in either encoding.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "protocol/batch.h"
#include "wire/cursor.h"

namespace tidelock::nopaxos {

[[nodiscard]] BatchEncoding encoding_of(ByteView batch);
[[nodiscard]] bool is_in_doubt(ByteView batch);
// It reads no further, so the rest may be malformed.
[[nodiscard]] BatchHeader header_of(ByteView batch);

// The bodies of its requests point into the batch, or into this object. They last until the next
// parse().
class ParsedBatch {
 public:
  ParsedBatch() = default;
  explicit ParsedBatch(ByteView batch) { parse(batch); }
  ParsedBatch(const ParsedBatch&) = delete;
  ParsedBatch& operator=(const ParsedBatch&) = delete;

  void parse(ByteView batch);

  [[nodiscard]] bool is_whole() const { return is_whole_; }  // A malformed one has no requests.
  [[nodiscard]] const BatchHeader& header() const { return header_; }
  [[nodiscard]] std::optional<WallTime> date() const { return date_; }
  [[nodiscard]] std::span<const Request> requests() const { return requests_; }
  // About what it would take in the plain encoding, which is the measure of its work.
  [[nodiscard]] std::size_t plain_bytes() const { return plain_bytes_; }

 private:
  bool parse_plain(ByteView batch);
  bool parse_compact(ByteView batch);

  bool is_whole_ = false;
  BatchHeader header_;
  std::optional<WallTime> date_;
  std::vector<Request> requests_;
  std::size_t plain_bytes_ = 0;
  Bytes bodies_;  // Those that a compact batch does not hold whole.
};

}  // namespace tidelock::nopaxos
