#pragma once

#include <optional>

#include "base/time.h"

namespace tidelock::server {

// Catches SIGTERM, so that a server can hand over its work before it exits.
class Departure {
 public:
  Departure();
  static void request();  // As SIGTERM does.

  [[nodiscard]] bool requested(Instant now);
  // Nobody has taken over in good time. Leaving anyway is as safe as a crash.
  [[nodiscard]] bool overdue(Instant now) const { return now - *requested_at_ > kForHandingOver; }
  // A server exits within two seconds, whatever its disk and its log still have to write.
  // Any thread may ask.
  [[nodiscard]] static bool must_exit(Instant now);

 private:
  static constexpr Duration kForHandingOver = 1700ms;
  static constexpr Duration kForLastWrites = 1850ms;

  std::optional<Instant> requested_at_;
};

}  // namespace tidelock::server
