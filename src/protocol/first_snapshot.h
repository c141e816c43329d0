// The snapshot from which a history begins after an accepted loss. Its slot is a date, which says
// nothing of how much it holds. So it names the log that it was made from, and until its history
// has had a view, recoveries rank it as that log.
#pragma once

#include <optional>

#include "protocol/entry.h"

namespace tidelock::nopaxos {

// One history's committed writes, up to a slot.
struct Extent {
  Digest birth;
  Slot slot;
};

// Any slot below the origin will do as the last no-op, and any random number as the digest. So
// those two fields hold `made_from`, and every release reads the prefix.
constexpr Prefix first_prefix(Slot origin, Digest birth, std::optional<Extent> made_from) {
  const Extent parent = made_from.value_or(Extent{});
  return {.mark = {origin, {birth.value ^ parent.birth.value}},
          .last_noop = parent.slot,
          .session = {.number = {origin.value}, .opened_at = origin, .resumed = {origin.value}},
          .origin = origin,
          .birth = birth};
}

constexpr bool is_first_prefix(const Prefix& prefix) {
  return prefix.origin != Slot{} && prefix.mark.slot == prefix.origin;
}

// Nothing for any other prefix, or for a first one that release 0.5.0 or an earlier one made.
constexpr std::optional<Extent> made_from(const Prefix& prefix) {
  if (!is_first_prefix(prefix) || prefix.last_noop == Slot{}) return std::nullopt;
  return Extent{{prefix.mark.digest.value ^ prefix.birth.value}, prefix.last_noop};
}

}  // namespace tidelock::nopaxos
