// Random clients that use every request of their cluster version, rightly and wrongly.
#pragma once

#include <deque>
#include <set>

#include "base/overloaded.h"
#include "golden/dice.h"
#include "leases/admission/gang_names.h"
#include "leases/operations/relay.h"
#include "leases/streams/streams.h"
#if GOLDEN_VERSION >= 4
#include "golden/version_4/record_dice.h"
#endif

namespace tidelock::leases {

class Fleet : Dice {
 public:
  struct Habits {
    Duration grain = 1us;  // All times are multiples of this.
    Duration longest_tick = 200ms;
    std::uint64_t largest_gang = 4;
  };
  // The alternatives that have been sent or answered, by their indexes.
  struct Seen {
    std::set<std::size_t> requests, operations, results, failures, gang_stages;
  };

  Fleet(Transcript& log, const Habits& habits)
      : Dice(log), log_(log), habits_(habits), admin_(log.connect(kOperator)) {
    for (int i = 0; i < 10; ++i) reconnect(clients_.emplace_back(log.connect()));
  }

  void act(int times) {
    for (; times > 0; --times) {
#if GOLDEN_VERSION >= 4
      if (one_in(6)) use_version_4();
#endif
      const std::uint64_t what = below(100);
      if (what < 42)
        send(operation());
      else if (what < 62)
        advance_a_gang();
      else if (what < 68)
        repeat_a_key();
      else if (what < 73)
        keep_alive();
      else if (what < 75)
        send_as_operator(administer());
      else if (what < 78)
        log_.slot(rounded(3us), {pick(sent_), pick(sent_), pick(sent_)});
      else if (what < 89)
        read();
      else if (what < 91)
        pull();
      else if (what < 92)
        reconnect(pick(clients_));
      else
        pass_time();
    }
  }

  [[nodiscard]] const Seen& seen() const { return seen_; }

 private:
  struct Attempt {
    Bytes name;  // Of the gang's lease.
    Handle lease;
    GangPlan plan;
    std::size_t steps = 0;
  };

  Bytes prefix() { return std::array{"", "a/", "b/"}[below(3)]; }
  Bytes contended_name() { return {"ab"[below(2)], '/', char('a' + below(8))}; }
  static Bytes machine(std::uint64_t number) { return fmt::format("a/m{:03}", number); }
  Bytes name() {
    if (!one_in(4)) return contended_name();
    return one_in(3) ? pick(gangs_).name : machine(below(3 * habits_.largest_gang));
  }
  Bytes host() { return std::array{"", "ip-1", "ip-2", "an-IPv6-address!"}[below(4)]; }
  Secret secret() { return {below(3)}; }
  [[nodiscard]] Duration rounded(Duration time) const { return time - time % habits_.grain; }
  Millis up_to(std::uint64_t ms) { return std::chrono::floor<Millis>(rounded(Millis(below(ms)))); }
  Millis ttl() { return one_in(3) ? 1s : up_to(4200); }
  Bytes value() { return Bytes(below(3) * 17, 'v'); }
  Terms terms() {
    return {ttl(), std::array<std::uint16_t, 5>{1, 1, 1, 3, 1000}[below(5)], value()};
  }
  Acquire acquire(Millis wait) { return {name(), secret(), terms(), wait}; }

  // Mostly a handle of the kind that the operation needs.
  Handle handle(std::deque<Handle>& kind) {
    if (one_in(30)) return {pick(kind).token + 1, secret()};
    return pick(one_in(6) ? *std::array{&leases_, &waiters_, &tickets_, &passing_}[below(4)]
                          : kind);
  }
  Handle lease() { return one_in(5) ? pick(gangs_).lease : handle(leases_); }

  LeaseOperation operation() {
    const std::uint64_t what = below(100);
    if (what < 24) return acquire(one_in(3) ? 0ms : up_to(6000));
    if (what < 26) return AcquireAll{{{name(), {1}}, {name(), {1}}}, terms()};
    if (what < 40) return Confirm{handle(waiters_)};
    if (what < 46) return Renew{lease(), one_in(2) ? ttl() : 0ms};
    if (what < 58) return Release{one_in(4) ? handle(waiters_) : lease()};
    if (what < 62) return Transfer{lease(), secret()};
    if (what < 67) return Redeem{handle(tickets_), secret(), ttl(), value()};
    if (what < 71) return HandOff{lease()};
    if (what < 81) return Adopt{one_in(3) ? lease() : handle(passing_), secret()};
    if (what < 84) return SetValue{lease(), value()};
    if (what < 86) return Cordon{name(), value()};
    if (what < 91) return Uncordon{cordoned_.size() > 1 ? cordoned_.back() : name()};
    if (what < 93) return ClearWaitQueue{name()};
    const Condition held = one_in(3) ? Condition{name(), lease().token} : pick(held_);
    const std::optional victim = one_in(2) ? std::optional(held.token) : std::nullopt;
    if (what < 96) return Revoke{held.name, victim};
#if GOLDEN_VERSION >= 3
    if (one_in(10)) return Preempt{{held.name, secret(), terms(), up_to(6000)}, kNoNewVictim};
#endif
    return Preempt{{held.name, secret(), terms(), up_to(6000)}, victim};
  }

  Quota quota() {
    const auto most = static_cast<std::uint32_t>(4 * habits_.largest_gang);
    return {few(8),     few(most), few(most), 100, 100, few(20), std::max<Millis>(ttl(), 2s),
            up_to(5000)};
  }
  Permit permit() { return {Right(below(3)), prefix()}; }
  Policy policy() { return {{permit(), {Right::kHold, prefix()}}, quota()}; }

  Operation administer() {
    const Principal known = pick(principals_);
    const Bytes name = std::array{"p", "q", "r"}[below(3)];
    const std::uint64_t what = below(14);
    if (what < 3) return Administer{name, Administer::Add{policy(), below(1000)}};
    if (what < 4) return Administer{name, Administer::Amend{policy(), one_in(2)}};
    if (what < 6)
      return Administer{name, Administer::Rotate{below(3) * 4s, one_in(2), below(1000)}};
    if (what < 7) return Administer{known.name, Administer::ShortenGrace{known.previous, ttl()}};
    if (what < 8) return Administer{name, Administer::Remove{}};
    if (what < 9) return Administer{known.name, Administer::ConfirmKey{known.credential}};
    if (what < 10) return ShortenWait{{below(2)}, ttl(), one_in(2)};
    if (what < 11) return Resolve{};
    Administer::Edit edit{{prefix()}, {permit()}, std::uint8_t(below(256)), quota(), one_in(2)};
    edit.dropped.resize(below(2));
    return Administer{name, edit};
  }

  Result ask(const Transcript::Client& client, const Request& request) {
    remember(sent_, {client.caller, wire::encode(request)}, 20);
    Result result = log_.ask(sent_.back());
    seen_.requests.insert(request.index());
    seen_.results.insert(result.index());
    if (const auto* failed = std::get_if<Failed>(&result))
      seen_.failures.insert(std::size_t(failed->reason));
    if (const auto* gang = std::get_if<GangState>(&result))
      seen_.gang_stages.insert(std::size_t(gang->stage));
    return result;
  }

  // Gives the operation's own result, also if that was recorded under a key.
  Result write(Transcript::Client& client, const Operation& operation) {
    seen_.operations.insert(operation.index());
    if (one_in(200)) {  // This number is used up, or far ahead.
      ask(client,
          Write{client.id, {one_in(2) ? client.acknowledged.value : 1U << 30}, {}, operation});
    }
    if (one_in(client.id.value % 4 == 0 ? 20 : 1)) client.acknowledged = client.last;
    Result result = ask(client, Write{client.id, ++client.last, client.acknowledged, operation});
    if (const auto* recorded = std::get_if<Recorded>(&result))
      return wire::decode<Result>(recorded->result).value();
    if (const auto* principal = std::get_if<Principal>(&result))
      remember(principals_, *principal, 4);
    const auto* failed = std::get_if<Failed>(&result);
    if (failed != nullptr && failed->reason == Failed::Reason::kUnknownClient) reconnect(client);
    return result;
  }

  Transcript::Client& client_for(const LeaseOperation& operation) {
    const bool needs_admin = std::visit(
        []<class Kind>(const Kind&) {
          return std::constructible_from<
              std::variant<Revoke, ClearWaitQueue, Cordon, Uncordon, Preempt>, Kind>;
        },
        operation);
    return one_in(8) != needs_admin ? admin_ : pick(clients_);
  }

  void send_as_operator(const Operation& operation) {
    write(one_in(9) ? pick(clients_) : admin_, operation);
  }

  // Sends the operation as it is, or on a condition, or as a gateway does.
  Result send(const LeaseOperation& operation) {
    Operation wrapped = widen(operation);
    const std::uint64_t how = below(10);
    if (how == 0) wrapped = Conditional{pick(held_), operation};
    if (how == 1 || how == 2) {
      Relay relay{operation, {}, one_in(5) ? std::optional(pick(held_)) : std::nullopt, host()};
      if (how == 2) {
        const std::uint64_t date =
            one_in(20) ? below(2) * kFirstKeyDate : kFirstKeyDate + 1000 * keys_;
        relay.key = {{{++keys_}, {1}}, {date}, {keys_}, {below(1000)}};
        remember(keyed_, relay, 4);
      }
      wrapped = relay;
    }
    return learn(operation, write(client_for(operation), wrapped));
  }

  // Repeats a keyed call through any client, and goes on with its wait as a gateway does.
  void repeat_a_key() {
    Relay relay = pick(keyed_);
    relay.key->salt = {below(1000)};
    if (one_in(15)) relay.key->request = {0};
    const Result result = learn(relay.operation, write(client_for(relay.operation), relay));
    if (!std::holds_alternative<Queued>(result) && !std::holds_alternative<AdoptionPending>(result))
      return;
    relay.operation = Confirm{waiters_.back()};
    if (GOLDEN_VERSION >= 3 && one_in(3)) relay.key->salt = {};
    if (one_in(5)) relay.operation = Release{waiters_.back()};
    if (!std::holds_alternative<Queued>(result)) relay.operation = Adopt{passing_.back(), secret()};
    learn(relay.operation, write(pick(clients_), relay));
  }

  // Remembers the handles that the result gives.
  Result learn(const LeaseOperation& operation, Result result) {
    Bytes name;
    const Secret secret =
        std::visit(Overloaded{[&](const Acquire& acquire) {
                                name = acquire.name;
                                return acquire.secret;
                              },
                              [&](const Preempt& preempt) {
                                name = preempt.acquire.name;
                                return preempt.acquire.secret;
                              },
                              [](const Confirm& confirm) { return confirm.waiter.secret; },
                              [](const Transfer& transfer) { return transfer.ticket_secret; },
                              [](const Redeem& redeem) { return redeem.secret; },
                              [](const Adopt& adopt) { return adopt.secret; },
                              [](const auto&) { return Secret{1}; }},
                   operation);
    const auto won = [&](Token token) {
      remember(leases_, {token, secret}, 10);
      if (!name.empty()) remember(held_, {name, token}, 5);
    };
    std::visit(
        Overloaded{
            [&](const Granted& granted) { won(granted.token); },
            [&](const GrantedAll& granted) { std::ranges::for_each(granted.tokens, won); },
            [&](const Adopted& adopted) {
              won(adopted.token);
              for (Attempt& gang : gangs_) {
                if (gang.name == adopted.name) gang.lease = leases_.back();
              }
            },
            [&](const Queued& queued) {
              remember(waiters_, {queued.waiter, secret}, 10);
            },
            [&](const Transferred& moved) {
              remember(tickets_, {moved.ticket, secret}, 2);
            },
            [&](const AdoptionPending& pending) {
              remember(passing_, {pending.ticket, secret}, 3);
            },
            [&](const HandedOff&) { remember(passing_, std::get<HandOff>(operation).lease, 3); },
            [&](const CordonState&) {
              if (const auto* cordon = std::get_if<Cordon>(&operation))
                return cordoned_.push_back(cordon->name);
              std::erase(cordoned_, std::get<Uncordon>(operation).name);
            },
            [](const auto&) {}},
        result);
    return result;
  }

  GangPlan plan() {
    std::set<Bytes> names;
    const std::uint64_t first = below(3 * habits_.largest_gang);
    for (std::uint64_t i = few(one_in(2) ? 3 : habits_.largest_gang); i > 0; --i)
      names.insert(machine(first + i));
    while (one_in(3)) names.insert(name());
    GangPlan plan;
    EXPECT_FALSE(plan_gang({names.begin(), names.end()}, plan));
    return plan;
  }

  // Mostly takes the step that a library would take next.
  void advance_a_gang() {
    if (one_in(9)) {
      const Acquire job{fmt::format("a/job{}", below(40)), {1}, {ttl()}};
      if (!std::holds_alternative<Granted>(write_as_owner(job))) return;
      remember(gangs_, {job.name, leases_.back(), plan()}, 3);
    }
    Attempt& gang = pick(gangs_);
    if (one_in(30)) gang = {gang.name, one_in(2) ? gang.lease : lease(), plan()};
    const std::size_t step = one_in(8) ? below(2 + gang.plan.parts.size()) : gang.steps++;
    GangStep request{gang.lease, gang.plan.digest, GangStep::Confirm{}};
    if (step == 0) {
      request.step = GangStep::Begin{gang.plan.size, one_in(3) ? 0ms : up_to(3000)};
    } else if (step <= gang.plan.parts.size()) {
      GangStep::Add part = gang.plan.parts[step - 1];
      if (one_in(30)) ++part.first;
      request.step = part;
    }
    if (one_in(25)) request.step = GangStep::Cancel{};
    one_in(3) ? send(request) : write_as_owner(request);
  }

  // Only a lease's own principal can get it a gang, and two principals take turns at that.
  Result write_as_owner(const LeaseOperation& operation) {
    const auto* step = std::get_if<GangStep>(&operation);
    const Token token =
        step != nullptr ? step->lease.token : Token{log_.machine().census().revision + 1};
    return learn(operation,
                 write(token.value % 2 == 0 ? admin_ : clients_.front(), widen(operation)));
  }

  void keep_alive() {
    Transcript::Client& client = pick(clients_);
    KeepAlive request{client.id,
                      {one_in(10) ? below(beats_ + 1) : ++beats_},
                      client.acknowledged,
                      one_in(10) ? few(4) : 0};
    for (int i = 0; i < 2; ++i) {
      request.joins.push_back({Seat(below(4)), lease()});
      request.joins.push_back({Seat(4 + below(4)), handle(waiters_)});
    }
    request.leases = {char(one_in(2) ? 0x0f : below(256))};
    request.waiters = {char(one_in(2) ? 0xf0 : below(256))};
    ask(client, request);
  }

  ReadRange range() {
    ReadRange range{Subject(below(3)), prefix()};
    const auto position = [&] {
      return range.subject == Subject::kChanges ? position_of(recent_revision()) : name();
    };
    if (!one_in(4)) range.after = position();
    if (one_in(4)) range.until = position();
    return range;
  }
  Revision recent_revision() { return {lead(newest_ + 10, {below(150)})}; }

  void read() {
    const Transcript::Client& client = one_in(3) ? admin_ : pick(clients_);
#if GOLDEN_VERSION >= 3
    if (one_in(20)) ask(client, ListOlderActions{below(last_action_ + 1)});
#endif
    const Condition held = pick(held_);
    const std::array<Request, 10> reads{
        Get{name()},
        List{prefix(), name()},
        Validate{held.name, held.token},
        ListPrincipals{prefix()},
        Watch{prefix(), recent_revision()},
        range(),
        Inspect{{name(), one_in(4) ? held.token : Token{}}, one_in(4)},
        Inspect{{held.name}},
        ListActions{last_action_ - std::min(last_action_, below(3))},
        ReadGang{pick(gangs_).name, few(3) - 1, few(70)}};
    const Result result = ask(client, reads[below(reads.size())]);
    if (const auto* page = std::get_if<Actions>(&result)) {
      newest_ = page->revision;
      if (!page->actions.empty()) last_action_ = page->actions.back().number;
    }
  }

  // A frontend of either release may read a stream from this machine.
  void pull() {
    nopaxos::Caller caller = pick(clients_).caller;
    if (!one_in(4)) caller.connection = nopaxos::kFrontendsConnection;
    const std::array<Query, 3> queries{range(),
                                       ReadFeed{{prefix()}, position_of(recent_revision())},
                                       ReadRights{pick(principals_).credential}};
    const Bytes query = wire::encode(queries[below(queries.size())]);
    std::vector<Bytes> pieces;
    log_.machine().fetch({caller, {.pieces = few(3), .query = query}}, pieces);
    for (const Bytes& piece : pieces) log_.note_unlogged(piece);
  }

  void reconnect(Transcript::Client& client) {
    if (!one_in(3)) ask(client, Goodbye{client.id});
    auto key = one_in(3) ? pick(principals_).credential : Transcript::kDefaultKey;
    if (&client == &clients_.front()) key = Transcript::kDefaultKey;
    client = {.caller = {{++connections_, 2}, &client == &admin_ ? kOperator : key}};
    const std::array<Request, 4> hellos{Register{{1}}, RegisterHolder{{1}, lease()},
                                        RegisterFrom{{1}, {}, host()},
                                        RegisterFrom{{1}, lease(), host()}};
    const Result result = ask(client, hellos[below(hellos.size())]);
    if (const auto* registered = std::get_if<Registered>(&result)) client.id = registered->client;
  }

  void pass_time() {
    if (one_in(50)) log_.machine().begin_session();
    if (one_in(10)) log_.machine().note_withheld(up_to(1000));
    log_.slot(rounded(Duration(below(habits_.longest_tick.count()))));
  }

#if GOLDEN_VERSION >= 4
  void use_version_4() {
    const std::uint64_t what = below(20);
    if (what < 10) {
      for (const RecordWrite& step : records_.writes())
        records_.learn(one_in(3) ? send(step) : write(admin_, step));
    } else if (what < 15) {
      const Transcript::Client& client = one_in(2) ? admin_ : pick(clients_);
      ask(client, records_.read());
    } else if (what < 19) {
      send(AcquireSome{{{name(), name(), name()}}, std::vector(few(2), Secret{1}), terms()});
    } else {
      const std::optional time = one_in(4) ? std::nullopt : std::optional(below(3) * 700ms);
      const Bytes principal = std::array{"default", "default", "p", "operator"}[below(4)];
      send_as_operator(Administer{principal, Administer::RivalTime{time}});
    }
  }
#endif

  static constexpr std::uint64_t kFirstKeyDate = 1'000'000'000;

  Transcript& log_;
  Habits habits_;
  Seen seen_;
  Transcript::Client admin_;
  std::deque<Transcript::Client> clients_;
  std::deque<Handle> leases_{Handle{}}, waiters_{Handle{}}, tickets_{Handle{}};
  std::deque<Handle> passing_{Handle{}};  // These are handed off, or are being adopted.
  std::deque<Condition> held_{Condition{"a/a"}};
  std::deque<Bytes> cordoned_;
  std::deque<Attempt> gangs_{Attempt{"a/job"}};
  std::deque<Relay> keyed_{Relay{.key = IdempotencyKey{}}};
  std::deque<Principal> principals_{Principal{.name = "p", .credential = Transcript::kDefaultKey}};
  std::deque<Transcript::Call> sent_{Transcript::Call{}};
  Revision newest_;
  std::uint64_t last_action_ = 0, keys_ = 0, beats_ = 0, connections_ = 0;
#if GOLDEN_VERSION >= 4
  RecordDice records_{log_};
#endif
};

}  // namespace tidelock::leases
