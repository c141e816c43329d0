#include "leases/name_index.h"

#include <boost/endian/conversion.hpp>

#include <algorithm>
#include <array>

namespace tidelock::leases {

NameIndex::Key::Key(ByteView text) : whole(text) {
  std::array<unsigned char, sizeof(Head)> padded{};
  std::copy_n(text.begin(), std::min(text.size(), padded.size()), padded.begin());
  head = {boost::endian::load_big_u64(&padded[0]), boost::endian::load_big_u64(&padded[8])};
}

Name& NameIndex::find_or_add(ByteView text) {
  const Key key(text);
  const auto next = entries_.lower_bound(key);
  if (next != entries_.end() && !Less{}(key, *next)) return *next->name;
  return *entries_.insert(next, {key.head, std::make_unique<Name>(Name{.text = Bytes(text)})})
              ->name;
}

void NameIndex::erase(const Name& name) { entries_.erase(entries_.find(Key(name.text))); }

Name* NameIndex::find(ByteView text) const {
  const auto entry = entries_.find(Key(text));
  return entry == entries_.end() ? nullptr : entry->name.get();
}

}  // namespace tidelock::leases
