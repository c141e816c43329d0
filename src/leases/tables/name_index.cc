#include "leases/tables/name_index.h"

namespace tidelock::leases {

Name& NameIndex::find_or_add(ByteView text) {
  const ShortHash hash = ByText::hash(text);
  Name* const found = by_text_.find(text, hash);
  return found != nullptr ? *found : add(text, hash);
}

[[gnu::flatten]] Name& NameIndex::add(ByteView text, ShortHash hash) {
  Name& name = add_unindexed(text);
  name.hash = hash;
  by_text_.insert(name, hash);
  order_.add(name);
  return name;
}

void NameIndex::erase(Name& name) {
  order_.remove(name);
  by_text_.erase(name, name.hash);
  discard(name);
  poison(name.holders);
  poison(name.wait_queue);
}

void NameIndex::prefetch_to_add(std::size_t count, PrefetchBurst& burst) const {
  for (auto name = free_.rbegin(); count > 0 && name != free_.rend(); --count, ++name) {
    burst.add_line(*name);
  }
  for (std::size_t i = 0; i < count; ++i) burst.add_line(names_.find(end_ + i));
}

// A free name owns nothing, so it is overwritten without waiting to read it.
Name& NameIndex::add_unindexed(ByteView text) {
  Name* const name = free_.empty() ? &names_[end_++] : free_.back();
  if (!free_.empty()) free_.pop_back();
  unpoison(*name);
  return *new (name) Name{.text = text};
}

std::vector<Name*> NameIndex::index_all() {
  return by_text_.insert_all(
      end_, [this](std::size_t i) { return held_at(i); },
      [](Name& name) { return name.hash = ByText::hash(name.text); });
}

void NameIndex::discard(Name& name) {
  names_.clear(name);
  free_.push_back(&name);
}

void NameIndex::order_all() {
  order_.add_all(end_, [this](std::size_t i) { return held_at(i); });
}

Name* NameIndex::held_at(std::size_t number) const {
  Name* const name = names_.find(number);
  return name->holders.empty() ? nullptr : name;
}

}  // namespace tidelock::leases
