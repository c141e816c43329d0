#pragma once

#include <absl/container/btree_map.h>

#include "leases/records/record_key.h"

namespace tidelock::leases {

// Finds the anchors of one space, and the live records of each. In a restore, or in a mirror,
// records may have an anchor that has no row.
class AnchorIndex {
 public:
  struct Anchor {
    const AnchorRow* row = nullptr;
    KeySet keys;
  };
  using ById = absl::btree_map<AnchorId, Anchor>;

  [[nodiscard]] const Anchor* find(AnchorId id) const;
  [[nodiscard]] const ById& by_id() const { return by_id_; }
  [[nodiscard]] std::size_t size() const { return by_id_.size(); }

  [[nodiscard]] bool add(const AnchorRow& row);  // False if another has its id.
  void remove(AnchorId id) { by_id_.erase(id); }
  void move(const RecordKey& key, AnchorId from, AnchorId to);
  [[nodiscard]] bool finish_restore() const;  // False if a record has no anchor, or one too many.

  bool dismantle();  // See dismantle.h.

 private:
  ById by_id_;
};

}  // namespace tidelock::leases
