#include "leases/tables/name.h"

#include <algorithm>
#include <iterator>

namespace tidelock::leases {

void Sharers::insert(const Claim& holder) {
  // A new token is the highest. Only a snapshot brings holders in another order.
  const bool is_last = by_token.empty() || by_token.back()->token < holder.token;
  by_token.insert(is_last ? by_token.end()
                          : std::ranges::lower_bound(by_token, holder.token, {}, &Claim::token),
                  &holder);
  by_deadline.emplace(std::pair(holder.deadline, holder.token), &holder);
  limits.insert(holder.limit);
  clients.insert(holder.client);
}

void Sharers::erase(const Claim& holder) {
  by_token.erase(std::ranges::find(by_token, &holder));  // Reads no claim, so it misses no cache.
  by_deadline.erase({holder.deadline, holder.token});
  limits.erase(holder.limit);
  clients.erase(holder.client);
}

void Holders::add(const Claim& holder) {
  if (empty()) {
    first_ = &holder;
    return;
  }
  if (!sharers_) {
    sharers_ = std::make_unique<Sharers>();
    sharers_->insert(*first_);
  }
  sharers_->insert(holder);
  first_ = sharers_->by_token.front();
}

void Holders::remove(const Claim& holder) {
  first_ = nullptr;
  if (!sharers_) return;
  sharers_->erase(holder);
  first_ = sharers_->by_token.front();
  if (sharers_->by_token.size() < 2) sharers_.reset();
}

bool Holders::leave_room(std::uint16_t limit, std::size_t others) const {
  if (sharers_) {
    limit = std::min(limit, sharers_->limits.lowest_or(kShared));
  } else if (!empty()) {
    limit = std::min(limit, first_->limit);
  }
  return size() + others < limit;
}

bool Name::admits(std::uint16_t limit) const {
  if (!wait_queue) return holders.leave_room(limit);
  return cordon() == nullptr &&
         holders.leave_room(std::min(limit, wait_queue->lowest_called_limit()),
                            wait_queue->called());
}

bool Name::is_held_by(ClientId client) const {
  if (const Sharers* sharers = holders.sharers()) return sharers->clients.contains(client);
  return !holders.empty() && holders.front()->client == client;
}

std::size_t Name::live_holders(const Now& now) const {
  const Sharers* sharers = holders.sharers();
  if (sharers == nullptr) return holders.empty() || holders.front()->expired(now) ? 0 : 1;
  const auto& sorted = sharers->by_deadline;
  return holders.size() -
         std::distance(sorted.begin(), sorted.lower_bound({now.horizon + 1ns, Token{}}));
}

const Claim* Name::first_to_expire() const {
  if (const Sharers* sharers = holders.sharers()) return sharers->by_deadline.begin()->second;
  return holders.front();
}

}  // namespace tidelock::leases
