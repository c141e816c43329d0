#include "leases/name_index.h"

#include <boost/endian/conversion.hpp>

#include <algorithm>
#include <array>
#include <functional>
#include <iterator>
#include <utility>

namespace tidelock::leases {
namespace {

constexpr std::size_t kMaxBucket = 256;

void file(Name& name, NameBucket& bucket) {
  name.bucket = &bucket;
  name.place_in_bucket = bucket.names.size();
  bucket.names.push_back(&name);
}

}  // namespace

NameIndex::SortKey::SortKey(ByteView text) : text(text) {
  std::array<unsigned char, sizeof head> bytes{};
  std::ranges::copy(text.substr(0, bytes.size()), bytes.begin());
  head = absl::MakeUint128(boost::endian::load_big_u64(&bytes[0]),
                           boost::endian::load_big_u64(&bytes[8]));
}

Name& NameIndex::find_or_add(ByteView text) {
  if (Name* found = find(text)) return *found;
  if (free_.empty()) free_.push_back(&names_[end_++]);
  Name& name = *free_.back();
  free_.pop_back();
  name.text = text;
  by_text_.insert(name);
  NameBucket& bucket = *std::prev(buckets_.upper_bound(SortKey(text)))->second;
  file(name, bucket);
  if (bucket.names.size() == kMaxBucket) split(bucket);
  return name;
}

void NameIndex::erase(Name& name) {
  std::vector<Name*>& neighbours = name.bucket->names;
  neighbours.back()->place_in_bucket = name.place_in_bucket;
  neighbours[name.place_in_bucket] = neighbours.back();
  neighbours.pop_back();
  if (neighbours.empty() && !name.bucket->start.empty()) {
    buckets_.erase(buckets_.find(SortKey(name.bucket->start)));
  } else if (neighbours.size() < neighbours.capacity() / 8) {
    neighbours.shrink_to_fit();
  }
  by_text_.erase(name);
  names_.clear(name);
  free_.push_back(&name);
}

void NameIndex::prefetch_to_erase(const Name& name) const {
  by_text_.prefetch(name.text);
  prefetch_line(&name.bucket->names);
}

void NameIndex::scan(ByteView first, absl::FunctionRef<bool(const Name&)> visit) const {
  for (auto next = std::prev(buckets_.upper_bound(SortKey(first))); next != buckets_.end();
       ++next) {
    // A heap sorts no more of the bucket than is visited.
    std::vector<Name*> heap = next->second->names;
    std::erase_if(heap, [&](const Name* name) { return name->text < first; });
    std::ranges::make_heap(heap, std::greater{}, &Name::text);
    for (; !heap.empty(); heap.pop_back()) {
      std::ranges::pop_heap(heap, std::greater{}, &Name::text);
      if (!visit(*heap.back())) return;
    }
  }
}

NameBucket& NameIndex::add_bucket(ByteView start) {
  auto bucket = std::make_unique<NameBucket>(NameBucket{Bytes(start)});
  const SortKey key(bucket->start);
  return *buckets_.emplace(key, std::move(bucket)).first->second;
}

void NameIndex::split(NameBucket& bucket) {
  for (const Name* name : bucket.names) prefetch_row(name);
  std::vector<std::pair<SortKey, Name*>> names;
  names.reserve(kMaxBucket);
  for (Name* name : bucket.names) names.emplace_back(name->text, name);
  const auto middle = names.begin() + kMaxBucket / 2;
  std::nth_element(names.begin(), middle, names.end());

  NameBucket& upper = add_bucket(middle->first.text);
  bucket.names.clear();
  for (auto each = names.begin(); each != names.end(); ++each) {
    file(*each->second, each < middle ? bucket : upper);
  }
}

}  // namespace tidelock::leases
