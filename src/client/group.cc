#include "client/group.h"

#include <algorithm>
#include <utility>

#include "base/prefetch.h"
#include "client/client.h"
#include "client/holding.h"
#include "leases/operations/failures.h"

namespace tidelock::client {

using leases::Seat;

// A frontend answers a call's copies itself, so only a new call shows that a waiter lives.
constexpr Duration kWaitersAskAnewAfter = 10s;

Group::Group(KeepAlives& all, std::uint32_t index)
    : all_(all),
      client_(all.client_),
      index_(index),
      phase_(client_.connection().random()),
      pause_(client_.settings().poll_interval),
      timer_(client_.connection().schedule(), [this](Instant now) { on_timer(now); }) {}

Group::~Group() {
  client_.connection().cancel(call_);
  for (const Slot& slot : slots_) {
    if (slot.occupant != nullptr) slot.occupant->group_ = nullptr;
  }
}

void Group::take(Occupant& occupant, leases::Millis ttl) {
  while (first_free_ < slots_.size() && slots_[first_free_].occupant != nullptr) ++first_free_;
  if (first_free_ == slots_.size()) slots_.emplace_back();
  slots_[first_free_] = {.occupant = &occupant, .ttl = ttl, .fresh = true};
  occupant.group_ = this;
  occupant.seat_ = static_cast<Seat>(first_free_);
  ++taken_;
  // Joins leave as soon as they fill a request, so that few wait for a second one when they are
  // due.
  if (++fresh_ == leases::kMaxJoins) wake_by(Instant::min());
}

// A copy that arrives much later would keep a dropped lease for another TTL from then. But if
// answers are slow and occupants keep leaving, some call must be allowed to finish.
void Group::leave(Occupant& occupant) {
  Slot& slot = slots_[occupant.seat_];
  const Duration timeout = std::max(client_.settings().retry_for, 2 * waited_in_vain_);
  if (slot.named) wake_by(give_up_at_ = std::min(give_up_at_, sent_at_ + timeout));
  if (slot.is_scout) {
    for (Slot& other : slots_) {
      if (!other.awaits_scout) continue;
      other.alone = true;
      wake_by(other.due = sent_at_);
    }
  }
  unfreshen(slot);
  slot = {};
  occupant.group_ = nullptr;
  --taken_;
  first_free_ = std::min<std::size_t>(first_free_, occupant.seat_);
  all_.note_room(index_);
}

void Group::fall_due_at(Seat seat, Instant due) {
  slots_[seat].due = due;
  wake_by(due);
}

void Group::wake_by(Instant time) {
  if (time < wake_at_) timer_.set(wake_at_ = time);
}

void Group::set_timer() {
  const bool awaits_answer = is_out() && all_.available();
  wake_at_ = give_up_at_;
  if (fresh_ >= leases::kMaxJoins && !is_out() && all_.available()) wake_at_ = Instant::min();
  for (const Slot& slot : slots_) {
    if (!slot.named && (slot.alone || !awaits_answer)) wake_at_ = std::min(wake_at_, slot.due);
  }
  timer_.set(wake_at_);
}

void Group::on_timer(Instant now) {
  prefetch_object(client_);
  prefetch_bytes(slots_.data(), slots_.size() * sizeof(Slot));
  if (now >= give_up_at_) give_up_call(now);
  const bool available = all_.available();
  send_due_alone(/*all=*/!available, now);
  const auto is_due = [&](const Slot& slot) { return slot.due <= now; };
  if (available && !is_out() &&
      (fresh_ >= leases::kMaxJoins || std::ranges::any_of(slots_, is_due))) {
    send(now);
  }
  set_timer();
}

// Handlers may take and leave seats, so the loops that call them go by index.
void Group::send_due_alone(bool all, Instant now) {
  for (std::size_t seat = 0; seat < slots_.size(); ++seat) {
    const Slot slot = slots_[seat];
    if (slot.due > now || slot.named || !(all || slot.alone)) continue;
    send_alone(static_cast<Seat>(seat), now, slot.occupant->on_due(slot.due, now));
  }
}

void Group::send_alone(Seat seat, Instant now, ReplyHandler tell) {
  Slot& slot = slots_[seat];
  unfreshen(slot);
  slot = {.occupant = slot.occupant, .ttl = slot.ttl, .alone = true};
  slot.occupant->keep_alone(now, std::move(tell));
}

// Each occupant has left the cache since the last keep-alive. Nearly all are leases.
void Group::prefetch_occupant(std::size_t seat) const {
  if (slots_[seat].occupant == nullptr) return;
  prefetch_bytes(slots_[seat].occupant, sizeof(Holding));
}

// It names all that cannot wait for the next one. Those that are due get the first joins.
void Group::send(Instant now) {
  for (std::size_t seat = 0; seat < slots_.size(); ++seat) prefetch_occupant(seat);
  leases::KeepAlive request = all_.begin(index_);
  if (std::exchange(identity_, request.client) != request.client) {
    for (Slot& slot : slots_) slot.joined = false;
  }
  const Instant next = next_keep_alive(now);
  const bool joins_early = fresh_ >= leases::kMaxJoins;
  named_.reserve(taken_);
  for (const bool due_only : {true, false}) {
    for (std::size_t seat = 0; seat < slots_.size(); ++seat) {
      const Slot& slot = slots_[seat];
      if (slot.occupant == nullptr || slot.alone || slot.named) continue;
      const bool rides = slot.due <= next || (slot.fresh && joins_early);
      if (due_only ? slot.due <= now : rides) name(static_cast<Seat>(seat), request, now);
    }
  }
  sent_at_ = now;
  if (!request.waiters.empty()) give_up_at_ = now + kWaitersAskAnewAfter;
  is_large_ = request.joins.size() > KeepAlives::kFewJoins;
  if (is_large_) give_up_at_ = now + all_.timeout_with_large();
  call_ = client_.connection().call(
      request, now, [this](leases::Result&& result, Instant at) { on_answer(result, at); },
      nopaxos::Priority::kUrgent);
  for (Named& each : named_) {
    const Slot& slot = slots_[each.seat];
    if (slot.named) each.tell = slot.occupant->on_due(slot.due, now);
  }
  // Round trips may be too long for all the joins to go in turn.
  for (Slot& slot : slots_) {
    const Duration timeout = slot.is_waiter() ? pause_ : renewal_step(slot.ttl);
    slot.alone |= !slot.named && slot.due <= now - timeout;
  }
}

Instant Group::next_keep_alive(Instant now) const {
  Duration soonest = Duration::max();
  for (const Slot& slot : slots_) {
    if (slot.occupant == nullptr || slot.alone) continue;
    soonest = std::min(soonest, slot.is_waiter() ? pause_ : 2 * renewal_step(slot.ttl));
  }
  return soonest == Duration::max() ? now : now + soonest;
}

// Without its join, a seat's bit could renew whoever sat there before.
void Group::name(Seat seat, leases::KeepAlive& request, Instant now) {
  Slot& slot = slots_[seat];
  const leases::Handle handle = slot.occupant->handle();
  if (!slot.joined) {
    if (request.joins.size() == all_.most_joins(now)) return;
    request.joins.push_back({seat, handle});
  }
  leases::add_seat(slot.is_waiter() ? request.waiters : request.leases, seat);
  unfreshen(slot);
  slot.named = true;
  named_.push_back({seat, handle.token, slot.ttl});
}

// Null unless the service kept the very tokens that we have in those seats. One that has lost
// committed writes may have earlier ones there.
const leases::KeptAlive* Group::checked(const leases::Result& result) const {
  const auto* answer = std::get_if<leases::KeptAlive>(&result);
  if (answer == nullptr) return nullptr;
  std::uint64_t sum = 0;
  for (const Named& each : named_) {
    if (leases::has_seat(answer->kept, each.seat)) sum += each.token.value;
  }
  return sum == answer->sum ? answer : nullptr;
}

void Group::note_pause(const leases::KeptAlive& answer, Instant now) {
  const bool yields = client_.connection().is_over_rate(now);
  pause_ = std::max<Duration>(yields ? leases::kLongestWaitersPause : answer.pause,
                              client_.settings().poll_interval);
}

void Group::on_answer(const leases::Result& result, Instant now) {
  for (const Named& each : named_) prefetch_occupant(each.seat);
  all_.note_delay(now - sent_at_);
  const leases::KeptAlive* answer = checked(result);
  if (answer != nullptr) note_pause(*answer, now);
  const auto reply_of = [&](leases::Result own) {
    return Reply{.outcome = Outcome::kDone,
                 .result = std::move(own),
                 .client = identity_,
                 .first_sent = sent_at_,
                 .ended = now};
  };
  // A denial is about the key. Plain renewals would meet it too, and then be a backlog once the
  // client has its new key.
  const auto* failed = std::get_if<leases::Failed>(&result);
  const bool denied = failed != nullptr && failed->reason == leases::Failed::Reason::kDenied;
  // So would they if the principal has lost its right to hold. One lease finds out for the others.
  const bool kept_none = answer != nullptr && leases::count_seats(answer->kept) == 0 &&
                         index_ % 2 == 0 && taken_ > leases::kMaxJoins;
  bool has_scout = kept_none && std::ranges::any_of(slots_, &Slot::is_scout);
  Reply renewed = reply_of(leases::Renewed{});
  leases::Millis longest{};
  call_ = {};
  wake_at_ = Instant::min();  // The timer is set once, below.
  for (Named& each : std::exchange(named_, {})) {
    Slot& slot = slots_[each.seat];
    const bool is_there = std::exchange(slot.named, false);
    slot.awaits_scout = is_there && has_scout && slot.joined && !slot.alone;
    if (answer != nullptr && leases::has_seat(answer->kept, each.seat)) {
      std::get<leases::Renewed>(*renewed.result).ttl = each.ttl;
      longest = std::max(longest, each.ttl);
      if (is_there) {
        slot.joined = true;
        if (slot.is_waiter()) slot.due = now + pause_;
        slot.occupant->on_kept(renewed, *answer, each.seat);
      }
      if (each.tell) each.tell(renewed);
    } else if (slot.awaits_scout || (is_there && denied && !slot.is_waiter())) {
      slot.due = std::max(slot.due, sent_at_ + pause_after_failure(slot.ttl));
      slot.occupant->on_denied();
      if (each.tell) each.tell(reply_of(result));
    } else if (is_there) {
      send_alone(each.seat, now, std::move(each.tell));
      slots_[each.seat].is_scout = kept_none && !std::exchange(has_scout, true);
    } else if (each.tell) {
      each.tell(reply_of(leases::gone()));
    }
  }
  give_up_at_ = kNever;
  waited_in_vain_ = {};
  if (answer == nullptr) {
    // Until they are due, the new ones would only draw one refusal after another.
    for (Slot& slot : slots_) unfreshen(slot);
    send_due_alone(/*all=*/!denied, now);
  } else if (identity_ == client_.identity()) {
    client_.identity_.note_seen(sent_at_, leases::Renewed{longest}, now);
  }
  if (longest > 0ms && taken_ < leases::kLeasesPerExtraGroup) move_to_earlier_groups();
  set_timer();
}

// The service has room for the groups of all leases only if those are half full.
void Group::move_to_earlier_groups() {
  for (const Slot& slot : slots_) {
    // A move would bring an early join, which must not renew a lease that nobody has asked for.
    if (!slot.joined || slot.alone || slot.due == kNever) continue;
    Group& earlier = all_.group_with_room(/*for_waiter=*/false);
    if (&earlier == this) return;
    const Slot moved = slot;
    leave(*moved.occupant);
    earlier.take(*moved.occupant, moved.ttl);
    moved.occupant->fall_due_at(moved.due);
  }
}

// Those that it named are still due, and a later keep-alive bars its copies.
void Group::give_up_call(Instant now) {
  if (is_out()) waited_in_vain_ = std::min(now, give_up_at_) - sent_at_;
  if (is_out() && is_large_ && now >= give_up_at_) all_.note_large_loss(now);
  client_.connection().cancel(std::exchange(call_, {}));
  give_up_at_ = kNever;
  for (Slot& slot : slots_) slot.named = false;
  for (const Named& each : std::exchange(named_, {})) {
    if (each.tell) each.tell({.client = identity_, .first_sent = sent_at_, .ended = now});
  }
  set_timer();
}

}  // namespace tidelock::client
