#include "http/roster.h"

namespace tidelock::http {
namespace {

constexpr std::size_t kMostLargeBodies = 32;

std::size_t kept_for_upkeep(std::size_t capacity) { return (capacity + 15) / 16; }

}  // namespace

Roster::Roster(std::size_t capacity)
    : any_requests_(Room::kAnyRequest, capacity - kept_for_upkeep(capacity)),
      upkeep_only_(Room::kUpkeepOnly, kept_for_upkeep(capacity)),
      large_bodies_(Room::kLargeBody, kMostLargeBodies),
      capacity_(capacity) {}

std::size_t Roster::Host::size() const {
  std::size_t size = 0;
  for (const Entries& entries : by_rank) size += entries.size();
  return size;
}

void Roster::add(Entry& entry) {
  if (size_ >= capacity_) displace_one();
  Host& host = hosts_[entry.host_];
  by_size_.erase({host.size(), &host});
  host.of(Rank::kNew).push_back(entry);
  by_size_.emplace(host.size(), &host);
  ++size_;
}

bool Roster::reserve(Entry& entry, std::shared_ptr<Party> party, Work work) {
  if (!entry.is_linked()) return false;
  if (entry.rank_ == Rank::kBusy) return true;
  const bool uses_reserve = work == Work::kUpkeep && !any_requests_.has_room_for(*party) &&
                            upkeep_only_.has_room_for(*party);
  Budget& budget = uses_reserve ? upkeep_only_ : any_requests_;
  if (!budget.make_room_for(*party)) return false;
  move(entry, Rank::kBusy);
  std::function<void()> give_way;
  if (work == Work::kNew) give_way = [this, &entry] { displace(entry); };
  entry.place_.emplace(budget, std::move(party), std::move(give_way));
  return true;
}

// A draining thread reads the count, so it must not dip between two unfinished ranks.
void Roster::set_rank(Entry& entry, Rank rank) {
  entry.place_.reset();
  if (rank >= Rank::kAnswering) ++unfinished_;
  if (std::exchange(entry.rank_, rank) >= Rank::kAnswering) --unfinished_;
}

void Roster::move(Entry& entry, Rank rank) {
  if (!entry.is_linked()) return;
  Host& host = hosts_.at(entry.host_);
  host.of(rank).splice(host.of(rank).end(), host.of(entry.rank_), Entries::s_iterator_to(entry));
  set_rank(entry, rank);
}

void Roster::remove(Entry& entry) {
  if (!entry.is_linked()) return;
  Host& host = hosts_.at(entry.host_);
  by_size_.erase({host.size(), &host});
  host.of(entry.rank_).erase(Entries::s_iterator_to(entry));
  --size_;
  set_rank(entry, Rank::kNew);
  if (host.size() > 0) {
    by_size_.emplace(host.size(), &host);
  } else {
    hosts_.erase(entry.host_);
  }
}

void Roster::displace(Entry& entry) {
  remove(entry);
  entry.close();
}

Roster::Entry* Roster::find_unused() {
  for (const auto& [size, host] : by_size_) {
    Entries& served = host->of(Rank::kServed);
    if (!served.empty() && served.front().is_unused()) return &served.front();
  }
  return nullptr;
}

// The host with the most connections loses one, so a crowd displaces only itself. Behind a load
// balancer all share a host, so those that have yet to finish a request go first. No answer is
// cut off while any host has a connection that it does not use.
void Roster::displace_one() {
  for (const auto& [size, host] : by_size_) {
    for (const Rank rank : {Rank::kNew, Rank::kServed, Rank::kAnswering}) {
      if (host->of(rank).empty()) continue;
      Entry* unused = rank == Rank::kAnswering ? find_unused() : nullptr;
      return displace(unused != nullptr ? *unused : host->of(rank).front());
    }
  }
}

void Roster::time_out(Instant now) {
  for (auto& [address, host] : hosts_) {
    for (Entries& entries : host.by_rank) {
      for (Entry& entry : entries) {
        if (entry.deadline_ <= now) entry.time_out();
      }
    }
  }
}

}  // namespace tidelock::http
