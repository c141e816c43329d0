#pragma once

#include <absl/functional/function_ref.h>

#include "leases/records/record_store.h"

namespace tidelock::leases {

// With the name of each, in order. There are at most kMaxSpaces.
inline void each_space(const RecordStore& records, absl::FunctionRef<void(const Bytes&)> visit) {
  for (Spaces page{.more = true}; page.more;) {
    const Bytes after = page.spaces.empty() ? Bytes() : page.spaces.back().name;
    page = std::get<Spaces>(records.read({{}, RecordRead::Describe{after}}));
    for (const SpaceInfo& space : page.spaces) visit(space.name);
  }
}

}  // namespace tidelock::leases
