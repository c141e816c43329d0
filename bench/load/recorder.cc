#include "bench/load/recorder.h"

#include <algorithm>

#include "base/check.h"
#include "base/overloaded.h"
#include "wire/codec.h"

namespace tidelock::bench {
namespace {

// The answers of the datagram at hand whose trails have yet to be fetched, the next one last.
thread_local std::vector<nopaxos::CallId> unfetched_answers;

std::optional<Token> token_granted_by(ByteView result) {
  static const char tag = wire::encode<leases::Result>(leases::Granted{}).front();
  if (!result.starts_with(tag)) return std::nullopt;
  return Token{wire::Cursor(result.substr(1)).varint()};
}

}  // namespace

void Recorder::on_call(nopaxos::CallId call, const leases::Request& request, Instant now) {
  Pending pending;
  if (const auto* write = std::get_if<leases::Write>(&request)) {
    pending = record(*write, now);
    pending.number = write->number;
  } else if (const auto* keep_alive = std::get_if<leases::KeepAlive>(&request)) {
    pending = record(*keep_alive, now);
  } else if (const auto* get = std::get_if<leases::Get>(&request)) {
    pending = draft({.began = now, .sent = now, .name = names_.id(get->name)});
  }
  last_call_ = call;
  pending.trail = present_trail;
  pending.own_steps = present_trail.size();
  present_trail.keep_first(1);  // The actor.
  if (pending.draft) pending.token = pending.draft->records.front().token;
  pending_.add(call) = std::move(pending);
}

// The processor fetches only so many lines at a time. So each answer fetches for a later one, and
// the work on it hides that wait.
void Recorder::on_datagram(ByteView messages) {
  constexpr int kAnswersAhead = 2;
  unfetched_answers.clear();
  if (!looks_ahead_) return;
  wire::decode_each<nopaxos::ToClient>(messages, [&](const nopaxos::ToClient& message) {
    const auto* answer = std::get_if<nopaxos::Answer>(&message);
    const Pending* pending = answer != nullptr ? pending_.find(answer->call) : nullptr;
    if (pending == nullptr) return;
    prefetch_object(*pending);
    if (const std::optional token = token_granted_by(answer->body)) prefetch(*token);
    unfetched_answers.push_back(answer->call);
  });
  std::ranges::reverse(unfetched_answers);
  for (int i = 0; i < kAnswersAhead; ++i) prefetch_next_answer();
}

void Recorder::prefetch_next_answer() {
  if (unfetched_answers.empty()) return;
  if (const Pending* pending = pending_.find(unfetched_answers.back())) {
    prefetch(pending->token);
    pending->trail.prefetch();
  }
  unfetched_answers.pop_back();
}

Recorder::Pending Recorder::draft(const Operation& first) {
  Pending pending{std::make_shared<Draft>(filed_)};
  pending.draft->records.push_back(first);
  return pending;
}

Recorder::Pending Recorder::record(const leases::Write& write, Instant now) {
  Operation next{
      .began = now, .sent = now, .client = static_cast<std::uint32_t>(write.client.value)};
  if (!postponed_.empty()) {
    if (auto earlier = postponed_.extract({next.client, write.number})) return earlier.mapped();
  }
  const auto use = [&](Kind kind, const leases::Handle& handle) {
    next.kind = kind;
    return record_use(handle.token, next);
  };
  const Overloaded note{
      [&](const leases::Acquire& acquire) {
        next.name = names_.id(acquire.name);
        next.wait = ShortMillis(acquire.wait.count());
        return draft(with_terms(next, Kind::kAcquire, acquire.terms));
      },
      [&](const leases::AcquireAll& all) {
        next = with_terms(next, Kind::kAcquireAll, all.terms);
        next.name = names_.id(all.members.front().name);
        Pending pending = draft(next);
        while (++next.member < all.members.size()) {
          next.name = names_.id(all.members[next.member].name);
          pending.draft->records.push_back(next);
        }
        return pending;
      },
      [&](const leases::Confirm& confirm) { return use(Kind::kConfirm, confirm.waiter); },
      [&](const leases::Renew& renew) { return use(Kind::kRenew, renew.lease); },
      [&](const leases::Release& release) { return use(Kind::kRelease, release.handle); },
      [](const auto&) { return Pending{}; }};
  return std::visit(note, write.operation);
}

Recorder::Pending Recorder::record_use(Token token, Operation operation) {
  Claim* found = claims_.find(token);
  if (found == nullptr) return {};  // It was found gone while this request waited its turn.
  note_use(token, *found, operation);
  if (operation.kind != Kind::kRenew) present_trail.add(footprint_of(*found->origin));
  return draft(operation);
}

void Recorder::note_use(Token token, Claim& claim, Operation& operation) {
  operation.name = claim.name;
  operation.ttl = claim.ttl;
  if (operation.kind == Kind::kConfirm) {
    operation.limit = claim.origin->limit;
    operation.value = claim.origin->value;
    operation.waiter = token;
  } else {
    operation.token = token;
  }
  // The renewals that wait in a client share one request.
  if (operation.kind == Kind::kRenew) {
    operation.began = std::min(std::exchange(claim.renewal_waits_since, kNever), operation.sent);
    claim.in_doubt = true;
  }
}

// A keep-alive is a renewal of each lease that it names, and a poll of each waiter.
Recorder::Pending Recorder::record(const leases::KeepAlive& keep_alive, Instant now) {
  const auto client = static_cast<std::uint32_t>(keep_alive.client.value);
  std::vector<Token>& seated = seated_[{client, keep_alive.group}];
  for (const auto& [seat, handle] : keep_alive.joins) {
    if (seat >= seated.size()) seated.resize(seat + 1);
    seated[seat] = handle.token;
  }
  leases::for_each_seat(keep_alive.leases, [&](leases::Seat seat) {
    claims_.prefetch(seated.at(seat));
    lapses_.prefetch(seated[seat]);
  });
  auto draft = std::make_shared<Draft>(filed_);
  const std::size_t named =
      leases::count_seats(keep_alive.leases) + leases::count_seats(keep_alive.waiters);
  draft->records.reserve(named);
  draft->seats.reserve(named);
  for (const Kind kind : {Kind::kRenew, Kind::kConfirm}) {
    leases::for_each_seat(
        kind == Kind::kRenew ? keep_alive.leases : keep_alive.waiters, [&](leases::Seat seat) {
          Claim* found = claims_.find(seated.at(seat));
          if (found == nullptr) return;
          Operation& use = draft->records.emplace_back(
              Operation{.began = now, .sent = now, .client = client, .kind = kind});
          note_use(seated[seat], *found, use);
          found->just_named = kind == Kind::kRenew;
          draft->seats.push_back(seat);
        });
  }
  return {draft->records.empty() ? nullptr : std::move(draft)};
}

// A waiter whose offer has come is not yet heard from in time: it must still send a Confirm.
void Recorder::conclude_keep_alive(Draft& draft, const leases::Result& result, Instant now) {
  const auto* answer = std::get_if<leases::KeptAlive>(&result);
  if (answer == nullptr && outcome_of(result) != Outcome::kNotExecuted) return;
  beliefs_.keep_alives += draft.records.front().kind == Kind::kRenew;
  for (const Operation& use : draft.records) {
    claims_.prefetch(use.token);
    lapses_.prefetch(use.token);
  }
  for (std::size_t i = 0; i < draft.seats.size(); ++i) {
    Operation& use = draft.records[i];
    const bool kept = answer != nullptr && leases::has_seat(answer->kept, draft.seats[i]);
    use.answered = now;
    if (use.kind == Kind::kRenew) {
      use.outcome = kept ? Outcome::kRenewed : Outcome::kNotExecuted;
      if (kept) clear_doubt(use.token);
    } else if (kept && !leases::has_seat(answer->called, draft.seats[i])) {
      use.outcome = Outcome::kQueued;
    }
  }
}

// A keep-alive grants nothing, so a poll in it that is not known to have counted is left out.
Recorder::Draft::~Draft() {
  for (const Operation& record : records) {
    if (seats.empty() || record.kind != Kind::kConfirm || record.known()) filed(record);
  }
}

void Recorder::on_cancel(nopaxos::CallId call) {
  const std::optional cancelled = pending_.take(call);
  if (cancelled && cancelled->draft) postpone(*cancelled);
}

void Recorder::postpone(const Pending& pending) {
  const Operation& first = pending.draft->records.front();
  if (first.kind == Kind::kGet || !pending.draft->seats.empty()) return;
  postponed_[{first.client, pending.number}] = pending;
}

void Recorder::on_answer(nopaxos::CallId call, const leases::Result& result,
                         const nopaxos::Certificate& /*proof*/, Instant now) {
  const std::optional found = pending_.take(call);
  // A dropped answer would go unchecked, and its call would be recorded as unknown.
  check(found.has_value(), "each answer matches a call that the recorder has seen");
  prefetch_next_answer();
  const Pending& pending = *found;
  if (!pending.draft) return;
  present_trail.keep_first(0);
  present_trail.append(pending.trail, pending.own_steps);
  if (!pending.draft->seats.empty()) return conclude_keep_alive(*pending.draft, result, now);

  const auto* failed = std::get_if<leases::Failed>(&result);
  if (failed && failed->reason == leases::Failed::Reason::kTooManyInFlight) postpone(pending);
  const Outcome outcome = outcome_of(result);
  if (outcome == Outcome::kUnknown) return;
  for (Operation& operation : pending.draft->records) {
    operation.outcome = outcome;
    operation.answered = now;
  }
  conclude(pending.draft, result);
}

void Recorder::conclude(const std::shared_ptr<Draft>& draft, const leases::Result& result) {
  const std::span<Operation> records = draft->records;
  Operation& first = records.front();
  const Overloaded note{
      [&](const leases::Granted& granted) {
        grant({draft, &first}, granted.token, granted.ttl);
      },
      [&](const leases::GrantedAll& all) {
        for (Operation& each : records) grant({draft, &each}, all.tokens.at(each.member), all.ttl);
      },
      [&](const leases::Queued& queued) {
        if (first.kind == Kind::kAcquire) claim(first.waiter = queued.waiter, {draft, &first});
      },
      [&](const leases::Busy& busy) {
        for (Operation& each : records) {
          if (names_.text(each.name) == busy.lease.name) note_sighting(each, busy.lease);
        }
      },
      [&](const leases::Renewed& renewed) { first.ttl = ShortMillis(renewed.ttl.count()); },
      [&](const leases::Lease& lease) { note_sighting(first, lease); },
      [](const auto&) {}};
  std::visit(note, result);

  const bool ended = first.outcome == Outcome::kReleased || first.outcome == Outcome::kGone;
  if (ended || first.outcome == Outcome::kRenewed) clear_doubt(first.token);
  if (ended) forget(first.kind == Kind::kConfirm ? first.waiter : first.token);
}

void Recorder::grant(std::shared_ptr<Operation> operation, Token token, leases::Millis ttl) {
  operation->token = token;
  operation->ttl = ShortMillis(ttl.count());
  if (operation->kind == Kind::kConfirm) forget(operation->waiter);
  claim(token, std::move(operation));
}

void Recorder::claim(Token token, std::shared_ptr<Operation> origin) {
  forget(token);  // A faulty service may have used it before.
  Claim& claim = claims_[token] = {.name = origin->name, .ttl = origin->ttl};
  claim.origin = std::move(origin);
}

void Recorder::on_validity(const client::LocalValidity& validity, Instant now) {
  lapses_.on_validity(validity.token, validity.until, now);
  Claim* found = claims_.find(validity.token);
  if (found != nullptr) found->valid_until = validity.until;
}

void Recorder::forget(Token lease) {
  const std::optional found = claims_.take(lease);
  if (!found) return;
  const Claim& claim = *found;
  claim.origin->valid_until = claim.valid_until;
  if (claim.in_doubt) forgotten_in_doubt_.push_back(claim.name);
  if (claim.renewal_waits_since == kNever) return;
  filed_(unsent_renewal(*claim.origin, lease, claim.renewal_waits_since));
}

bool Recorder::prefetch_trail_with(nopaxos::CallId call) {
  Pending* pending = pending_.find(call);
  if (pending != nullptr) pending->trail.append(present_trail);
  return pending != nullptr;
}

void Recorder::expect_renewal(Token lease, Instant now) {
  Claim* found = claims_.find(lease);
  if (found == nullptr) return;
  found->renewal_waits_since = std::min(found->renewal_waits_since, now);
}

bool Recorder::expect_automatic_renewal(Token lease, Instant due, Instant now) {
  Claim* found = claims_.find(lease);
  if (found == nullptr) return true;
  Claim& claim = *found;
  const bool named = std::exchange(claim.just_named, false);
  if (!named) claim.renewal_waits_since = std::min(claim.renewal_waits_since, now);
  return claim.pace.counts(named, claim.ttl, due, now);
}

bool Recorder::awaits_keep_alive_from_before(Instant time) {
  for (const auto& [call, pending] : pending_) {
    if (!pending.draft) continue;
    if (pending.draft->records.front().sent >= time) break;
    if (!pending.draft->seats.empty()) return true;
  }
  return false;
}

void Recorder::renewals_answered(Token lease) {
  Claim* found = claims_.find(lease);
  if (found != nullptr) found->renewal_waits_since = kNever;
}

void Recorder::expect_release(Token lease, Instant now) {
  Claim* found = claims_.find(lease);
  if (found != nullptr) found->origin->release_called = now;
}

void Recorder::clear_doubt(Token lease) {
  if (Claim* found = claims_.find(lease); found != nullptr) found->in_doubt = false;
}

std::vector<NameId> Recorder::names_in_doubt() {
  std::vector<NameId> names = forgotten_in_doubt_;
  claims_.for_each([&](const Claim& claim) {
    if (claim.in_doubt || claim.renewal_waits_since != kNever) names.push_back(claim.name);
  });
  return names;
}

void Recorder::interrupt() {
  claims_.for_each([](Claim& claim) {
    claim.renewal_waits_since = kNever;
    claim.in_doubt = false;
  });
  for (auto& [call, pending] : pending_) {
    if (!pending.draft) continue;
    for (Operation& record : pending.draft->records) record.interrupted = true;
  }
  for (auto& [write, pending] : postponed_) pending.draft->records.front().interrupted = true;
}

void Recorder::file_everything() {
  for (const Token lease : claims_.tokens()) forget(lease);
  pending_ = {};
  postponed_.clear();
  seated_.clear();
}

}  // namespace tidelock::bench
