// A run's records, sorted onto shelves as they come, so that no run is too long to be checked.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "bench/history/clock_map.h"
#include "bench/history/offer.h"
#include "bench/history/operation.h"
#include "bench/history/shelves.h"

namespace tidelock::bench {

// Where the bench keeps what is too big for memory, and its cluster's data.
[[nodiscard]] std::filesystem::path scratch_folder();

// A file for about this many bytes of records. Throws Error if there is no room.
[[nodiscard]] net::Descriptor nameless_file(double bytes);

// Writes the records of one machine. All methods throw Error.
class Archivist {
 public:
  static constexpr Duration kOffersShelf = 5s;

  // The operations are those of all the `machines`, which must shelve a name alike.
  explicit Archivist(double expected_operations, std::uint32_t machines = 1);

  void add(const Operation& operation);  // The members of an acquire_all come in a row.
  void add(const Offer& offer, Instant start);
  [[nodiscard]] std::shared_ptr<const Shelves> finish();

 private:
  struct Pile {
    Bytes bytes;     // Yet to be written.
    Instant latest;  // The next record's time is stored as it differs from this one.
  };

  template <class Record>
  void put(Shelf shelf, Record record);

  std::uint32_t name_shelves_;
  std::uint32_t gang_shelf_ = 0;
  std::map<Shelf, Pile> piles_;
  std::shared_ptr<Shelves> shelves_;
};

// Reads the records of all the machines of a run.
class Archive {
 public:
  void add(std::shared_ptr<const Shelves> machine, ClockMap clock = {});

  [[nodiscard]] std::vector<Shelf> shelves(Shelf::Section section) const;  // In their order.
  // For an Operation or an Offer, as the section has them. From any thread. Throws Error.
  template <class Record>
  [[nodiscard]] std::vector<Record> read(Shelf shelf) const;

  [[nodiscard]] const Shelves& first_machine() const { return *machines_.front().first; }

 private:
  std::vector<std::pair<std::shared_ptr<const Shelves>, ClockMap>> machines_;
};

}  // namespace tidelock::bench
