#include <fmt/core.h>

#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

using Bounds = Story;

constexpr std::uint64_t kHuge = ~std::uint64_t{0};

std::vector<Bytes> list_all(Service& service, const Bytes& prefix) {
  std::vector<Bytes> names;
  for (std::optional<Bytes> after = ""; after;) {
    const Page page = as<Page>(service.send(List{prefix, *after}));
    for (const Lease& lease : page.leases) names.push_back(lease.name);
    after = page.after;
  }
  return names;
}

TEST_F(Bounds, BadInputIsExplainedAndChangesNothing) {
  const auto before = service.machine.fingerprint();
  const auto complaint = [&](const Operation& operation) {
    const Failed failed = as<Failed>(ada.write(operation));
    EXPECT_EQ(failed.reason, Reason::kInvalid);
    return failed.message;
  };
  EXPECT_THAT(complaint(Acquire{"", {}, {1s}}), HasSubstr("1 to 255 bytes"));
  EXPECT_THAT(complaint(Acquire{Bytes(256, 'n'), {}, {1s}}), HasSubstr("at most 255"));
  EXPECT_THAT(complaint(Acquire{"a b", {}, {1s}}), HasSubstr("0x20; use printable ASCII"));
  EXPECT_THAT(complaint(Acquire{"a", {}, {99ms}}), HasSubstr("from 100 to 86400000 ms"));
  EXPECT_THAT(complaint(Acquire{"a", {}, {1s, 0}}), HasSubstr("from 1 to 1000"));
  EXPECT_THAT(complaint(Acquire{"a", {}, {1s, 1, Bytes(257, 'v')}}), HasSubstr("at most 256"));
  EXPECT_THAT(complaint(Acquire{"a", {}, {1s}, Millis::max()}), HasSubstr("the wait is"));
  EXPECT_THAT(complaint(AcquireAll{{}, {1s}}), HasSubstr("1 to 16"));
  EXPECT_THAT(complaint(AcquireAll{{{"a"}, {"a"}}, {1s}}), HasSubstr("a is given twice"));
  EXPECT_THAT(complaint(Renew{{}, Millis::max()}), HasSubstr("the TTL is"));
  EXPECT_THAT(complaint(Redeem{}), HasSubstr("the TTL is"));
  EXPECT_EQ(reason(ada.send({ada.id, {1}, {1}, Renew{}})), Reason::kInvalid);
  EXPECT_EQ(reason(service.send(List{Bytes(256, 'p')})), Reason::kInvalid);
  EXPECT_EQ(service.machine.fingerprint(), before);
}

TEST_F(Bounds, EveryTruncatedRequestIsRefused) {
  const Bytes body = wire::encode<Request>(Write{ada.id, {1}, {}, Acquire{"a", {}, {1s}}});
  for (std::size_t size = 0; size < body.size(); ++size) {
    EXPECT_EQ(reason(service.send_bytes(body.substr(0, size), ada.caller)), Reason::kInvalid);
  }
}

TEST_F(Bounds, TheLargestRequestFitsADatagram) {
  AcquireAll gang{.terms = {24h, kShared, Bytes(kMaxValue, 'v')}};
  for (char c = 'a'; gang.members.size() < kMaxMembers - 2; ++c) gang.members.push_back({{c}});
  gang.members.push_back({Bytes(kMaxName, 'x')});
  gang.members.push_back({Bytes(kMaxName, 'y')});
  gang.members[0].name.resize(kMaxMemberBytes - 2 * kMaxName - (kMaxMembers - 3), 'z');
  EXPECT_LE(wire::encode<Request>(Write{{kHuge}, {kHuge}, {kHuge}, gang}).size(),
            nopaxos::kMaxRequestBody);
  EXPECT_TRUE(is<GrantedAll>(ada.write(gang)));

  gang.members[0].name += 'z';
  EXPECT_EQ(reason(ada.write(gang)), Reason::kInvalid);
}

TEST_F(Bounds, GetCountsAllSharersAndListsTheOldest) {
  const Bytes name(kMaxName, 'n');
  const Terms terms{24h, kShared, Bytes(kMaxValue, 'v')};
  const Handle oldest = ada.hold(name, terms);
  for (int i = 1; i < kShared; ++i) User(service).hold(name, terms);
  EXPECT_TRUE(is<Busy>(bob.try_acquire(name, terms)));

  const Lease lease = service.get(name);
  EXPECT_EQ(lease.holder_count, kShared);
  EXPECT_EQ(lease.holders.size(), 1U);
  EXPECT_EQ(lease.holders.at(0).token, oldest.token);
  EXPECT_EQ(as<Lease>(service.send(Get{name, oldest.token})).holders.size(), 2U);
}

// A program that reads one answer of a name with few holders must still see them all.
TEST(ManyHolders, AFirstAnswerIsWholeIfItEverWasAndOtherwiseShort) {
  for (const std::size_t value_bytes : {0, 48, 256}) {
    for (const bool inspects : {false, true}) {
      Service old({}, nopaxos::kVersion3);
      Service today;
      const auto page = [&](Service& service, Token after) {
        const Get get{"pool", after};
        return inspects ? as<Inspected>(service.send(Inspect{get})).lease
                        : as<Lease>(service.send(get));
      };
      std::vector<Token> granted;
      while (granted.size() < 60) {
        const Terms terms{1h, kShared, Bytes(value_bytes, 'v')};
        User(old).hold("pool", terms);
        granted.push_back(User(today).hold("pool", terms).token);
        const Lease first = page(today, {});
        EXPECT_EQ(first.holder_count, granted.size());
        if (page(old, {}).holders.size() == granted.size()) {
          EXPECT_EQ(first.holders.size(), granted.size());
        } else {
          EXPECT_EQ(first.holders.size(), value_bytes == 0 ? 5U : 1U);
        }
        std::vector<Token> seen;
        for (Lease next = first; !next.holders.empty(); next = page(today, seen.back())) {
          for (const Holder& holder : next.holders) seen.push_back(holder.token);
        }
        EXPECT_EQ(seen, granted);
      }
      EXPECT_GT(page(old, {}).holders.size() + (inspects ? 1 : 0), page(today, {}).holders.size());
    }
  }
}

TEST_F(Bounds, ListPagesThroughAPrefixInOrderWhateverTheSizes) {
  std::vector<Bytes> expected;
  for (std::size_t i = 0; i < 300; ++i) {
    expected.push_back(fmt::format("a-prefix-of-some-length/{:03}{}", i, Bytes(i % 229, 'n')));
    ada.hold(expected.back(), {1s, kExclusive, Bytes(i % (kMaxValue + 1), 'v')});
  }
  for (const char* other : {"a", "a-prefix-of-some-length", "a-prefix-of-some-length0", "b"}) {
    ada.hold(other);
  }
  EXPECT_EQ(list_all(service, "a-prefix-of-some-length/"), expected);
  EXPECT_EQ(list_all(service, "").size(), 304U);
  EXPECT_THAT(list_all(service, "b"), ElementsAre("b"));
}

TEST_F(Bounds, ListCrossesExpiredNamesInBoundedSteps) {
  for (int i = 0; i < 2000; ++i) ada.hold(fmt::format("dead/{}", i), {100ms});
  ada.hold("live");
  service.pass(100ms - 1us);
  service.pass(1us);  // The sweep is paced by lease time, so it has hardly begun.

  EXPECT_THAT(as<Page>(service.send(List{})).leases, IsEmpty());
  EXPECT_THAT(list_all(service, ""), ElementsAre("live"));
}

TEST(FullTables, RefuseClearlyAndRecover) {
  Service service({.max_leases = 3, .max_waiters = 1, .max_clients = 3});
  User ada(service);
  User bob(service);
  User cat(service);
  const auto message = [](Result result) { return as<Failed>(std::move(result)).message; };
  EXPECT_THAT(message(service.send(Register{}, {.credential = {1}})),
              HasSubstr("limit of 3 clients"));

  ada.hold("a");
  const Handle waiter = bob.queue("a");
  EXPECT_THAT(message(cat.write(Acquire{"a", {}, {1s}, 1s})), HasSubstr("limit of 1 waiters"));
  const AcquireAll pair{{{"b"}, {"c"}}, {1s}};
  EXPECT_THAT(message(ada.write(pair)), HasSubstr("limit of 3 leases"));

  ada.release(waiter);
  EXPECT_TRUE(is<GrantedAll>(ada.write(pair)));
  EXPECT_EQ(reason(ada.try_acquire("d")), Reason::kFull);
}

TEST(FullTables, AClientFromTheHoldersReserveTakesNoNewLeaseAndNobodysPlace) {
  Service service({.max_clients = 2});
  User ada(service);
  const Handle lease = ada.hold("a", {1h});
  const nopaxos::Caller bob{{++service.last_unique}, {1}};
  const nopaxos::Caller script{{++service.last_unique}, {1}};
  const ClientId bobs = std::get<Registered>(service.send(Register{}, bob)).client;
  const ClientId id = std::get<Registered>(service.send(RegisterHolder{{}, lease}, script)).client;
  RequestNumber number;
  const auto write = [&](Service& to, const Operation& operation) {
    return to.send(Write{id, ++number, {}, operation}, script);
  };
  const Acquire acquire{"b", {7}, {1h}};
  EXPECT_TRUE(is<Renewed>(write(service, Renew{lease})));
  EXPECT_TRUE(is<Failed>(write(service, acquire)));

  Service copy({.max_clients = 2});
  ASSERT_TRUE(restore_into(copy.machine, snapshot_of(service.machine)));
  EXPECT_EQ(copy.machine.fingerprint(), service.machine.fingerprint());

  service.send(Goodbye{bobs}, bob);
  const ClientId again = std::get<Registered>(service.send(Register{{1}}, bob)).client;
  EXPECT_TRUE(is<Failed>(write(service, acquire)));
  service.send(Goodbye{again}, bob);
  EXPECT_TRUE(is<Granted>(write(service, acquire))) << "it takes the place that is free";
  EXPECT_FALSE(is<Registered>(service.send(Register{{2}}, bob)));
}

TEST(FullTables, HaveABoundedReserveOfClientsForLiveHandlesAndAnotherForOperators) {
  Service service({.max_clients = 1});
  User ada(service);
  const Handle lease = ada.hold("a", {1h});
  const Handle expired = ada.hold("b", {1s});
  service.pass(2s);
  const auto enroll = [&](const Request& request, nopaxos::Credential key) {
    return is<Registered>(service.send(request, {{++service.last_unique}, key}));
  };
  EXPECT_FALSE(enroll(RegisterHolder{{}, expired}, {1}));
  EXPECT_FALSE(enroll(RegisterHolder{{}, {lease.token, expired.secret}}, {1}));
  for (std::size_t i = 0; i < kHoldersReserve; ++i)
    ASSERT_TRUE(enroll(RegisterHolder{{}, lease}, {1}));
  EXPECT_FALSE(enroll(RegisterHolder{{}, lease}, {1}));
  for (std::size_t i = 0; i < kOperatorsReserve; ++i) ASSERT_TRUE(enroll(Register{}, kOperator));
  EXPECT_FALSE(enroll(Register{}, kOperator));

  Service copy({.max_clients = 1});
  EXPECT_TRUE(restore_into(copy.machine, snapshot_of(service.machine)));
}

}  // namespace
}  // namespace tidelock::leases
