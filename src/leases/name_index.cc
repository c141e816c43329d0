#include "leases/name_index.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <utility>

namespace tidelock::leases {
namespace {

constexpr std::size_t kMaxBucket = 256;

auto bucket_for(const Bytes& text, auto& buckets) { return std::prev(buckets.upper_bound(text)); }

}  // namespace

Name& NameIndex::find_or_add(ByteView text) {
  if (Name* found = find(text)) return *found;
  if (free_.empty()) free_.push_back(&names_[end_++]);
  Name& name = *free_.back();
  free_.pop_back();
  name.text = text;
  by_text_.insert(name);
  Bucket& bucket = bucket_for(name.text, buckets_)->second;
  bucket.push_back(&name);
  if (bucket.size() == kMaxBucket) split(bucket);
  return name;
}

void NameIndex::erase(Name& name) {
  const auto range = bucket_for(name.text, buckets_);
  Bucket& bucket = range->second;
  *std::ranges::find(bucket, &name) = bucket.back();
  bucket.pop_back();
  if (bucket.empty() && range != buckets_.begin()) {
    buckets_.erase(range);
  } else if (bucket.size() < bucket.capacity() / 8) {
    bucket.shrink_to_fit();
  }
  by_text_.erase(name);
  names_.clear(name);
  free_.push_back(&name);
}

void NameIndex::scan(const Bytes& first, absl::FunctionRef<bool(const Name&)> visit) const {
  for (auto range = bucket_for(first, buckets_); range != buckets_.end(); ++range) {
    // A heap sorts no more of the bucket than is visited.
    Bucket heap = range->second;
    std::erase_if(heap, [&](const Name* name) { return name->text < first; });
    std::ranges::make_heap(heap, std::greater{}, &Name::text);
    for (; !heap.empty(); heap.pop_back()) {
      std::ranges::pop_heap(heap, std::greater{}, &Name::text);
      if (!visit(*heap.back())) return;
    }
  }
}

void NameIndex::split(Bucket& bucket) {
  for (const Name* name : bucket) __builtin_prefetch(name);
  const auto middle = bucket.begin() + kMaxBucket / 2;
  std::ranges::nth_element(bucket, middle, {}, &Name::text);
  Bucket upper(middle, bucket.end());
  bucket.erase(middle, bucket.end());
  const Bytes& start = upper.front()->text;
  buckets_.emplace(start, std::move(upper));
}

}  // namespace tidelock::leases
