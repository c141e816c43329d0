#include "leases/tables/name_order.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <functional>
#include <utility>

#include "base/prefetch.h"
#include "leases/containers/parallel.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kInbox = 64;
constexpr std::size_t kWorthSplitting = 160;  // A bucket may get a whole inbox more before that.
static_assert(kWorthSplitting + kInbox <= NameBucket::kMostNames);
static_assert(sizeof(NameBucket) == kCacheLine);
constexpr std::size_t kMaxBuckets = 32;  // On a shelf.

// For add_all().
constexpr std::size_t kNamesPerBucket = 112;
constexpr std::size_t kNamesPerPart = 8192;  // They fit a core's own cache.
constexpr std::size_t kSamplesPerPart = 8;

ByteView text_of(const Name* name) { return name->text; }

template <class Container>
auto iterator_at(Container& container, std::size_t index) {
  return container.begin() + static_cast<std::ptrdiff_t>(index);
}

// Sorts as its name does, but seldom has to read that.
struct SortKey {
  Head head;
  Name* name = nullptr;

  bool operator<(const SortKey& other) const {
    return head != other.head ? head < other.head : text_of(name) < text_of(other.name);
  }
};

// Replaces `keys`. There must be a name.
void make_keys(std::span<Name* const> names, std::vector<SortKey>& keys) {
  ByteView prefix = names.front()->text;
  for (const Name* name : names) prefix = prefix.substr(0, common_prefix(prefix, name->text));
  keys.clear();
  keys.reserve(names.size());
  for (Name* name : names) keys.push_back({head_of(text_of(name).substr(prefix.size())), name});
}

// Calls `use` with each of `count` equal ranges of the keys, in order.
void each_range(std::span<SortKey> keys, std::size_t count, const auto& use) {
  if (count == 1) return use(keys);
  const std::size_t lower = keys.size() * (count / 2) / count;
  std::nth_element(keys.begin(), iterator_at(keys, lower), keys.end());
  each_range(keys.first(lower), count / 2, use);
  each_range(keys.subspan(lower), count - count / 2, use);
}

// Cuts the names into parts of about kNamesPerPart.
Separators sample_parts(std::size_t end, absl::FunctionRef<Name*(std::size_t)> name_at) {
  std::vector<ByteView> samples;
  for (std::size_t i = 0; i < end; i += kNamesPerPart / kSamplesPerPart) {
    if (const Name* name = name_at(i)) samples.push_back(name->text);
  }
  std::ranges::sort(samples);
  Separators parts;
  for (std::size_t i = kSamplesPerPart; i < samples.size(); i += kSamplesPerPart) {
    parts.insert(parts.size(), samples[i]);
  }
  return parts;
}

}  // namespace

std::size_t NameBucket::free_place() const {
  const std::size_t word = std::size_t{in_use[0] == ~std::uint64_t{0}} +
                           std::size_t{(in_use[0] & in_use[1]) == ~std::uint64_t{0}} +
                           std::size_t{(in_use[0] & in_use[1] & in_use[2]) == ~std::uint64_t{0}};
  return 64 * word + std::countr_one(in_use[word]);
}

void NameBucket::add(Name& name) {
  const std::size_t place = free_place();
  name.bucket = this;
  name.place = static_cast<std::uint8_t>(place);
  in_use[place / 64] |= std::uint64_t{1} << place % 64;
  place < places.size() ? void(places[place] = &name) : places.push_back(&name);
  ++size;
}

void NameBucket::remove(const Name& name) {
  in_use[name.place / 64] &= ~(std::uint64_t{1} << name.place % 64);
  --size;
}

void NameBucket::refill(std::span<Name* const> names) {
  places.clear();
  in_use = {};
  size = 0;
  for (Name* name : names) add(*name);
}

void NameBucket::list(std::vector<Name*>& names) const {
  names.clear();
  for (std::size_t word = 0; word < in_use.size(); ++word) {
    for (std::uint64_t left = in_use[word]; left != 0; left &= left - 1)
      names.push_back(places[64 * word + std::countr_zero(left)]);
  }
  for (const Name* name : names) prefetch_line(name);
  for (const Name* name : names) name->text.prefetch();
}

NameOrder::NameOrder() {
  shelves_.emplace_back(std::make_unique<Shelf>())
      ->buckets.push_back(std::make_unique<NameBucket>());
}

void NameOrder::add(Name& name) {
  inbox_.add(name);
  if (inbox_.size == kInbox) file_inbox();
}

void NameOrder::remove(Name& name) {
  NameBucket& bucket = *std::exchange(name.bucket, nullptr);
  bucket.remove(name);
  if (&bucket == &inbox_) return;
  if (bucket.size < bucket.places.capacity() / 16) {
    bucket.list(listed_);
    bucket.refill(listed_);
    bucket.places.shrink_to_fit();
  }
  if (bucket.size == 0) remove_bucket_of(name.text);
}

// A sample sort, which stops at buckets.
void NameOrder::add_all(std::size_t end, absl::FunctionRef<Name*(std::size_t)> name_at) {
  const Separators parts = sample_parts(end, name_at);
  const Grouped<Name*> by_part(end, parts.size() + 1, [&](std::size_t i, const auto& add) {
    if (Name* name = name_at(i)) add(parts.range_of(name->text), name);
  });
  std::vector<std::vector<Filled>> filled(parts.size() + 1);
  run_in_parallel(filled.size(), end, [&](std::size_t part) {
    const std::vector<Name*> names = by_part.group(part);
    for (const Name* name : names) prefetch_line(name);
    for (const Name* name : names) name->text.prefetch();
    if (!names.empty()) filled[part] = divide(names, (names.size() - 1) / kNamesPerBucket + 1);
  });
  for (std::vector<Filled>& part : filled) {
    for (Filled& next : part) add_bucket(std::move(next), kMaxBuckets * 3 / 4);
  }
}

void NameOrder::scan(ByteView first, absl::FunctionRef<bool(const Name&)> visit) {
  file_inbox();
  std::vector<Name*> names;
  std::vector<SortKey> keys;
  for (std::size_t on = separators_.range_of(first); on < shelves_.size(); ++on) {
    const Shelf& shelf = *shelves_[on];
    for (std::size_t at = shelf.separators.range_of(first); at < shelf.buckets.size(); ++at) {
      shelf.buckets[at]->list(names);
      if (keys.empty())
        std::erase_if(names, [&](const Name* name) { return text_of(name) < first; });
      if (names.empty()) continue;
      if (!keys.empty() && at + 1 < shelf.buckets.size()) {
        for (const Name* name : shelf.buckets[at + 1]->places) prefetch_line(name);
      }
      make_keys(names, keys);
      std::sort(keys.begin(), keys.end());
      if (!std::ranges::all_of(keys, [&](const SortKey& key) { return visit(*key.name); })) return;
    }
  }
}

std::vector<NameOrder::Filled> NameOrder::divide(std::span<Name* const> names,
                                                 std::size_t buckets) {
  std::vector<SortKey> keys;
  make_keys(names, keys);
  std::vector<Filled> filled;
  each_range(keys, buckets, [&](std::span<const SortKey> range) {
    auto bucket = std::make_unique<NameBucket>();
    bucket->places.reserve(std::bit_ceil(range.size()));
    for (const SortKey& key : range) bucket->add(*key.name);
    filled.push_back({std::min_element(range.begin(), range.end())->name->text, std::move(bucket)});
  });
  return filled;
}

// As in Lookahead, each link of the chain is fetched for all the names before the next link.
[[gnu::noinline]] void NameOrder::file_inbox() {
  inbox_.list(listed_);
  inbox_.refill({});
  const std::size_t count = listed_.size();
  std::array<const Shelf*, kInbox> shelves{};
  std::array<NameBucket*, kInbox> buckets{};
  for (std::size_t i = 0; i < count; ++i) {
    shelves[i] = shelves_[separators_.range_of(listed_[i]->text)].get();
  }
  for (const Shelf* shelf : std::span(shelves).first(count)) prefetch_row(shelf);
  for (const Shelf* shelf : std::span(shelves).first(count)) {
    shelf->separators.prefetch();
    for (std::size_t at = 0; at < shelf->buckets.size(); at += kCacheLine / sizeof(BucketPointer)) {
      prefetch_line(&shelf->buckets[at]);
    }
  }
  for (std::size_t i = 0; i < count; ++i) {
    const Shelf& shelf = *shelves[i];
    buckets[i] = shelf.buckets[shelf.separators.range_of(listed_[i]->text)].get();
  }
  for (const NameBucket* bucket : std::span(buckets).first(count)) prefetch_line(bucket);
  for (const NameBucket* bucket : std::span(buckets).first(count)) {
    prefetch_line(bucket->places.data(), bucket->free_place() * sizeof(void*));
  }
  for (std::size_t i = 0; i < count; ++i) buckets[i]->add(*listed_[i]);
  for (NameBucket* bucket : std::span(buckets).first(count)) {
    if (bucket->size >= kWorthSplitting) split(*bucket);
  }
}

void NameOrder::split(NameBucket& bucket) {
  bucket.list(listed_);
  std::vector<Filled> halves = divide(listed_, 2);
  bucket.refill(halves.front().bucket->places);
  add_bucket(std::move(halves.back()), kMaxBuckets / 2);
}

// It takes over the rest of the range that its lowest name is in.
void NameOrder::add_bucket(Filled filled, std::size_t kept_on_shelf) {
  const std::size_t on = separators_.range_of(filled.lowest);
  Shelf& shelf = *shelves_[on];
  const std::size_t at = shelf.separators.range_of(filled.lowest);
  shelf.separators.insert(at, filled.lowest);
  shelf.buckets.insert(iterator_at(shelf.buckets, at + 1), std::move(filled.bucket));
  if (shelf.buckets.size() < kMaxBuckets) return;

  separators_.insert(on, shelf.separators[kept_on_shelf - 1]);
  Shelf& next = **shelves_.insert(iterator_at(shelves_, on + 1), std::make_unique<Shelf>());
  for (std::size_t i = kept_on_shelf; i < kMaxBuckets; ++i) {
    if (i > kept_on_shelf) next.separators.insert(next.separators.size(), shelf.separators[i - 1]);
    next.buckets.push_back(std::move(shelf.buckets[i]));
  }
  shelf.buckets.resize(kept_on_shelf);
  while (shelf.separators.size() >= kept_on_shelf)
    shelf.separators.erase(shelf.separators.size() - 1);
}

// A neighbour takes over its range.
void NameOrder::remove_bucket_of(ByteView text) {
  const auto erase = [](Separators& separators, auto& ranges, std::size_t at) {
    separators.erase(std::max<std::size_t>(at, 1) - 1);
    ranges.erase(iterator_at(ranges, at));
  };
  const std::size_t on = separators_.range_of(text);
  Shelf& shelf = *shelves_[on];
  if (shelf.buckets.size() > 1) {
    erase(shelf.separators, shelf.buckets, shelf.separators.range_of(text));
  } else if (shelves_.size() > 1) {
    erase(separators_, shelves_, on);
  }
}

}  // namespace tidelock::leases
