#include "server/reports.h"

#include <numeric>

namespace tidelock::server {

std::uint64_t Drops::total() const {
  return std::accumulate(by_cause.begin(), by_cause.end(), other_charter);
}

Drops& Drops::operator+=(const Drops& more) {
  for (std::size_t i = 0; i < by_cause.size(); ++i) by_cause[i] += more.by_cause[i];
  other_charter += more.other_charter;
  return *this;
}

}  // namespace tidelock::server
