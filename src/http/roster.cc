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
  for (const Seats& seats : by_rank) size += seats.size();
  return size;
}

void Roster::add(Seat& seat) {
  if (size_ >= capacity_) displace_one();
  Host& host = hosts_[seat.host_];
  by_size_.erase({host.size(), &host});
  host.of(Rank::kNew).push_back(seat);
  by_size_.emplace(host.size(), &host);
  ++size_;
}

bool Roster::reserve(Seat& seat, std::shared_ptr<Party> party, Work work) {
  if (!seat.is_linked()) return false;
  if (seat.rank_ == Rank::kBusy) return true;
  const bool uses_reserve = work == Work::kUpkeep && !any_requests_.has_room_for(*party) &&
                            upkeep_only_.has_room_for(*party);
  Budget& budget = uses_reserve ? upkeep_only_ : any_requests_;
  if (!budget.make_room_for(*party)) return false;
  move(seat, Rank::kBusy);
  std::function<void()> give_way;
  if (work == Work::kNew) give_way = [this, &seat] { displace(seat); };
  seat.place_.emplace(budget, std::move(party), std::move(give_way));
  return true;
}

// A draining thread reads the count, so it must not dip between two unfinished ranks.
void Roster::set_rank(Seat& seat, Rank rank) {
  seat.place_.reset();
  if (rank >= Rank::kAnswering) ++unfinished_;
  if (std::exchange(seat.rank_, rank) >= Rank::kAnswering) --unfinished_;
}

void Roster::move(Seat& seat, Rank rank) {
  if (!seat.is_linked()) return;
  Host& host = hosts_.at(seat.host_);
  host.of(rank).splice(host.of(rank).end(), host.of(seat.rank_), Seats::s_iterator_to(seat));
  set_rank(seat, rank);
}

void Roster::remove(Seat& seat) {
  if (!seat.is_linked()) return;
  Host& host = hosts_.at(seat.host_);
  by_size_.erase({host.size(), &host});
  host.of(seat.rank_).erase(Seats::s_iterator_to(seat));
  --size_;
  set_rank(seat, Rank::kNew);
  if (host.size() > 0) {
    by_size_.emplace(host.size(), &host);
  } else {
    hosts_.erase(seat.host_);
  }
}

void Roster::displace(Seat& seat) {
  remove(seat);
  seat.close();
}

Roster::Seat* Roster::find_unused() {
  for (const auto& [size, host] : by_size_) {
    Seats& served = host->of(Rank::kServed);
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
      Seat* unused = rank == Rank::kAnswering ? find_unused() : nullptr;
      return displace(unused != nullptr ? *unused : host->of(rank).front());
    }
  }
}

void Roster::time_out(Instant now) {
  for (auto& [address, host] : hosts_) {
    for (Seats& seats : host.by_rank) {
      for (Seat& seat : seats) {
        if (seat.deadline_ <= now) seat.time_out();
      }
    }
  }
}

}  // namespace tidelock::http
