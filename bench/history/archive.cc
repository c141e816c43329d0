#include "bench/history/archive.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <set>

#include "base/error.h"
#include "wire/codec.h"

namespace tidelock::bench {
namespace {

using enum Shelf::Section;

constexpr double kOperationsOnAShelf = 500'000;
constexpr std::size_t kLeastNameShelves = 64;  // For the checker's threads to share.
constexpr std::uint64_t kTokensOnAShelf = 1 << 17;
constexpr std::uint64_t kGangsOnAShelf = 1 << 14;  // Of each worker.
constexpr std::size_t kLargestChunk = 16 << 10;
constexpr std::size_t kLeastChunk = 2 << 10;
constexpr std::size_t kMostInPiles = 16 << 20;  // In a long run the chunks are smaller.

double most_in_memory() {
  double memory = static_cast<double>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  if (double limit = 0; std::ifstream("/sys/fs/cgroup/memory.max") >> limit) {
    memory = std::min(memory, limit);
  }
  return std::max(2e9, memory / 8);
}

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
  if (bytes < most_in_memory()) {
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

Archivist::Archivist(double expected_operations, std::function<void(ByteView)> store)
    : store_(std::move(store)),
      names_(std::max(static_cast<std::size_t>(expected_operations / kOperationsOnAShelf),
                      kLeastNameShelves)),
      chunk_size_(std::clamp(kMostInPiles / names_.size(), kLeastChunk, kLargestChunk)) {}

void Archivist::add(const Operation& operation) {
  const std::uint32_t shelf = operation.name % static_cast<std::uint32_t>(names_.size());
  put(names_[shelf], operation);
  store_if_full({kNames, shelf}, names_[shelf]);
  if (operation.outcome == Outcome::kGranted) {
    put_on({kGrants, operation.token.value / kTokensOnAShelf}, operation);
  }
  if (operation.kind != Kind::kAcquireAll) return;
  gangs_ += operation.member == 0;
  const Shelf gangs{kGangs, gangs_ / kGangsOnAShelf};
  // Another worker's chunk may come between two of ours, so a chunk ends only between gangs.
  if (operation.member == 0) store_if_full(gangs, others_[gangs]);
  put(others_[gangs], operation);
}

void Archivist::add(const Offer& offer, Instant start) {
  const Duration due = std::max(offer.due - start - kFirstOffersShelf, 0ns);
  put_on({kOffers, static_cast<std::uint64_t>(due / kOffersShelf)}, offer);
}

template <class Record>
void Archivist::put_on(Shelf shelf, const Record& record) {
  // Most of these shelves get nothing more after a second or so.
  if (others_.size() * chunk_size_ > kMostInPiles && shelf.section == kOffers) {
    for (auto& [each, pile] : std::exchange(others_, {})) store(each, pile);
  }
  Pile& pile = others_[shelf];
  put(pile, record);
  store_if_full(shelf, pile);
}

template <class Record>
void Archivist::put(Pile& pile, Record record) {
  Instant& anchor = anchor_of(record);
  for (Instant* time : times_of(record)) toggle(*time, anchor);
  toggle(anchor, std::exchange(pile.latest, anchor));
  wire::put(pile.bytes, record);
  __builtin_prefetch(pile.bytes.data() + pile.bytes.size() + sizeof record / 2, 1);
}

void Archivist::store_if_full(Shelf shelf, Pile& pile) {
  if (pile.bytes.size() >= chunk_size_) store(shelf, pile);
}

void Archivist::store(Shelf shelf, Pile& pile) {
  if (pile.bytes.empty()) return;
  chunk_.clear();
  wire::put(chunk_, Chunk{shelf, pile.bytes});
  store_(chunk_);
  pile.bytes.clear();
  pile.latest = {};
}

void Archivist::flush() {
  for (std::uint64_t i = 0; i < names_.size(); ++i) store({kNames, i}, names_[i]);
  for (auto& [shelf, pile] : std::exchange(others_, {})) store(shelf, pile);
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
void Archive::visit(Shelf shelf, absl::FunctionRef<void(const Record&)> use) const {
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
        shift(record.valid_until, by);
        shift(record.release_called, by);
      }
      use(record);
    };
    machine->read(shelf, [&](ByteView records) {
      latest = {};
      if (!wire::decode_each<Record>(records, restore)) throw Error("the recording is damaged");
    });
  }
}
template void Archive::visit(Shelf, absl::FunctionRef<void(const Offer&)>) const;

template <class Record>
std::vector<Record> Archive::read(Shelf shelf) const {
  constexpr std::size_t kShortRecord = 28;
  std::size_t bytes = 0;
  for (const auto& [machine, clock] : machines_) bytes += machine->size_of(shelf);
  std::vector<Record> records;
  records.reserve(bytes / kShortRecord);
  visit<Record>(shelf, [&](const Record& record) { records.push_back(record); });
  return records;
}
template std::vector<Operation> Archive::read(Shelf) const;
template std::vector<Offer> Archive::read(Shelf) const;

}  // namespace tidelock::bench
