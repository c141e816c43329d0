// The machine against the rules written out in the plainest way: one list, and no alarms or sweeps.
#include <algorithm>
#include <list>
#include <set>

#include "leases/logged_limits.h"
#include "unit/leases/random_operations.h"

namespace tidelock::leases {
namespace {

class Model {
 public:
  void pass(Millis time) {
    now_ += time;
    std::erase_if(stakes_, [&](const Stake& stake) {
      return stake.deadline <= now_ || (stake.kind < kHeld && stake.active_until + 31s <= now_);
    });
    for (Stake& stake : stakes_) {
      if (stake.kind == kCalled && stake.active_until <= now_) stake.kind = kWaiting;
    }
    call_waiters();
  }

  Result run(ClientId client, const Operation& operation) {
    asker_ = client;
    Result result = std::visit([&](const auto& request) { return apply(request); }, operation);
    call_waiters();
    return result;
  }

  Lease get(const Bytes& name, std::size_t most_holders) const {
    Lease lease{name};
    for (const Stake& stake : stakes_) {
      if (stake.name != name) continue;
      if (stake.kind == kWaiting || stake.kind == kCalled) {
        ++lease.waiter_count;
      } else if (++lease.holder_count <= most_holders) {
        lease.holders.push_back({stake.handle.token, stake.deadline - now_, stake.terms.limit,
                                 stake.kind == kTicket, stake.revoked, stake.terms.value});
      }
    }
    return lease;
  }

  bool holds(const Bytes& name, Token token) const {
    return std::ranges::any_of(stakes_, [&](const Stake& stake) {
      return stake.name == name && stake.handle.token == token && stake.kind == kHeld;
    });
  }

  // The answer to a keep-alive that names only this handle, as a lease and as a waiter, in seat 0.
  KeptAlive keep_alive(Handle handle) {
    const bool renewed = std::holds_alternative<Renewed>(apply(Renew{handle}));
    if (Stake* own = find(handle, kWaiting)) own->active_until = active_until();
    call_waiters();
    const bool called = find(handle, kCalled) != nullptr || offer_that_passed(handle) != nullptr;
    const bool kept = renewed || called || find(handle, kWaiting) != nullptr;
    return {kept ? "\x01" : "", called ? "\x01" : "", kept ? handle.token.value : 0, 200ms};
  }

  std::set<Token> ever_called;

 private:
  enum Kind { kWaiting, kCalled, kHeld, kTicket };
  struct Stake {
    Bytes name;
    Handle handle;
    Terms terms;
    Kind kind;
    Millis deadline;
    ClientId client;
    Millis active_until;
    bool revoked = false;
  };

  // Each sign of life counts until the first whole second that is at least two away.
  Millis active_until() const { return std::chrono::ceil<std::chrono::seconds>(now_ + 2s); }
  bool in_queue(const Stake& stake) const {
    return stake.kind == kWaiting && stake.active_until > now_;
  }

  // Whether there is room, and nobody waiting ahead of `me` (or of a newcomer).
  bool may_enter(const Bytes& name, int limit, Token me = {~0ULL}) const {
    int inside = 0;
    for (const Stake& other : stakes_) {
      if (other.name != name) continue;
      if (in_queue(other) && other.handle.token < me) return false;
      if (other.kind == kWaiting) continue;
      ++inside;
      limit = std::min<int>(limit, other.terms.limit);
    }
    return inside < limit;
  }

  // A skipped waiter counts, unless nothing else keeps its client from the name.
  bool asks_twice(const Bytes& name, int limit) const {
    const auto own = [&](const Stake& stake) {
      return stake.name == name && stake.client == asker_ && stake.kind != kTicket;
    };
    const auto skipped = [&](const Stake& stake) {
      return stake.kind == kWaiting && !in_queue(stake);
    };
    const auto current = [&](const Stake& stake) { return own(stake) && !skipped(stake); };
    return may_enter(name, limit) ? std::ranges::any_of(stakes_, current)
                                  : std::ranges::any_of(stakes_, own);
  }

  // Only a grant ends a skipped waiter.
  Token grant(const Bytes& name, Secret secret, const Terms& terms) {
    std::erase_if(stakes_, [&](const Stake& stake) {
      return stake.name == name && stake.client == asker_ && stake.kind == kWaiting;
    });
    return add(name, secret, terms, kHeld, terms.ttl);
  }

  // The latest offer, if it is a later waiter's and only offers keep the name from this one.
  Stake* offer_that_passed(Handle handle) {
    const Stake* own = find(handle, kWaiting);
    if (own == nullptr || may_enter(own->name, own->terms.limit, handle.token)) return nullptr;
    Stake* last = nullptr;
    int holders = 0;
    int limit = own->terms.limit;
    for (Stake& other : stakes_) {
      if (other.name != own->name) continue;
      if (in_queue(other) && other.handle.token < handle.token) return nullptr;
      if (other.kind == kCalled && (!last || other.active_until >= last->active_until))
        last = &other;
      if (other.kind < kHeld) continue;
      ++holders;
      limit = std::min<int>(limit, other.terms.limit);
    }
    return last && last->handle.token > handle.token && holders < limit ? last : nullptr;
  }

  void call_waiters() {
    for (Stake& stake : stakes_) {
      if (!in_queue(stake)) continue;
      if (!may_enter(stake.name, stake.terms.limit, stake.handle.token)) continue;
      stake.kind = kCalled;
      stake.active_until = now_ + Limits{}.confirm_within;
      stake.deadline = std::max(stake.deadline, stake.active_until);
      ever_called.insert(stake.handle.token);
    }
  }

  Token add(const Bytes& name, Secret secret, const Terms& terms, Kind kind, Millis lifetime) {
    stakes_.push_back(
        {name, {++revision_, secret}, terms, kind, now_ + lifetime, asker_, active_until()});
    return revision_;
  }
  Token replace(Stake* old, Secret secret, const Terms& terms, Kind kind) {
    const Token token = add(old->name, secret, terms, kind, terms.ttl);
    apply(Release{old->handle});
    return token;
  }
  Stake* find(Handle handle, Kind kind) {
    const auto stake = std::ranges::find(stakes_, handle, &Stake::handle);
    return stake != stakes_.end() && stake->kind == kind ? &*stake : nullptr;
  }
  Queued queued(const Bytes& name, Token waiter) const {
    const auto ahead = std::ranges::count_if(stakes_, [&](const Stake& other) {
      return other.name == name && in_queue(other) && other.handle.token < waiter;
    });
    return {waiter, static_cast<std::uint16_t>(ahead)};
  }
  static Failed refuse(const Stake* stake) { return {stake ? Reason::kRevoked : Reason::kGone}; }

  Result apply(const Acquire& request) {
    const auto& [name, secret, terms, wait] = request;
    if (asks_twice(name, terms.limit)) return Busy{get(name, 1)};
    if (may_enter(name, terms.limit)) {
      return Granted{grant(name, secret, terms), terms.ttl};
    }
    if (wait == 0ms) return Busy{get(name, 1)};
    return queued(name, add(name, secret, terms, kWaiting, wait));
  }
  Result apply(const AcquireAll& request) {
    for (const auto& member : request.members) {
      if (asks_twice(member.name, request.terms.limit) ||
          !may_enter(member.name, request.terms.limit)) {
        return Busy{get(member.name, 1)};
      }
    }
    GrantedAll granted{.ttl = request.terms.ttl};
    for (const auto& [name, secret] : request.members) {
      granted.tokens.push_back(grant(name, secret, request.terms));
    }
    return granted;
  }
  Result apply(const Confirm& request) {
    if (Stake* own = find(request.waiter, kWaiting)) own->active_until = active_until();
    while (Stake* later = offer_that_passed(request.waiter)) {
      later->kind = kWaiting;
      later->active_until = active_until();
    }
    call_waiters();
    if (const Stake* own = find(request.waiter, kWaiting))
      return queued(own->name, own->handle.token);
    Stake* waiter = find(request.waiter, kCalled);
    if (!waiter) return refuse(waiter);
    const Terms terms = waiter->terms;
    return Granted{replace(waiter, request.waiter.secret, terms, kHeld), terms.ttl};
  }
  Result apply(const Renew& request) {
    Stake* lease = find(request.lease, kHeld);
    if (!lease || lease->revoked) return refuse(lease);
    const Millis ttl = request.ttl == 0ms ? lease->terms.ttl : request.ttl;
    lease->deadline = std::max(lease->deadline, now_ + ttl);
    return Renewed{ttl};
  }
  Result apply(Release request) {
    const auto mine = [&](const Stake& stake) { return stake.handle == request.handle; };
    return std::erase_if(stakes_, mine) == 1 ? Result(Released{}) : refuse(nullptr);
  }
  Result apply(const Transfer& request) {
    Stake* lease = find(request.lease, kHeld);
    if (!lease || lease->revoked) return refuse(lease);
    return Transferred{replace(lease, request.ticket_secret, lease->terms, kTicket)};
  }
  Result apply(const Redeem& request) {
    Stake* ticket = find(request.ticket, kTicket);
    if (!ticket || ticket->revoked) return refuse(ticket);
    const Terms terms{request.ttl, ticket->terms.limit, request.value};
    return Granted{replace(ticket, request.secret, terms, kHeld), terms.ttl};
  }
  Result apply(const Revoke& request) {
    Revoked revoked;
    for (Stake& stake : stakes_) {
      if (stake.name != request.name || stake.kind < kHeld) continue;
      if (request.token.value_or(stake.handle.token) != stake.handle.token) continue;
      stake.revoked = true;
      revoked = {revoked.holders + 1, std::max(revoked.remaining, stake.deadline - now_)};
    }
    return revoked;
  }
  Result apply(const ClearWaitQueue& request) {
    const auto waits = [&](const Stake& it) { return it.name == request.name && it.kind < kHeld; };
    return WaitQueueCleared{static_cast<std::uint32_t>(std::erase_if(stakes_, waits))};
  }
  Result apply(Resolve) { return NotExecuted{}; }
  static Result apply(const Administer&) { throw std::logic_error("the model has no principals"); }
  static Result apply(const auto&) { throw std::logic_error("the model is of version 1"); }
  static Result apply(ShortenWait) { throw std::logic_error("the model has no wait"); }

  std::list<Stake> stakes_;  // In token order.
  Millis now_{};
  Token revision_;
  ClientId asker_;
};

Bytes without_message(Result result) {
  if (auto* failed = std::get_if<Failed>(&result)) failed->message.clear();
  return wire::encode(result);
}

TEST(Model, AgreesWithTheMachineOnRandomHistories) {
  std::set<std::size_t> kinds_of_result;
  for (std::uint64_t seed = 1; seed <= 120; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    RandomOperations random(seed, 1 + seed % 6);
    Service service;
    const bool keeps_alive = seed > 60;
    std::vector<User> users;
    while (users.size() < 8) users.emplace_back(service);
    Model model;
    std::set<Token> ever_called;
    for (int step = 0; step < 3000; ++step) {
      const Millis time(random.below(3) == 0 ? random.below(40) : 0);
      // Now and then everyone falls silent, for long enough to be skipped or even forgotten.
      const bool silence = (seed - 1) % 60 >= 30 && random.below(100) == 0;
      for (auto ticks = silence ? random.below(random.below(8) == 0 ? 400 : 40) : 0; ticks-- > 0;) {
        service.tick_at(service.clock + kMaxTimeStep);
        model.pass(100ms);
      }
      service.clock += time;
      model.pass(time);

      const std::uint64_t revision = service.machine.census().revision;
      const Operation operation = random.next(revision);
      User& user = users[random.below(users.size())];
      const Result result = user.write(operation);
      kinds_of_result.insert(result.index());
      ASSERT_EQ(without_message(result), wire::encode(model.run(user.id, operation)))
          << "step " << step;

      if (keeps_alive) {
        const Handle handle{random.token_near(revision), RandomOperations::kSecret};
        const KeepAlive request{user.id, {step + 1U}, {}, 0, {{0, handle}}, "\x01", "\x01"};
        ASSERT_EQ(wire::encode(service.send(request, user.caller)),
                  wire::encode<Result>(model.keep_alive(handle)))
            << "step " << step;
      }

      const Bytes name = random.name();
      const Token token = random.token_near(revision);
      ASSERT_EQ(wire::encode(service.get(name)), wire::encode(model.get(name, kShared)));
      ASSERT_EQ(service.validate(name, token), model.holds(name, token));
      for (const Token waiter : service.take_called()) ever_called.insert(waiter);
      ASSERT_EQ(ever_called.size(), model.ever_called.size()) << "step " << step;
    }
    EXPECT_EQ(ever_called, model.ever_called);
  }
  EXPECT_EQ(kinds_of_result.size(), 10U) << "every result of a write, except NotExecuted";
}

}  // namespace
}  // namespace tidelock::leases
