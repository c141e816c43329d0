// Reads a trail. It needs no cluster, and a Recorder may be writing meanwhile.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "trail/files.h"
#include "trail/lines.h"

namespace tidelock::trail {

// One lease or ticket in one actor's hands: from its grant or adoption to its end or the next one.
struct Tenure {
  struct EarlierValue {
    WallTime until;
    Json holder;  // Only its value counts.
  };

  Json holder;     // The token, and what is known of its principal, host and latest value.
  WallTime from;   // Zero if unknown. It is a whole second if only a listing showed it.
  WallTime until;  // Zero if no end was seen.
  Json ending;     // How it ended, and who revoked it.
  WallTime surely_from;
  WallTime surely_until;
  Token first_token = 0;  // The earliest that the trail shows of its lease, through transfers.
  std::vector<EarlierValue> earlier_values{};

  [[nodiscard]] std::optional<std::string> gang() const;  // The name of its gang's lease.
  [[nodiscard]] Json json() const;
};

struct Span {
  WallTime from;
  WallTime to;
};

struct NameHistory {
  std::vector<Tenure> tenures;  // Oldest first.
  std::vector<Span> covered;    // At these times the name had no other holder,
  std::vector<Span> unsure;     // except at these, when its gang may have had others.

  bool has_hole = false;  // Some time between the files' first and last is not `covered`.

  // Whether `tenures` has every holder of the files' time, each with its principal.
  [[nodiscard]] bool is_complete() const;
  // Each has the value of that time.
  [[nodiscard]] std::vector<Tenure> at(WallTime time) const;
  // Whether at() has every holder of that time, each with its principal.
  [[nodiscard]] bool covers(WallTime time) const;
};

// From one name's changes, with no gap, and its holders at moments among them. Oldest first.
[[nodiscard]] std::vector<Tenure> tenures_in(const std::deque<Change>& changes,
                                             const NameInfo& info);

// Throws Error if there is no trail, or it does not follow this name.
[[nodiscard]] NameHistory history_of(const Path& directory, const std::string& name);

}  // namespace tidelock::trail
