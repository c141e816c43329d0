#include "seal/connection_table.h"

#include <algorithm>

namespace tidelock::seal {

ConnectionTable::ConnectionTable() : sets_(kSets) { connections_.reserve(kSets * kWays); }

Connection* ConnectionTable::find(nopaxos::ConnectionId id) {
  for (const Way way : set_of(id).ways) {
    if (way.position == 0 || way.hint != static_cast<std::uint32_t>(id.low)) continue;
    if (Connection& connection = connections_[way.position - 1]; connection.id == id) {
      return &connection;
    }
  }
  return nullptr;
}

Connection& ConnectionTable::add(nopaxos::ConnectionId id) {
  Way& way = *std::ranges::min_element(set_of(id).ways, {}, [&](Way each) {
    return each.position == 0 ? Instant::min() : connections_[each.position - 1].heard_at;
  });
  if (way.position == 0) {
    connections_.emplace_back();
    way.position = connections_.size();
  }
  way.hint = static_cast<std::uint32_t>(id.low);
  return connections_[way.position - 1] = {.id = id};
}

void ConnectionTable::note_heard(Connection& connection, Instant now) {
  if (now >= period_start_ + kPeriod) {
    heard_in_period_before_ = recent(now);
    heard_in_period_ = 0;
    period_start_ = now - (now - period_start_) % kPeriod;
  }
  if (connection.heard_at < period_start_) {
    if (connection.heard_at >= period_start_ - kPeriod) --heard_in_period_before_;
    ++heard_in_period_;
  }
  connection.heard_at = std::max(now, period_start_);
}

void ConnectionTable::forget_keys(Epoch epoch) {
  for (Connection& connection : connections_) {
    if (connection.epoch == epoch) connection.epoch = 0;
  }
}

std::size_t ConnectionTable::recent(Instant now) const {
  if (now < period_start_ + kPeriod) return heard_in_period_ + heard_in_period_before_;
  return now < period_start_ + 2 * kPeriod ? heard_in_period_ : 0;
}

}  // namespace tidelock::seal
