#include "leases/tables/name.h"

#include <algorithm>
#include <iterator>

namespace tidelock::leases {

void Sharers::insert(const Claim& holder) {
  by_deadline.emplace(std::pair(holder.deadline, holder.token), &holder);
  limits.insert(holder.limit);
  clients.insert(holder.client);
}

void Sharers::erase(const Claim& holder) {
  by_deadline.erase({holder.deadline, holder.token});
  limits.erase(holder.limit);
  clients.erase(holder.client);
}

void Name::add_holder(const Claim& holder) {
  if (holders.size() == 1) {
    sharers = std::make_unique<Sharers>();
    sharers->insert(*holders.front());
  }
  if (sharers) sharers->insert(holder);
  // A new token is the highest. Only a snapshot brings holders in another order.
  if (holders.empty() || holders.back()->token < holder.token) return holders.push_back(&holder);
  holders.insert(std::ranges::lower_bound(holders, holder.token, {}, &Claim::token), &holder);
}

void Name::remove_holder(const Claim& holder) {
  holders.erase(std::ranges::find(holders, &holder));  // Reads no claim, so it misses no cache.
  if (holders.size() < 2) sharers.reset();
  if (sharers) sharers->erase(holder);
}

bool Name::admits(std::uint16_t limit) const {
  if (line) limit = std::min(limit, line->lowest_called_limit());
  if (sharers) {
    limit = std::min(limit, sharers->limits.lowest_or(kShared));
  } else if (!holders.empty()) {
    limit = std::min(limit, holders.front()->limit);
  }
  return holders.size() + (line ? line->called() : 0) < limit;
}

bool Name::is_held_by(ClientId client) const {
  if (sharers) return sharers->clients.contains(client);
  return !holders.empty() && holders.front()->client == client;
}

std::size_t Name::live_holders(LeaseTime now) const {
  if (!sharers) return holders.empty() || holders.front()->expired(now) ? 0 : 1;
  const auto& sorted = std::as_const(sharers->by_deadline);
  return holders.size() - std::distance(sorted.begin(), sorted.lower_bound({now + 1ns, Token{}}));
}

const Claim* Name::first_to_expire() const {
  if (sharers) return sharers->by_deadline.begin()->second;
  return holders.empty() ? nullptr : holders.front();
}

}  // namespace tidelock::leases
