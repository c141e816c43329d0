#pragma once

#include <absl/functional/function_ref.h>

#include <compare>
#include <cstdint>
#include <map>
#include <vector>

#include "base/bytes.h"
#include "net/descriptor.h"

namespace tidelock::bench {

// Records that are judged together, and are few enough to be in memory together.
struct Shelf {
  enum class Section : std::uint8_t {
    kNames,   // Every operation on some of the names.
    kGrants,  // Again, those that were granted a token in some range.
    kGangs,   // Again, some of the acquire_all requests, each with its members in a row.
    kOffers,  // Those that were due in some stretch of time.
    kLast = kOffers,
  };

  Section section = Section::kNames;
  std::uint64_t number = 0;

  friend auto operator<=>(const Shelf&, const Shelf&) = default;
};

// One file that holds the bytes of many shelves, in chunks. All methods throw Error.
class Shelves {
 public:
  explicit Shelves(net::Descriptor file) : file_(std::move(file)) {}  // An empty one.
  // Finds the chunks that copy_to() gave, which fill the file up to `end`.
  Shelves(net::Descriptor file, std::uint64_t end);

  void append(Shelf shelf, ByteView bytes);

  [[nodiscard]] std::vector<Shelf> list() const;
  [[nodiscard]] Bytes read(Shelf shelf) const;  // From any thread.

  [[nodiscard]] std::uint64_t size() const { return end_; }
  void copy_to(absl::FunctionRef<void(ByteView)> write) const;

 private:
  struct Extent {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
  };

  void read_onto(Bytes& out, Extent extent) const;

  net::Descriptor file_;
  std::uint64_t end_ = 0;
  std::map<Shelf, std::vector<Extent>> chunks_;
};

}  // namespace tidelock::bench
