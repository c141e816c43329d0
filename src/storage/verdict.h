#pragma once

#include <optional>
#include <string>

#include "storage/marker.h"

namespace tidelock::storage {

// What recovery has learned that bears on trust.
struct Evidence {
  std::string damage;  // Empty if there is none.
  nopaxos::Trust on_disk = nopaxos::Trust::kLost;
  std::optional<Marker> marker;
  bool has_marked_write = false;
  bool has_unmarked_run = false;
  nopaxos::Digest birth{};  // Of the disk's log.
};

struct Verdict {
  nopaxos::Trust trust = nopaxos::Trust::kLost;
  std::string doubt;  // Why it is not kVerified.
};

[[nodiscard]] Verdict judge(const Evidence& evidence);

}  // namespace tidelock::storage
