// Release 0.2.0 knows five kinds of Change, and no cordons. So the service says what is newer in
// those terms, and such a client still sees which names are taken. This reads it back.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

#include "leases/operations/operations.h"

namespace tidelock::leases {

enum class Event : std::uint8_t {
  kGranted,  // The first five are those of Change::Kind.
  kTransferred,
  kRevoked,
  kReleased,
  kExpired,
  kUpdated,     // A grant that replaces itself: a new value, or an adoption that kept the token.
  kCordoned,    // A ticket that replaces no lease. The value is the reason.
  kUncordoned,  // A release that replaces itself.
  kLast = kUncordoned
};

[[nodiscard]] constexpr Event event_of(Change::Kind kind, Token token, Token replaces) {
  using enum Change::Kind;
  if (kind == kTransferred && (replaces == Token{} || replaces == token)) return Event::kCordoned;
  if (kind == kGranted && replaces == token) return Event::kUpdated;
  if (kind == kReleased && replaces == token) return Event::kUncordoned;
  return static_cast<Event>(kind);
}

[[nodiscard]] constexpr Event event_of(const auto& change) {
  return event_of(change.kind, change.token, change.replaces);
}

// The other token that `change` ends, or zero.
[[nodiscard]] constexpr Token replaced_by(const auto& change) {
  return change.replaces == change.token ? Token{} : change.replaces;
}

[[nodiscard]] constexpr std::string_view name(Event event) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"granted", "transferred", "revoked", "released", "expired",
                                       "updated", "cordoned", "uncordoned"});
  static_assert(kNames.size() == static_cast<std::size_t>(Event::kLast) + 1);
  return kNames[static_cast<std::size_t>(event)];
}

inline constexpr std::uint16_t kCordonsLimit = 0;  // Marks the Holder that stands for a cordon.

// Removes the cordon from the holders and from their count, and returns its reason.
[[nodiscard]] inline std::optional<Bytes> take_cordon(Lease& lease) {
  const auto cordon = std::ranges::find(lease.holders, kCordonsLimit, &Holder::limit);
  if (cordon == lease.holders.end()) return std::nullopt;
  Bytes reason = std::move(cordon->value);
  lease.holders.erase(cordon);
  --lease.holder_count;
  return reason;
}

}  // namespace tidelock::leases
