// Any k of some names: see AcquireSome.
#include <fmt/core.h>

#include <random>

#include "leases/admission/secrets.h"
#include "leases/admission/validation.h"
#include "leases/operations/versions.h"
#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

class SomeNames : public Story {
 protected:
  static AcquireSome some(User& user, std::vector<Bytes> names, std::size_t count,
                          const Terms& terms = {10s}) {
    AcquireSome asked{{std::move(names)}, {}, terms};
    while (asked.secrets.size() < count) asked.secrets.push_back(user.new_secret());
    return asked;
  }
  static std::vector<Bytes> take(User& user, const AcquireSome& asked) {
    const std::vector tokens = as<GrantedAll>(user.write(asked)).tokens;
    std::vector<Bytes> won;
    for (std::size_t i = 0; i < tokens.size(); ++i) {
      if (tokens[i] == Token{}) continue;
      EXPECT_TRUE(is<Renewed>(user.write(Renew{{tokens[i], asked.secrets.at(won.size())}})));
      won.push_back(asked.candidates.names[i]);
    }
    return won;
  }
  static std::vector<Bytes> machines(std::size_t count) {
    std::vector<Bytes> names;
    while (names.size() < count) names.push_back(fmt::format("zone-a/machine/{:04}", names.size()));
    return names;
  }
};

TEST_F(SomeNames, ItTakesTheFirstThatAreFreeAndPassesNoWaiterOrCordon) {
  bob.hold("held");
  ada.hold("own");
  bob.write(Cordon{"cordoned", "repair"});
  const Handle awaited = bob.hold("awaited");
  cat.queue("awaited");
  bob.release(awaited);
  EXPECT_THAT(take(ada, some(ada, {"z", "held", "own", "cordoned", "awaited", "a", "m"}, 2)),
              ElementsAre("z", "a"));
  EXPECT_EQ(service.get("m").holder_count, 0);
}

TEST_F(SomeNames, WithTooFewFreeItTakesNone) {
  for (const char* name : {"b", "c"}) bob.hold(name);
  EXPECT_EQ(as<Busy>(ada.write(some(ada, {"a", "b", "c", "d"}, 3))).lease.name, "c");
  EXPECT_EQ(service.machine.census().leases, 2);
}

TEST_F(SomeNames, InDoubtItIsARivalOnlyIfItNeedsToBe) {
  const Handle unheard = bob.hold("first", {3s});
  const auto ask_for_ten_seconds = [&](std::size_t count) {
    for (int step = 0; step < 500; ++step) {
      service.machine.note_doubt();
      service.pass(kTick);
      const AcquireSome asked = some(ada, {"first", "second"}, count);
      const Result result = ada.write(asked);
      if (is<GrantedAll>(result))
        ada.release({as<GrantedAll>(result).tokens[1], asked.secrets.back()});
    }
  };
  ask_for_ten_seconds(1);
  EXPECT_TRUE(service.validate("first", unheard.token));
  ask_for_ten_seconds(2);
  EXPECT_FALSE(service.validate("first", unheard.token));
}

TEST_F(SomeNames, OnlyWhatItTakesCountsAgainstAQuotaButEveryNameNeedsTheRight) {
  const Policy policy{{{Right::kHold, "zone-a/"}}, {.leases = 2}};
  User team(service,
            as<Principal>(ada.write(Administer{"team", Administer::Add{policy, 1}})).credential);
  EXPECT_EQ(reason(team.write(some(team, {"zone-a/x", "zone-b/x"}, 1))), Reason::kDenied);
  EXPECT_EQ(reason(team.write(some(team, machines(64), 3))), Reason::kFull);
  EXPECT_EQ(take(team, some(team, machines(64), 2)).size(), 2);
}

TEST_F(SomeNames, EachLimitIsNamedAndTheLargestCallFitsARequest) {
  const auto refusal = [&](std::vector<Bytes> names, std::size_t count) {
    return find_problem(Operation(some(ada, std::move(names), count)), {}).value_or("");
  };
  EXPECT_THAT(refusal(machines(65), 1), HasSubstr("1 to 64"));
  EXPECT_THAT(refusal(machines(64), 17), HasSubstr("from 1 to 16"));
  EXPECT_THAT(refusal(machines(3), 4), HasSubstr("from 1 to 3"));
  EXPECT_THAT(refusal(machines(3), 0), HasSubstr("from 1 to 3"));
  EXPECT_THAT(refusal({"a", "b", "a"}, 1), HasSubstr("given twice"));
  EXPECT_THAT(refusal({"a", "b c"}, 1), HasSubstr("without spaces"));

  std::vector<Bytes> names;
  for (char first = 'a'; names.size() < 16; ++first) names.emplace_back(41, first);
  names.back().append(11, 'x');
  const Terms terms{1h, kShared, Bytes(kMaxValue, 'v')};
  EXPECT_TRUE(is<GrantedAll>(ada.write(Relay{some(ada, names, 16, terms), {}, {}, Bytes(16, 1)})));
  names.back() += 'x';
  EXPECT_THAT(refusal(names, 1), HasSubstr("701 bytes"));
}

TEST_F(SomeNames, ItsNamesHaveOneEncodingAndItsSecretsAreHashed) {
  const AcquireSome asked = some(ada, {"gpu/1", "gpu/10", "gpu", "cpu"}, 2);
  const Bytes request = wire::encode<Request>(Write{.operation = asked});
  Bytes buffer;
  const ByteView hashed = hash_secrets(
      request, [](std::uint64_t word) { return ~word; }, buffer);
  const auto logged =
      std::get<AcquireSome>(std::get<Write>(wire::decode<Request>(hashed).value()).operation);
  EXPECT_EQ(logged.candidates.names, asked.candidates.names);
  EXPECT_EQ(logged.secrets.at(1).value, ~asked.secrets[1].value);

  using namespace std::string_view_literals;
  EXPECT_TRUE(wire::decode<Candidates>("\2\0\1a\1\1b"sv));
  EXPECT_FALSE(wire::decode<Candidates>("\2\0\1a\0\2ab"sv));
  EXPECT_FALSE(wire::decode<Candidates>("\2\0\1a\2\1b"sv));
}

// Each scheduler chooses from a view of the pool in which none of the others has acted.
TEST_F(SomeNames, FortySchedulersEachGetEightOfAThousandMachines) {
  std::mt19937 random(1);
  std::vector pool = machines(1000);
  for (int scheduler = 0; scheduler < 40; ++scheduler) {
    User user(service);
    std::ranges::shuffle(pool, random);
    EXPECT_EQ(take(user, some(user, {pool.begin(), pool.begin() + 32}, 8)).size(), 8);
  }
  EXPECT_EQ(service.machine.census().names, 320);
}

TEST(SomeNamesAtVersion3, AreMalformedAsForTheLastRelease) {
  Service service({}, nopaxos::kVersion3);
  const Result result = User(service).write(AcquireSome{{{"a", "b"}}, {{1}}, {1s}});
  EXPECT_EQ(as<Failed>(result).message, kMalformedRequest);
}

}  // namespace
}  // namespace tidelock::leases
