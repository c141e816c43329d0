#include "server/reports.h"

#include <algorithm>
#include <numeric>

namespace tidelock::server {

std::uint64_t Drops::total() const {
  return std::accumulate(by_cause.begin(), by_cause.end(), other_config);
}

Drops& Drops::operator+=(const Drops& more) {
  for (std::size_t i = 0; i < by_cause.size(); ++i) by_cause[i] += more.by_cause[i];
  other_config += more.other_config;
  return *this;
}

std::string_view FrontendReport::state() const {
  if (stats.draining) return "draining";
  return stats.in_service ? "in-service" : "stalled";
}

FrontendReport& FrontendReport::operator+=(const FrontendReport& other) {
  stats += other.stats;
  connections += other.connections;
  if (other.client_address.valid()) client_address = other.client_address;
  old_key_unused_for = std::min(old_key_unused_for, other.old_key_unused_for);
  return *this;
}

}  // namespace tidelock::server
