#include "sim/annals.h"

#include "base/overloaded.h"
#include "leases/operations/events.h"
#include "sim/violation.h"

namespace tidelock::sim {

using namespace leases;
using Kind = Change::Kind;

constexpr Duration kSweptWithin = 50ms;

Annals Annals::rewound() const {
  Annals other(probes_);
  other.watched_ = watched_;
  other.is_rewound_ = true;
  return other;
}

void Annals::begin_slot(Duration lease_time, Duration horizon) {
  require(horizon_ <= horizon && horizon <= lease_time && lease_time - horizon <= 60s,
          "the horizon follows the clock, within a minute", horizon, lease_time);
  recent_slots_.emplace_back(now_, horizon_);
  while (recent_slots_.size() > 1 && recent_slots_[1].first <= now_ - kSweptWithin)
    recent_slots_.pop_front();
  now_ = lease_time;
  horizon_ = horizon;
}

// A seat has no secret. So a client that adopts its own lease has shown the new one for its old
// seat too, which a keep-alive from before the hand-off may still name.
void Annals::on_write(const Write& write, const Result& result) {
  writer_ = write.client;
  on_operation(write.operation, result);
  const auto* adopted = std::get_if<Adopted>(&result);
  if (adopted == nullptr) return;
  for (auto& [id, group] : groups_) {
    if (id.first != write.client) continue;
    for (auto& [seat, handle] : group.seats) {
      if (handle.token != adopted->token) continue;
      handle.secret = live(handle.token).secret.value_or(handle.secret);
    }
  }
}

void Annals::on_operation(const Operation& operation, const Result& result) {
  note_rivals(operation);
  judge_offers(operation, result);
  on_schedulers_write(operation, result);
  const Overloaded note{
      [&](const Acquire& ask, const Queued& queued) { waiters_[queued.waiter] = ask; },
      [&](const Acquire& ask, const Granted& got) { admit(got.token, ask); },
      [&](const AcquireAll& ask, const GrantedAll& got) {
        for (std::size_t i = 0; i < got.tokens.size(); ++i) {
          admit(got.tokens[i], {ask.members[i].name, {}, ask.terms});
        }
      },
      [&](const AcquireSome& ask, const GrantedAll& got) {
        const std::vector<Bytes>& names = ask.candidates.names;
        const auto left = static_cast<std::size_t>(std::ranges::count(got.tokens, Token{}));
        require(got.tokens.size() == names.size() && left == names.size() - ask.secrets.size(),
                "a call for some names gets as many as it asked for", ask, got);
        for (std::size_t i = 0; i < names.size(); ++i) {
          if (got.tokens[i] != Token{}) admit(got.tokens[i], {names[i], {}, ask.terms});
        }
        if (got.tokens.front() == Token{}) probes_.hit("candidate passed over");
      },
      [&](const Confirm& ask, const Granted& got) {
        admit(got.token, waiters_.at(ask.waiter.token), reserved_.erase(ask.waiter.token) > 0);
      },
      [&](const Renew& ask, const Renewed& got) { renew(ask.lease, got.ttl); },
      [&](const Release& ask, const Released&) {
        const Token token = ask.handle.token;
        if (!waiters_.contains(token))
          changes_.push_back({{}, Kind::kReleased, end(token).name, token});
      },
      [&](const Transfer& ask, const Transferred& got) {
        begin(got.ticket, hand_on(ask.lease.token, /*is_ticket=*/false), ask.lease.token);
      },
      [&](const Redeem& ask, const Granted& got) {
        Stake lease = hand_on(ask.ticket.token, /*is_ticket=*/true);
        lease.terms = {ask.ttl, lease.terms.limit, ask.value};
        begin(got.token, lease, ask.ticket.token);
        probes_.hit("ticket redeemed");
      },
      [&](const Revoke& ask, const Revoked& got) {
        const auto [least, most] = revoke(ask);
        require(least <= got.holders && got.holders <= most, "a revocation reaches every holder",
                ask, got);
      },
      [&](const auto&, const Failed& failed) {
        if (failed.reason == Failed::Reason::kRevoked) probes_.hit("stopped by revocation");
      },
      [](const auto&, const auto&) {}};
  std::visit(note, operation, result);
}

void Annals::on_keep_alive(const KeepAlive& request, const KeptAlive& answer) {
  Group& group = groups_[{request.client, request.group}];
  if (request.beat <= group.beat) {
    require(request.beat == group.beat && wire::encode(answer) == group.answer,
            "a keep-alive takes effect once, and never after a later one", request, answer);
    return probes_.hit("keep-alive repeated");
  }
  group.beat = request.beat;
  group.answer = wire::encode(answer);
  for (const auto& [seat, handle] : request.joins) {
    if (std::exchange(group.seats[seat], handle).token != Token{}) probes_.hit("seat reused");
  }
  std::uint64_t sum = 0;
  for_each_seat(answer.kept, [&](Seat seat) {
    const Token token = group.seats[seat].token;
    sum += token.value;
    if (has_seat(request.leases, seat)) return renew(group.seats[seat], live(token).terms.ttl);
    require(has_seat(request.waiters, seat) && waiters_.contains(token),
            "a keep-alive keeps only what it names", request, answer);
    note_rival(waiters_.at(token).name);
    probes_.hit(has_seat(answer.called, seat) ? "turn told by keep-alive" : "place kept alive");
  });
  require(sum == answer.sum, "a keep-alive keeps the tokens that joined", request, answer);
  if (count_seats(answer.kept) < count_seats(request.leases)) probes_.hit("seat not kept");
}

void Annals::renew(Handle handle, Millis ttl) {
  const Token token = handle.token;
  Stake& lease = live(token);
  require(!lease.handed_off && lease.secret.value_or(handle.secret) == handle.secret,
          "a holder that has handed its lease off never renews it", token);
  require(!lease.revoked && !lease.is_ticket, "what is revoked is never renewed", token);
  if (ttl == 0ms || now_ + ttl <= lease.deadline) return;
  const bool was_overdue = std::exchange(lease.deadline, now_ + ttl) <= now_;
  lease.asked_since.reset();
  if (!was_overdue) return;
  require_room(lease.name, token);
  probes_.hit("overdue lease renewed");
}

void Annals::on_lease(const Lease& lease) const {
  for (const Holder& holder : lease.holders) {
    if (holder.limit == 0) {
      const auto cordon = cordons_.find(lease.name);
      require(cordon != cordons_.end() && cordon->second == holder.value,
              "a cordon that is shown is in force", holder);
      continue;
    }
    // A gang's member lasts as long as the lease whose name is its value.
    const bool is_member =
        lease.name.starts_with(kMemberPrefix) && !outside_gangs_.contains(holder.token);
    const auto gangs = is_member ? by_name_.find(holder.value) : by_name_.end();
    const bool has_lease = gangs != by_name_.end() && !gangs->second.empty();
    const auto found = stakes_.find(has_lease ? *gangs->second.rbegin() : holder.token);
    require(found != stakes_.end() && found->second.deadline > horizon_ &&
                !found->second.passed_on &&
                std::max(std::chrono::ceil<Millis>(found->second.deadline - now_), 1ms) ==
                    holder.remaining,
            "a lease lasts for its TTL from the last request that named it", holder);
  }
}

void Annals::begin(Token token, Stake stake, Token replaces) {
  stake.deadline = now_ + stake.terms.ttl;
  stake.asked_since.reset();
  changes_.push_back({{},
                      stake.is_ticket ? Kind::kTransferred : Kind::kGranted,
                      stake.name,
                      token,
                      replaces,
                      stake.terms.value});
  stakes_[token] = stake;
  if (auto gang = gangs_.extract(replaces); gang && gang.mapped().granted) {
    gangs_[token] = std::move(gang.mapped());
  }
  if (stake.name.starts_with(kMemberPrefix)) outside_gangs_.insert(token);
  std::set<Token>& holders = by_name_[stake.name];
  holders.insert(token);
  require_room(stake.name, token);
  std::erase_if(holders, [&](Token holder) {
    Stake& other = stakes_.at(holder);
    other.passed_on =
        holder != token && std::min(other.terms.limit, stake.terms.limit) == kExclusive;
    if (other.passed_on && other.deadline > horizon_) probes_.hit("overdue lease yielded");
    return other.passed_on || other.deadline <= horizon_;
  });
}

void Annals::require_room(const Bytes& name, Token token) {
  const std::set<Token>& holders = by_name_[name];
  const auto stays = [&](Token holder) { return !may_have_ended(stakes_.at(holder)); };
  const auto staying = std::ranges::count_if(holders, stays);
  for (const Token holder : holders) {
    require(!stays(holder) || staying <= stakes_.at(holder).terms.limit,
            "a lease or ticket, even if revoked, keeps its name until its deadline, and in doubt "
            "until its rivals have had their time",
            holder, token);
  }
}

Annals::Stake& Annals::live(Token token) {
  const auto found = stakes_.find(token);
  // Rewound annals know of expiries that are still to come for them.
  require(found != stakes_.end() && found->second.deadline > horizon_ && !found->second.passed_on &&
              (is_rewound_ || !watched_->seen_to_expire.contains(token)),
          "what has ended is never used again", token);
  return found->second;
}

Annals::Stake Annals::end(Token token) {
  Stake stake = live(token);
  require(stake.valid_until.value_or(now_) <= now_,
          "an adopted lease neither ends nor passes on before its old deadline", token);
  by_name_[stake.name].erase(token);
  stakes_.erase(token);
  return stake;
}

// Turns a lease into a ticket, or a ticket into a lease.
Annals::Stake Annals::hand_on(Token token, bool is_ticket) {
  Stake stake = end(token);
  require(stake.is_ticket == is_ticket && !stake.revoked,
          "only a lease is transferred and only a ticket redeemed, and neither if revoked", token);
  stake.is_ticket = !is_ticket;
  stake.valid_until.reset();
  stake.secret.reset();
  return stake;
}

std::pair<std::uint32_t, std::uint32_t> Annals::revoke(const Revoke& revoke) {
  std::uint32_t least = 0;
  std::uint32_t most = 0;
  for (const Token token : by_name_[revoke.name]) {
    Stake& stake = stakes_.at(token);
    if (stake.deadline <= horizon_ || revoke.token.value_or(token) != token) continue;
    const bool is_sure = !may_have_ended(stake);
    least += is_sure ? 1 : 0;
    ++most;
    if (std::exchange(stake.revoked, true)) continue;
    if (is_sure) {
      changes_.push_back({{}, Kind::kRevoked, stake.name, token});
    } else {
      revoked_if_left_.insert(token);
    }
  }
  return {least, most};
}

void Annals::on_watch(const Watch& watch, const Result& result) {
  if (const auto* gone = std::get_if<HistoryGone>(&result)) {
    require(watch.after && (watch.after < gone->earliest || watch.after > gone->newest),
            "history is gone only outside what is kept", watch, *gone);
    return probes_.hit("history gone");
  }
  const Changes& page = std::get<Changes>(result);
  check_revisions(watch, page);
  std::optional<Place> place = place_of(watch);
  for (const Change& change : page.changes) {
    require(change.name.starts_with(watch.prefix), "a watch keeps to its prefix", change);
    // No result shows a member's changes. Its holders and the mirrors are judged instead.
    if (change.name.starts_with(kMemberPrefix) && !outside_gangs_.contains(change.token)) continue;
    if (change.kind == Kind::kRevoked && revoked_if_left_.contains(change.token)) continue;
    if (change.kind == Kind::kExpired) {
      check_expiry(change);
      continue;
    }
    const std::size_t index = index_of(change, place ? place->next_change : 0);
    require(index < changes_.size() &&
                (!place || index == next_under(watch.prefix, place->next_change)),
            "a watch gives the saved changes, in order", change);
    if (!place && index_of(change, index + 1) < changes_.size()) continue;  // It happened twice.
    place = {index + 1, place ? place->since : now_};
  }
  if (!place && page.more) return;
  if (!place) place = {changes_.size(), now_};
  if (!page.more) check_caught_up(watch.prefix, *place);
  watched_->places[{watch.prefix, page.through}] = *place;
}

// We cannot number the changes ourselves, since an expiry may be noticed a little late. So where a
// watch begins is known only if some answer ended there.
std::optional<Annals::Place> Annals::place_of(const Watch& watch) const {
  if (!watch.after) return Place{changes_.size(), now_};
  const auto known = watched_->places.find({watch.prefix, *watch.after});
  require(
      known != watched_->places.end() || watched_->made_up.contains({watch.prefix, *watch.after}),
      "a watcher resumes from where some answer left it", watch);
  if (watch.after == Revision{}) return Place{};
  if (known != watched_->places.end()) return known->second;
  probes_.hit("watch from a made-up revision");
  return std::nullopt;
}

// Wherever a watch begins, all answers agree on what each revision is.
void Annals::check_revisions(const Watch& watch, const Changes& page) {
  for (const Change& change : page.changes) watched_->told.try_emplace(change.revision, change);
  Revision after = watch.after.value_or(page.through);
  // Zero stands for the beginning, which is a date. place_of() sees to it that nothing is skipped.
  if (after == Revision{} && watch.prefix.empty())
    after = page.changes.empty() ? page.through : page.changes.front().revision.previous();
  std::vector<Change> due;
  for (auto told = watched_->told.upper_bound(after);
       told != watched_->told.end() && told->first <= page.through; ++told) {
    if (told->second.name.starts_with(watch.prefix)) due.push_back(told->second);
  }
  require(wire::encode(due) == wire::encode(page.changes) &&
              (!watch.prefix.empty() || after + due.size() == page.through),
          "a watch gives every revision in its range, and no other", watch, page);
}

std::size_t Annals::index_of(Change change, std::size_t from) const {
  change.revision = {};
  // No result has a cordon's token.
  if (event_of(change) >= Event::kCordoned) change.token = change.replaces = {};
  return std::find_if(changes_.begin() + static_cast<std::ptrdiff_t>(from), changes_.end(),
                      [&](const Change& committed) {
                        return committed.token == change.token &&
                               wire::encode(committed) == wire::encode(change);
                      }) -
         changes_.begin();
}

void Annals::check_expiry(const Change& change) {
  const auto found = stakes_.find(change.token);
  require(found != stakes_.end() && may_have_ended(found->second),
          "what is said to have expired has", change);
  Revision& seen = watched_->seen_to_expire[change.token];
  require(seen == Revision{} || seen == change.revision, "a lease expires once", change);
  seen = change.revision;
  probes_.hit("expiry watched");
}

void Annals::check_caught_up(const Bytes& prefix, Place place) {
  if (recent_slots_.empty()) return;
  const auto [then, its_horizon] = recent_slots_.front();
  const Duration swept = recent_slots_.back().first - kSweptWithin - (then - its_horizon);
  require(next_under(prefix, place.next_change) == changes_.size(), "a watch misses no change");
  for (const auto& [token, stake] : stakes_) {
    if (stake.deadline <= place.since ||
        stake.deadline > std::min(swept, recent_slots_.back().second - kSweptWithin))
      continue;
    require(watched_->seen_to_expire.contains(token) || !stake.name.starts_with(prefix),
            "a watch is told of each expiry promptly", token);
  }
}

std::size_t Annals::next_under(const Bytes& prefix, std::size_t from) const {
  while (from < changes_.size() && !changes_[from].name.starts_with(prefix)) ++from;
  return from;
}

}  // namespace tidelock::sim
