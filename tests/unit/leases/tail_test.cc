// What an accepted loss makes of the writes that may or may not have been committed.
#include "leases/tails/tail.h"

#include "leases/logged_limits.h"
#include "leases/operations/events.h"
#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

// The parameter says whether the source has led, and so has executed its own tail.
class Tails : public Story, public testing::WithParamInterface<bool> {
 protected:
  static constexpr Limits kAfterTheLoss{.counts_from = 1'000'000, .grants_from = 2s};

  Tails() { service.machine.configure(committed); }

  static void log(TailReader& reader, nopaxos::Credential by, const Operation& operation) {
    const Bytes body = wire::encode(Request(Write{{1}, {9}, {8}, operation}));
    reader.read(nopaxos::Request{{{}, by}, {}, body});
  }
  void log_at_source(const Operation& operation) {
    log(source, kOperator, operation);
    if (GetParam()) {
      EXPECT_FALSE(is<Failed>(ada.write(operation)));
    }
  }
  [[nodiscard]] nopaxos::ClusterConfig after(nopaxos::ClusterConfig config, auto change) const {
    LoggedLimits limits = logged_limits(config).value();
    change(limits);
    config.limits = wire::encode(limits);
    ++config.number;
    return config;
  }
  Holds start_over() {
    std::vector tails{source.tail(), other.tail()};
    tails.front().accounts = service.machine.principals();
    const Holds holds =
        wire::decode<Holds>(wire::encode(holds_for(tails, fresh_serial(5, 5)))).value();
    EXPECT_TRUE(restore_into(
        service.machine, service.machine.successor_snapshot(
                             kAfterTheLoss, LeaseMachine::Keys::kKept, {}, holds.config, &holds)));
    service.machine.begin_session();
    return holds;
  }
  Principal add(const Bytes& name, Right right, const Bytes& prefix = "") {
    return as<Principal>(ada.write(Administer{name, Administer::Add{{{{right, prefix}}}}}));
  }
  Principal principal(const Bytes& name) {
    const std::vector<Principal> all = service.machine.principals();
    return all.at(std::ranges::find(all, name, &Principal::name) - all.begin());
  }
  bool confirms(const Bytes& name, nopaxos::Credential key) {
    return is<Principal>(User(service).write(Administer{name, Administer::ConfirmKey{key}}));
  }
  bool works(nopaxos::Credential key) { return is<Lease>(service.send(Get{"printer"}, {{}, key})); }
  std::optional<Holder> cordon_on(const Bytes& name) {
    Lease lease = service.get(name);
    const std::vector<Holder> listed = lease.holders;
    return take_cordon(lease) ? std::optional(listed.front()) : std::nullopt;
  }

  const nopaxos::ClusterConfig committed = founding_config({});
  TailReader source{committed};
  TailReader other{committed};
};

TEST_P(Tails, EveryNameThatOneCordonsOrUncordonsGetsANewCordon) {
  const Principal admin = add("admin", Right::kAdmin);
  for (const Bytes name : {"lifted", "lifted-elsewhere", "untouched"})
    ada.write(Cordon{name, "old"});
  log_at_source(Uncordon{"lifted"});
  log_at_source(Cordon{"plain", "bad fan"});
  log(other, admin.credential, Uncordon{"lifted-elsewhere"});
  log(other, admin.credential, Relay{Cordon{"relayed"}});
  log(other, admin.credential, Conditional{{"leader", {7}}, Cordon{"conditional"}});
  EXPECT_EQ(start_over().cordons.size(), 5);

  for (const Bytes name : {"lifted", "plain", "lifted-elsewhere", "relayed", "conditional"}) {
    EXPECT_GT(cordon_on(name).value().token, Token{kAfterTheLoss.counts_from}) << name;
  }
  EXPECT_EQ(cordon_on("plain")->value, "held by accept-loss: bad fan");
  EXPECT_EQ(cordon_on("lifted-elsewhere")->value, "held by accept-loss: old");
  EXPECT_EQ(cordon_on("untouched").value().value, "old");

  User dan(service);
  service.pass(3s);
  EXPECT_TRUE(is<Busy>(dan.try_acquire("plain")));
  const Token last = cordon_on("relayed")->token;
  dan.write(Uncordon{"plain"});
  EXPECT_GT(dan.hold("plain").token, last);
}

TEST_P(Tails, ALongReasonIsCutBetweenCharacters) {
  Bytes reason;
  while (reason.size() < kMaxReason) reason += "é";
  log_at_source(Cordon{"printer", reason});
  start_over();
  EXPECT_EQ(cordon_on("printer").value().value, "held by accept-loss: " + reason.substr(0, 106));
}

TEST_P(Tails, EveryPrincipalThatOneChangesHasANewKeyAndNoRights) {
  std::map<Bytes, nopaxos::Credential> keys;
  for (const Bytes name : {"rotated", "widened", "revoked", "elsewhere", "untouched"}) {
    keys[name] = add(name, Right::kRead).credential;
  }
  log_at_source(Administer{"rotated", Administer::Rotate{.grace = 1h, .serial = 77}});
  log_at_source(Administer{"widened", Administer::Edit{.added = {{Right::kAdmin, "a"}}}});
  log_at_source(Administer{"revoked", Administer::Remove{}});
  log_at_source(Administer{"added", Administer::Add{{{{Right::kAdmin, ""}}}, 78}});
  log(other, kOperator, Administer{"elsewhere", Administer::Rotate{}});
  log(other, kOperator, Administer{"untouched", Administer::ConfirmKey{keys["untouched"]}});
  start_over();

  for (const Bytes name : {"rotated", "widened", "revoked", "added", "elsewhere"}) {
    SCOPED_TRACE(name);
    const Principal held = principal(name);
    EXPECT_TRUE(held.policy.permits.empty());
    EXPECT_GE(serial_of(held.credential), fresh_serial(5, 5));
    EXPECT_FALSE(confirms(name, held.previous));
    User(service).write(Administer{name, Administer::Edit{.added = {{Right::kRead, ""}}}});
    EXPECT_TRUE(works(held.credential));
    if (name != "added") {
      EXPECT_FALSE(confirms(name, keys[name]) || works(keys[name]));
    }
  }
  EXPECT_TRUE(confirms("untouched", keys["untouched"]));
  EXPECT_TRUE(works(keys["untouched"]));
}

TEST_P(Tails, WhatWasBoundToBeRefusedHoldsNothing) {
  const Principal admin = add("admin", Right::kAdmin, "own/"), holder = add("holder", Right::kHold);
  log(other, holder.credential, Cordon{"no-right"});
  log(other, admin.credential, Uncordon{"another's"});
  log(other, credential_of(principal_of(admin.credential), 99), Cordon{"own/dead-key"});
  log(other, credential_of(999, 1), Cordon{"no-principal"});
  log(other, kOperator, Cordon{Bytes(1000, 'n')});
  log(other, admin.credential, Administer{"holder", Administer::Remove{}});
  other.read(nopaxos::Request{{{}, kOperator}, {}, "malformed"});
  start_over();
  EXPECT_EQ(service.machine.census().names, 0);
  EXPECT_TRUE(confirms("holder", holder.credential));
}

TEST_P(Tails, ARightMayHaveComeOrGoneInOne) {
  const Principal gains = add("gains", Right::kHold), loses = add("loses", Right::kAdmin);
  log(source, loses.credential, Cordon{"before-the-loss-of-the-right"});
  log_at_source(Administer{"loses", Administer::Remove{}});
  log(other, kOperator, Administer{"gains", Administer::Edit{.added = {{Right::kAdmin, ""}}}});
  log(other, gains.credential, Cordon{"with-a-new-right"});
  log(other, kOperator, Administer{"new", Administer::Add{loses.policy}});
  log(other, credential_of(999, 1), Cordon{"by-a-new-principal"});
  EXPECT_EQ(start_over().cordons.size(), 3);
}

TEST_P(Tails, NoLimitRefusesAHold) {
  other.read(after(committed, [](LoggedLimits& limits) { limits.in_force.max_leases = 10; }));
  for (int i = 0; i < 5000; ++i) log(other, kOperator, Cordon{std::to_string(i % 2500)});
  EXPECT_EQ(other.tail().names.size(), 2500);
  start_over();
  EXPECT_EQ(service.machine.census().names, 2500);
  EXPECT_EQ(service.machine.limits().in_force.max_leases, 10);
}

TEST_P(Tails, OnlyTheLastConfigurationOfALogIsInDoubt) {
  const auto more_room =
      after(committed, [](auto& limits) { limits.in_force.max_leases = 9'000'000; });
  const auto longer = after(more_room, [](LoggedLimits& limits) {
    limits.ttl_ceiling = limits.in_force.max_ttl = 1h;
    limits.in_force.max_wait = 1h;
  });
  source.read(after(committed, [](auto& limits) { limits.in_force.max_clients = 5; }));  // Barred.
  other.read(more_room);
  other.read(longer);
  start_over();
  const LoggedLimits expected{{.max_wait = 1h, .max_leases = 9'000'000}, 1h, true};
  EXPECT_EQ(service.machine.limits(), expected);
  EXPECT_EQ(service.machine.config().number, longer.number);
}

TEST_P(Tails, EveryConfigurationBeyondAHoleIsInDoubt) {
  const auto with_clients = [&](const nopaxos::ClusterConfig& config, std::uint32_t count) {
    return after(config, [&](auto& limits) { limits.in_force.max_clients = count; });
  };
  other.read(
      after(committed, [](auto& limits) { limits.in_force.max_leases = 9'000'000; }));  // Barred.
  other.pass_hole();
  const auto lowered = with_clients(committed, 5000);
  other.read(lowered);
  other.read(with_clients(lowered, 6000));
  start_over();
  EXPECT_EQ(service.machine.limits().in_force, Limits{.max_clients = 5000});
}

TEST_P(Tails, AnEarlierAttemptsSnapshotMentionsWhatDiffers) {
  for (const Bytes name : {"revoked", "rotated", "same"}) add(name, Right::kRead);
  std::vector tails{Tail{.committed = committed, .accounts = service.machine.principals()}};
  ada.write(Administer{"revoked", Administer::Remove{}});
  ada.write(Cordon{"saved-there"});
  log_at_source(Administer{"rotated", Administer::Rotate{}});
  source.read(after(committed, [](auto& limits) { limits.in_force.max_clients = 5000; }));
  start_over();

  const LeaseMachine& first = service.machine;
  tails.push_back(tail_of_snapshot(first.cordons(), first.principals(), first.config()));
  const Holds holds = holds_for(tails, 1);
  EXPECT_THAT(holds.principals, ElementsAre("revoked", "rotated"));
  EXPECT_EQ(holds.cordons.at(0).name, "saved-there");
  EXPECT_EQ(logged_limits(holds.config).value().in_force.max_clients, 5000);
}

TEST_P(Tails, ATtlThatOnlyALaterCeilingAllowsCounts) {
  const Bytes request = wire::encode(Request(Write{{1}, {9}, {8}, Acquire{"printer", {1}, {1h}}}));
  EXPECT_EQ(service.machine.ttl_asked_by(request), 0s);
  EXPECT_EQ(service.machine.ttl_asked_by(request, 2h), 1h);
}

INSTANTIATE_TEST_SUITE_P(, Tails, testing::Bool(),
                         [](auto& info) { return info.param ? "Leader" : "Follower"; });

TEST(TailsOfVersion1, HoldNoNameUnlessOneHasTheUpgrade) {
  TailReader reader({});
  const Bytes body = wire::encode(Request(Write{{1}, {9}, {8}, Cordon{"printer"}}));
  reader.read(nopaxos::Request{{{}, kOperator}, {}, body});
  const Holds before = holds_for(std::vector{reader.tail()}, 1);
  EXPECT_EQ(before.config, nopaxos::ClusterConfig{});
  EXPECT_TRUE(before.cordons.empty());

  reader.read(first_config({}));
  const Holds after = holds_for(std::vector{reader.tail()}, 1);
  EXPECT_EQ(after.config, first_config({}));
  EXPECT_EQ(after.cordons.size(), 1);
}

}  // namespace
}  // namespace tidelock::leases
