#pragma once

#include "leases/operations/principal.h"
#include "net/entropy.h"
#include "server/date.h"

namespace tidelock::server {

// For a new key: the date to a 64th of a second, and random bits. So it repeats no key that lost
// writes or another set of disks issued.
inline leases::Serial draw_serial() {
  constexpr std::uint64_t kRandomRange = 1 << 10;
  const DateTick date(date_now().value);
  const std::uint64_t fraction = date % 1s * 64 / 1s;
  return leases::fresh_serial(
      static_cast<std::uint32_t>(date / 1s),
      static_cast<std::uint16_t>(fraction * kRandomRange + net::system_entropy() % kRandomRange));
}

}  // namespace tidelock::server
