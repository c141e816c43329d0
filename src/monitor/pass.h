// A pass opens the monitor to whoever has a key, without the key leaving their machine. It is a
// secret too, but it expires, and it can only read.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

#include "seal/keys.h"

namespace tidelock::monitor {

using WallTime = std::chrono::sys_seconds;
[[nodiscard]] WallTime wall_time();

inline constexpr std::chrono::seconds kUsualLifetime = std::chrono::hours(24);

struct Pass {
  enum class Scope : std::uint8_t { kEverything, kMetrics, kLast = kMetrics };

  Scope scope = Scope::kEverything;
  WallTime expires;
};

// Whose pass it is.
struct Bearer {
  nopaxos::Credential credential;
  Pass pass;
};

[[nodiscard]] std::string sign(const Pass& pass, const seal::PrincipalKey& key);

// Nothing if it is forged, has expired, or is from a cluster key that has been retired. Whether its
// principal is still in force is for the cluster to say.
[[nodiscard]] std::optional<Bearer> verify(std::string_view text, const seal::RoleKeys& keyring,
                                           WallTime now);

}  // namespace tidelock::monitor
