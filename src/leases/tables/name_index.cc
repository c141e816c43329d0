#include "leases/tables/name_index.h"

namespace tidelock::leases {

Name& NameIndex::find_or_add(ByteView text) {
  const std::uint64_t hash = hash_of(text);
  if (Name* found = by_text_.find(text, hash)) return *found;
  if (free_.empty()) free_.push_back(&names_[end_++]);
  Name& name = *free_.back();
  free_.pop_back();
  name.text = text;
  by_text_.insert(name, hash);
  order_.add(name);
  return name;
}

void NameIndex::erase(Name& name) {
  order_.remove(name);
  by_text_.erase(name);
  names_.clear(name);
  free_.push_back(&name);
}

}  // namespace tidelock::leases
