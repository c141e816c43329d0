// Logs of every kind of request, right and wrong. They pin the lease machine's answers, down to the
// text of its failures, which is stored with a client's results.
#include <deque>

#include "base/overloaded.h"
#include "golden/dice.h"
#include "golden/samples.h"
#include "leases/operations/principal_version.h"

namespace tidelock::leases {
namespace {

constexpr Limits kTight{.max_ttl = 4s,
                        .max_wait = 40s,
                        .confirm_within = 300ms,
                        .client_idle = 12s,
                        .max_leases = 30,
                        .max_waiters = 12,
                        .max_clients = 24,
                        .max_results = 30,
                        .result_reserve_bytes = 64,
                        .max_changes = 100};

// Random clients.
class Crowd : Dice {
 public:
  // All times are multiples of `grain`.
  explicit Crowd(Transcript& log, Duration grain = 1us)
      : Dice(log), log_(log), grain_(grain), admin_(log.connect(kOperator)) {
    for (int i = 0; i < 14; ++i) clients_.push_back(log.connect());
  }

  void act(int times) {
    for (; times > 0; --times) {
      const std::uint64_t what = below(100);
      if (what < 62)
        write(pick(clients_), operation());
      else if (what < 65)
        write(admin_, one_in(2) ? Revoke{name()} : operation());
      else if (what < 68)
        write(admin_, administer());
      else if (what < 76)
        retry();
      else if (what < 86)
        read();
      else if (what < 88)
        reconnect(pick(clients_));
      else
        pass_time();
    }
  }

 private:
  Bytes prefix() { return std::array{"", "a/", "b/"}[below(3)]; }
  Bytes name() { return {"ab"[below(2)], '/', char('a' + below(10))}; }
  Secret secret() { return {below(2)}; }
  Duration rounded(Duration time) const { return time - time % grain_; }
  Millis up_to(std::uint64_t ms) { return std::chrono::floor<Millis>(rounded(Millis(below(ms)))); }
  Millis ttl() { return one_in(3) ? 2s : up_to(4200); }
  Terms terms() {
    return {ttl(), std::array<std::uint16_t, 5>{1, 1, 2, 3, 1000}[below(5)], Bytes(below(20), 'v')};
  }
  Handle handle() { return one_in(20) ? Handle{pick(handles_).token, {9}} : pick(handles_); }

  Operation operation() {
    const std::uint64_t what = below(100);
    if (what < 28) return Acquire{name(), secret(), terms(), one_in(2) ? up_to(6000) : 0ms};
    if (what < 32) return AcquireAll{{{name(), {1}}, {name(), {1}}}, terms()};
    if (what < 50) return Confirm{handle()};
    if (what < 64) return Renew{handle(), one_in(2) ? ttl() : 0ms};
    if (what < 78) return Release{handle()};
    if (what < 85) return Transfer{handle(), {1}};
    if (what < 94) return Redeem{handle(), {1}, ttl(), "redeemed"};
    if (what < 96) return Revoke{name(), one_in(2) ? std::optional(handle().token) : std::nullopt};
    if (what < 97) return ClearWaitQueue{name()};
    if (what < 98) return ShortenWait{{below(2)}, ttl(), one_in(2)};
    return one_in(4) ? Operation(administer()) : Resolve{};
  }

  Policy policy() {
    return {{{Right(below(3)), prefix()}, {Right::kHold, prefix()}},
            {few(8), few(10), few(3), 100, 100, few(10), std::max<Millis>(ttl(), 2s), up_to(5000)}};
  }

  Administer administer() {
    const Principal& seen = pick(principals_);
    Administer request{std::array{"p", "q", "r"}[below(3)]};
    const std::uint64_t what = below(10);
    if (what < 3)
      request.change = Administer::Add{policy(), below(1000)};
    else if (what < 5)
      request.change = Administer::Amend{policy(), one_in(2)};
    else if (what < 8)
      request.change = Administer::Rotate{below(3) * 4s, one_in(2), below(1000)};
    else if (what < 9)
      request.change = Administer::ShortenGrace{seen.previous, ttl()};
    else
      request.change = Administer::Remove{};
    return one_in(2) ? request : based_on(seen, request.change);
  }

  void write(Transcript::Client& client, const Operation& operation) {
    const bool hoards = client.id.value % 4 == 0;
    remember(sent_, Transcript::next_write(client, operation, one_in(hoards ? 20 : 1)), 20);
    const Result result = log_.ask(sent_.back());
    Secret secret{1};
    if (const auto* acquire = std::get_if<Acquire>(&operation)) secret = acquire->secret;
    if (const auto* confirm = std::get_if<Confirm>(&operation)) secret = confirm->waiter.secret;
    const auto won = [&](Token token) { remember(handles_, {token, secret}, 16); };
    std::visit(
        Overloaded{[&](const Granted& granted) { won(granted.token); },
                   [&](const GrantedAll& granted) { std::ranges::for_each(granted.tokens, won); },
                   [&](const Queued& queued) { won(queued.waiter); },
                   [&](const Transferred& transferred) { won(transferred.ticket); },
                   [&](const Principal& principal) { remember(principals_, principal, 4); },
                   [&](const Failed& failed) {
                     if (failed.reason == Failed::Reason::kUnknownClient) reconnect(client);
                   },
                   [](const auto&) {}},
        result);
  }

  void retry() { log_.slot(rounded(3us), {pick(sent_), pick(sent_)}); }

  void read() {
    const Transcript::Client& client = one_in(4) ? admin_ : pick(clients_);
    const std::array<Request, 6> reads{
        Get{name()},
        List{prefix(), name()},
        Validate{name(), handle().token},
        ListPrincipals{prefix()},
        Watch{prefix()},
        Watch{prefix(), Revision{lead(watched_ + 10, {below(120)})}}};
    const Result result = log_.ask(client, reads[below(reads.size())]);
    if (const auto* changes = std::get_if<Changes>(&result)) watched_ = changes->through;
  }

  void reconnect(Transcript::Client& client) {
    if (!one_in(3)) log_.ask(client, Goodbye{client.id});
    const auto key = one_in(2) ? Transcript::kDefaultKey : pick(principals_).credential;
    client = log_.connect(&client == &admin_ ? kOperator : key,
                          one_in(3) ? std::optional(handle()) : std::nullopt);
  }

  void pass_time() {
    if (one_in(50)) log_.machine().begin_session();
    if (one_in(10)) log_.machine().note_withheld(100ms);
    log_.slot(rounded(below(200'000) * 1us));
  }

  Transcript& log_;
  Duration grain_;
  Transcript::Client admin_;
  std::deque<Transcript::Client> clients_;
  std::deque<Handle> handles_{Handle{}};
  std::deque<Principal> principals_{Principal{.name = "p", .credential = Transcript::kDefaultKey}};
  std::deque<Transcript::Call> sent_{Transcript::Call{}};
  Revision watched_;
};

TEST_P(GoldenLog, ACrowdInTightTables) {
  Transcript log(kTight, GetParam());
  log.machine().resume_above(1000);
  Crowd crowd(log);
  for (std::uint64_t round = 1; round <= 8; ++round) {
    crowd.act(5000);
    log.checkpoint("random requests, retries and changes of principals");
    log.machine().resume_above(round * 10'000);
  }
  golden::expect_as_recorded("log-crowd.txt", log.text());
}

// With coarse times, requests often arrive at the very instant of a deadline.
TEST_P(GoldenLog, ACrowdThatMeetsDeadlinesExactly) {
  Transcript log(kTight, GetParam());
  log.between_requests = 0s;
  Crowd crowd(log, 100ms);
  for (int round = 0; round < 6; ++round) {
    crowd.act(20'000);
    log.checkpoint("random requests at multiples of 100 ms");
  }
  golden::expect_as_recorded("log-exact-deadlines.txt", log.text());
}

TEST_P(GoldenLog, GoesOnFromASnapshotOfThePreviousRelease) {
  Transcript log(kTight, GetParam());
  Crowd crowd(log);
  crowd.act(3000);
  log.restore(golden::recorded("snapshot.bin", [&] { return log.snapshot(); }));
  log.checkpoint("restored");
  crowd.act(3000);
  log.checkpoint("random requests");
  golden::expect_as_recorded("log-after-snapshot.txt", log.text());
}

TEST_P(GoldenLog, WaitsOutAPredecessor) {
  Transcript log(kTight, GetParam());
  log.machine().resume_above(1000);
  log.machine().wait_out_predecessor(1000);
  Crowd crowd(log);
  crowd.act(1500);
  log.checkpoint("a first session that waits");
  Limits next = kTight;
  next.grants_from = 9s;
  for (const auto keys : {LeaseMachine::Keys::kKept, LeaseMachine::Keys::kNew}) {
    next.counts_from += 100'000;
    // One replica makes this snapshot for all, so only what follows from it must stay the same.
    const std::string name = keys == LeaseMachine::Keys::kKept ? "accept-loss" : "restore";
    log.restore(golden::recorded("snapshot-of-" + name + ".bin",
                                 [&] { return log.machine().successor_snapshot(next, keys, 3s); }));
    crowd.act(200);
    log.checkpoint("after " + name);
    Transcript::Client admin = log.connect(kOperator);
    for (const Millis ttl : {2s, 6s, 3s}) log.write(admin, ShortenWait{{next.counts_from}, ttl});
    log.write(admin, ShortenWait{{next.counts_from}, 2500ms, true});
    crowd.act(1500);
    log.checkpoint("its wait is shortened");
  }
  golden::expect_as_recorded("log-predecessor.txt", log.text());
}

void try_bounds_of_leases(Transcript& log, Transcript::Client& admin, std::size_t over) {
  const Millis more(over);
  const auto acquire = [&](const Bytes& name, const Terms& terms, Millis wait = {}) {
    log.write(admin, Acquire{name, {1}, terms, wait});
  };
  acquire(Bytes(255 + over, 'n'), {1s});
  acquire(Bytes(1 - over, 'n'), {1s});
  acquire(Bytes(1, char('!' - over)), {100ms});
  acquire(Bytes(1, char('~' + over)), {10min});
  acquire("short", {100ms - more});
  acquire("long", {10min + more});
  acquire("patient", {1s}, 24h + more);
  acquire("few", {1s, std::uint16_t(1 - over)});
  acquire("many", {1s, std::uint16_t(1000 + over)});
  acquire("value", {1s, 1, Bytes(256 + over, 'v')});
  AcquireAll many{.terms = {1s}};
  for (std::size_t i = 0; i < 16 + over; ++i) many.members.push_back({fmt::to_string(i)});
  log.write(admin, many);
  log.write(admin,
            AcquireAll{{{Bytes(250, 'a')}, {Bytes(250, 'b')}, {Bytes(200 + over, 'c')}}, {1s}});
  log.ask(admin, List{Bytes(255 + over, 'n')});
  log.ask(admin, List{"", Bytes(255 + over, 'n')});
  log.ask(admin, Watch{Bytes(255 + over, 'n')});
}

void try_bounds_of_principals(Transcript& log, Transcript::Client& admin, std::size_t over) {
  const auto add = [&](const Bytes& name, const Policy& policy) {
    log.write(admin, Administer{name, Administer::Add{policy, 1}});
  };
  add(Bytes(64 + over, 'p'), {});
  add("permits", {std::vector<Permit>(16 + over)});
  add("prefixes", {std::vector(4, Permit{Right::kRead, Bytes(175 + over, 'p')})});
  add("ttl", {.quota = {.ttl = 100ms - Millis(over)}});
  add("wait", {.quota = {.wait = 1ms - Millis(over)}});
  add("rate", {.quota = {.rate = std::uint32_t(1 - over)}});
  add("each", {.quota = {.connection_rate = std::uint32_t(1 - over)}});
  log.ask(admin, Write{admin.id, admin.last, admin.last, Resolve{}});
  log.write(admin, Administer{"rate", Administer::Rotate{30 * 24h + Millis(over)}});
  log.write(admin, Administer{"ttl", Administer::Rotate{.serial = (Serial{1} << 48) - 1}});
}

TEST_P(GoldenLog, RequestsAtAndBeyondEachBound) {
  Transcript log(golden::kLimits, GetParam());
  Transcript::Client admin = log.connect(kOperator);
  for (const std::size_t over : {0, 1}) {
    try_bounds_of_leases(log, admin, over);
    try_bounds_of_principals(log, admin, over);
    log.checkpoint(over == 0 ? "at each bound" : "beyond each bound");
  }
  for (int i = 0; i < 1000; ++i) log.write(admin, Administer{fmt::to_string(i), Administer::Add{}});
  for (const char* after : {"", "5", "a"}) log.ask(admin, ListPrincipals{after});
  log.checkpoint("a full table of principals");
  golden::expect_as_recorded("log-bounds.txt", log.text());
}

TEST_P(GoldenLog, RetriesAndGracesAtTheirEdges) {
  Limits limits = kTight;
  limits.max_results = 1;
  Transcript log(limits, GetParam());
  log.between_requests = 0s;
  Transcript::Client admin = log.connect(kOperator), client = log.connect();
  for (std::uint64_t acknowledged = 0; acknowledged < 300; ++acknowledged) {
    for (std::uint64_t number = acknowledged + 20; number > acknowledged; --number) {
      const Operation operation =
          number % 2 == 0 ? Operation(Resolve{}) : Acquire{fmt::to_string(number), {1}, {100ms}};
      log.ask(client, Write{client.id, {number}, {acknowledged}, operation});
    }
    log.slot(10ms);
  }
  log.checkpoint("a sliding window of writes is sent again and again");
  log.write(admin, Administer{"default", Administer::Rotate{.grace = 1s, .serial = 5}});
  for (int tick = 0; tick < 12; ++tick) {
    log.slot(100ms);
    log.ask(client, Get{"name"});
    log.write(admin, Administer{"default", Administer::Rotate{.grace = 1s, .serial = 1 << 25}});
  }
  log.ticks(130, 100ms);
  log.checkpoint("a grace ends, and then both clients are idle");
  golden::expect_as_recorded("log-edges.txt", log.text());
}

// Entries of every size, so that some fill a page to its last byte.
TEST_P(GoldenLog, PagesThatAreExactlyFull) {
  Transcript log(golden::kLimits, GetParam());
  std::vector<Transcript::Client> clients;
  while (clients.size() < 6) clients.push_back(log.connect(kOperator));
  for (std::size_t size = 0; size <= 256; ++size) {
    const Bytes prefix = fmt::format("{:03}/", size);
    const Revision before = std::get<Changes>(log.ask(clients[0], Watch{})).through;
    for (const Bytes& kind : {prefix + "own", prefix + "shared"}) {
      for (std::size_t i = 0; i < clients.size(); ++i) {
        const Bytes name = kind.ends_with("own") ? kind + fmt::to_string(i) : kind;
        log.write(clients[i], Acquire{name, {1}, {1min, kShared, Bytes(i == 0 ? size : 200, 'v')}});
      }
    }
    for (std::size_t i = 0; i < clients.size(); ++i) {
      const Policy policy{{{Right::kRead, Bytes(i == 0 ? size : 150, 'p')}}};
      log.write(clients[0], Administer{fmt::to_string(i), Administer::Remove{}});
      log.write(clients[0], Administer{fmt::to_string(i), Administer::Add{policy}});
    }
    log.ask(clients[0], Get{prefix + "shared"});
    log.ask(clients[0], List{prefix});
    log.ask(clients[0], Watch{prefix, before});
    log.ask(clients[0], ListPrincipals{});
  }
  log.checkpoint("pages of holders, names, changes and principals");
  for (std::uint64_t after = 0; after < 2000; ++after)
    log.ask(clients[0], Watch{"none/", Revision{after}});
  log.checkpoint("watches that find nothing");
  golden::expect_as_recorded("log-pages.txt", log.text());
}

TEST_P(GoldenLog, TheReserveForHoldersIsSharedByAllPrincipals) {
  Limits limits = golden::kLimits;
  limits.max_clients = 1;
  Transcript log(limits, GetParam());
  Transcript::Client admin = log.connect(kOperator);
  const Token held = std::get<Granted>(log.write(admin, Acquire{"held", {1}, {10min}})).token;
  for (int principal = 0; principal < 17; ++principal) {
    const Administer add{fmt::to_string(principal), Administer::Add{{{{Right::kHold, ""}}}}};
    const nopaxos::Credential key = std::get<Principal>(log.write(admin, add)).credential;
    for (int guest = 0; guest < 1000; ++guest) log.connect(key, Handle{held, {1}});
  }
  log.checkpoint("17 principals send 1,000 holders each");
  golden::expect_as_recorded("log-guests.txt", log.text());
}

// The previous release skips a request with an unknown tag. If this one executed it, the replicas
// of a mixed cluster would part. Some length of each filler is a whole request of most new kinds.
TEST_P(GoldenLog, MalformedRequestsAndUnknownTags) {
  Transcript log(golden::kLimits, GetParam());
  Transcript::Client admin = log.connect(kOperator);
  const auto try_tags = [&](char first_unknown, const std::function<Bytes()>& start) {
    for (char tag = first_unknown; tag < first_unknown + 12; ++tag) {
      for (std::size_t length = 0; length < 48; ++length) {
        for (const Bytes& filler :
             {Bytes(length, '\0'), Bytes(length, '\1'), "\1n" + Bytes(length, '\0')}) {
          log.ask({admin.caller, start() + tag + filler, true});
        }
      }
    }
  };
  const auto write_header = [&] {
    const Bytes resolve = Transcript::next_write(admin, Resolve{}).body;
    return resolve.substr(0, resolve.size() - 1);
  };
  try_tags(golden::kRequests, [] { return Bytes(); });
  try_tags(golden::kOperations, write_header);
  try_tags(golden::kPrincipalChanges, [&] { return write_header() + "\x09\7default"; });
  log.checkpoint("unknown requests, operations and changes of principals");

  for (const Operation& operation : std::initializer_list<Operation>{
           Acquire{"name", {1}, {1s, 2, "value"}, 1s}, Revoke{"name", Token{1}},
           Administer{"p", Administer::Add{{{{Right::kHold, "n"}}}, 1}}}) {
    const std::size_t size = wire::encode(operation).size();
    for (std::size_t at = 0; at <= size; ++at) {
      for (const char* damage : {"", "\x7f", "\x80", "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"}) {
        const Bytes damaged = wire::encode(operation).replace(at, 1, damage);
        log.ask({admin.caller, write_header() + damaged});
      }
      log.ask({admin.caller, write_header() + wire::encode(operation).substr(0, at)});
    }
  }
  log.checkpoint("damaged and truncated writes");
  golden::expect_as_recorded("log-malformed.txt", log.text());
}

}  // namespace
}  // namespace tidelock::leases
