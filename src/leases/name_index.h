#pragma once

#include <absl/container/btree_set.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/bytes.h"
#include "leases/claim.h"

namespace tidelock::leases {

// Owns the names, in byte order.
class NameIndex {
 public:
  Name& find_or_add(ByteView text);
  void erase(const Name& name);

  [[nodiscard]] Name* find(ByteView text) const;
  [[nodiscard]] std::size_t size() const { return entries_.size(); }

  // Calls `visit` with each name from `first` on, for as long as it returns true.
  void scan(ByteView first, auto visit) const {
    auto entry = entries_.lower_bound(Key(first));
    while (entry != entries_.end() && visit(*entry->name)) ++entry;
  }

 private:
  // The tree holds the first 16 bytes of each name, so most comparisons follow no pointer.
  using Head = std::pair<std::uint64_t, std::uint64_t>;

  struct Key {
    explicit Key(ByteView text);
    Head head;
    ByteView whole;
    [[nodiscard]] ByteView text() const { return whole; }
  };

  struct Entry {
    Head head;
    std::unique_ptr<Name> name;
    [[nodiscard]] ByteView text() const { return name->text; }
  };

  struct Less {
    using is_transparent = void;
    bool operator()(const auto& a, const auto& b) const {
      return a.head != b.head ? a.head < b.head : a.text() < b.text();
    }
  };

  absl::btree_set<Entry, Less> entries_;
};

}  // namespace tidelock::leases
