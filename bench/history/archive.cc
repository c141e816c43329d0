#include "bench/history/archive.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <set>

#include "base/error.h"
#include "wire/codec.h"

namespace tidelock::bench {
namespace {

using enum Shelf::Section;

constexpr double kOperationsOnAShelf = 500'000;
constexpr std::uint32_t kLeastNameShelves = 32;  // For the checker's threads to share.
constexpr std::uint64_t kTokensOnAShelf = 1 << 20;
constexpr std::size_t kChunk = 32 << 10;
constexpr double kBytesPerOperation = 56;  // With its offer, and the copy of a grant.
constexpr double kMostInMemory = 2e9;

// The time by which a record's others are stored, and those others.
Instant& anchor_of(Operation& it) { return it.sent; }
Instant& anchor_of(Offer& it) { return it.due; }
std::array<Instant*, 2> times_of(Operation& it) { return {&it.began, &it.answered}; }
std::array<Instant*, 2> times_of(Offer& it) { return {&it.began, &it.completed}; }

// Leaves the bits in which the two differ: few, if they are close. Doing it again undoes it.
void toggle(Instant& time, Instant by) {
  time = Instant(Duration(time.time_since_epoch().count() ^ by.time_since_epoch().count()));
}

void shift(Instant& time, const ClockMap& by) {
  if (time != kNever && time != Instant{}) time = by.to_ours(time);
}

}  // namespace

// The temporary folder is often in memory, where a sync costs nothing. This one is on a disk.
std::filesystem::path scratch_folder() {
  const char* chosen = std::getenv("TMPDIR");
  return chosen ? chosen : "/var/tmp";
}

// A short run stays off the disk, whose syncs it is there to time.
net::Descriptor nameless_file(double bytes) {
  if (bytes < kMostInMemory) {
    return {::memfd_create("recording", MFD_CLOEXEC), "make room for the recording"};
  }
  const std::filesystem::path folder = scratch_folder();
  net::Descriptor file(::open(folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600),
                       "make a file for the recording in " + folder.string());
  const auto room = static_cast<double>(std::filesystem::space(folder).available);
  if (room >= bytes) return file;
  throw Error(
      "the recording needs {:.0f} GB, but {} has {:.0f} free; set TMPDIR to a roomier place",
      bytes / 1e9, folder.string(), room / 1e9);
}

Archivist::Archivist(double expected_operations, std::uint32_t machines)
    : name_shelves_(std::max(static_cast<std::uint32_t>(expected_operations / kOperationsOnAShelf),
                             kLeastNameShelves)),
      shelves_(std::make_shared<Shelves>(
          nameless_file(expected_operations * kBytesPerOperation / machines))) {}

void Archivist::add(const Operation& operation) {
  const std::uint32_t shelf = operation.name % name_shelves_;
  put({kNames, shelf}, operation);
  if (operation.outcome == Outcome::kGranted) {
    put({kGrants, operation.token.value / kTokensOnAShelf}, operation);
  }
  if (operation.kind != Kind::kAcquireAll) return;
  if (operation.member == 0) gang_shelf_ = (gang_shelf_ + 1) % name_shelves_;
  put({kGangs, gang_shelf_}, operation);
}

void Archivist::add(const Offer& offer, Instant start) {
  put({kOffers, static_cast<std::uint64_t>(std::max(offer.due - start, 0ns) / kOffersShelf)},
      offer);
}

template <class Record>
void Archivist::put(Shelf shelf, Record record) {
  Pile& pile = piles_[shelf];
  Instant& anchor = anchor_of(record);
  for (Instant* time : times_of(record)) toggle(*time, anchor);
  toggle(anchor, std::exchange(pile.latest, anchor));
  wire::put(pile.bytes, record);
  if (pile.bytes.size() < kChunk) return;
  shelves_->append(shelf, pile.bytes);
  pile.bytes.clear();
}

std::shared_ptr<const Shelves> Archivist::finish() {
  for (const auto& [shelf, pile] : std::exchange(piles_, {})) shelves_->append(shelf, pile.bytes);
  return shelves_;
}

void Archive::add(std::shared_ptr<const Shelves> machine, ClockMap clock) {
  machines_.emplace_back(std::move(machine), std::move(clock));
}

std::vector<Shelf> Archive::shelves(Shelf::Section section) const {
  std::set<Shelf> found;
  for (const auto& [machine, clock] : machines_) {
    for (const Shelf shelf : machine->list()) {
      if (shelf.section == section) found.insert(shelf);
    }
  }
  return {found.begin(), found.end()};
}

template <class Record>
std::vector<Record> Archive::read(Shelf shelf) const {
  std::vector<Record> records;
  for (const auto& [machine, clock] : machines_) {
    Instant latest;
    const auto restore = [&, &by = clock](Record& record) {
      Instant& anchor = anchor_of(record);
      toggle(anchor, latest);
      latest = anchor;
      shift(anchor, by);
      for (Instant* time : times_of(record)) {
        toggle(*time, latest);
        shift(*time, by);
      }
      if constexpr (std::same_as<Record, Operation>) {
        shift(record.believed_until, by);
        shift(record.release_called, by);
      }
      records.push_back(record);
    };
    if (!wire::decode_each<Record>(machine->read(shelf), restore)) {
      throw Error("the recording is damaged");
    }
  }
  return records;
}
template std::vector<Operation> Archive::read(Shelf) const;
template std::vector<Offer> Archive::read(Shelf) const;

}  // namespace tidelock::bench
