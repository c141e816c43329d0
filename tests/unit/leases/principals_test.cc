#include "leases/logged_limits.h"
#include "leases/operations/principal_version.h"
#include "support/known_issue.h"
#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

using Add = Administer::Add;

class Access : public testing::Test {
 protected:
  Principal administer(const Bytes& name, decltype(Administer::change) change) {
    return as<Principal>(root.write(Administer{name, std::move(change)}));
  }
  nopaxos::Credential add(const Bytes& name, Policy policy) {
    return administer(name, Add{std::move(policy)}).credential;
  }
  static Policy holder(Quota quota = {}) { return {{{Right::kHold, "jobs/"}}, quota}; }

  Service service;
  User root{service, kOperator};
};

TEST_F(Access, EachRightIncludesTheLowerOnesAndEndsAtItsPrefix) {
  User ada(service,
           add("ada", {{{Right::kRead, "r/"}, {Right::kHold, "h/"}, {Right::kAdmin, "a/"}}}));
  const auto allowed = [&](const Bytes& prefix) {
    const Bytes name = prefix + "x";
    return std::vector{!is<Failed>(service.send(Get{name}, ada.caller)),
                       !is<Failed>(service.send(List{prefix}, ada.caller)),
                       !is<Failed>(service.send(Validate{name}, ada.caller)),
                       !is<Failed>(service.send(Watch{prefix}, ada.caller)),
                       !is<Failed>(ada.try_acquire(name)),
                       !is<Failed>(ada.write(Revoke{name}))};
  };
  EXPECT_THAT(allowed(""), ElementsAre(false, false, false, false, false, false));
  EXPECT_THAT(allowed("r/"), ElementsAre(true, true, true, true, false, false));
  EXPECT_THAT(allowed("h/"), ElementsAre(true, true, true, true, true, false));
  EXPECT_THAT(allowed("a/"), ElementsAre(true, true, true, true, true, true));
}

TEST_F(Access, ABusyPrincipalLeavesAnothersHistoryOfChanges) {
  service.machine.configure(first_config(support::with_long_leases({.max_changes = 100})));
  User quiet(service, add("quiet", {{{Right::kHold, "quiet/"}}}));
  User busy(service, add("busy", holder()));
  const Watch watch{"quiet/", Revision{service.machine.census().revision}};
  quiet.hold("quiet/1");
  ASSERT_EQ(as<Changes>(service.send(watch, quiet.caller)).changes.size(), 1);
  for (int i = 0; i < 1000; ++i) busy.release(busy.hold("jobs/1"));
  KNOWN_ISSUE(!is<HistoryGone>(service.send(watch, quiet.caller)));
}

TEST_F(Access, AFullTableOfPrincipalsRefusesClearly) {
  for (std::size_t i = 1; i < kMaxPrincipals; ++i) add("team-" + std::to_string(i), holder());
  const auto refusal = as<Failed>(root.write(Administer{"one-more", Add{holder()}}));
  EXPECT_EQ(refusal.reason, Reason::kFull);
  EXPECT_THAT(refusal.message, HasSubstr("limit of 1000 principals"));
}

TEST_F(Access, NoPrincipalGetsTheIdThatFrontendsKeepForKeysNotInForce) {
  constexpr PrincipalId kStrangers = kGeneration - 1;  // As in frontend/stats.h.
  service.machine.configure(first_config({}));
  PrincipalId last = 0;
  for (std::size_t added = 0; added < kGeneration; ++added) {
    const Result result = root.write(Administer{"job", Add{holder()}});
    if (is<Failed>(result)) break;
    last = principal_of(std::get<Principal>(result).credential);
    administer("job", Administer::Remove{});
  }
  EXPECT_EQ(last, kStrangers - 1);
}

TEST_F(Access, ADenialSaysWhoLacksWhatAndChangesNothing) {
  User ada(service, add("runners", holder()));
  const auto denial = as<Failed>(ada.write(AcquireAll{{{"jobs/1"}, {"billing"}}, {1s}}));
  EXPECT_EQ(denial.reason, Reason::kDenied);
  EXPECT_THAT(denial.message, HasSubstr("runners has no right to hold \"billing\""));
  EXPECT_EQ(service.get("jobs/1").holder_count, 0);
}

TEST_F(Access, AHandleNeedsBothItsSecretAndTheRight) {
  const auto runners = add("runners", holder());
  User ada(service, runners), bob(service, runners);
  const Handle adas = ada.hold("jobs/1");
  EXPECT_EQ(reason(bob.write(Release{{adas.token, bob.new_secret()}})), Reason::kGone);
  EXPECT_EQ(reason(bob.write(Renew{{adas.token, bob.new_secret()}})), Reason::kGone);

  const Handle roots = root.hold("billing");
  EXPECT_EQ(reason(bob.write(Release{roots})), Reason::kDenied);
  EXPECT_EQ(reason(bob.write(Release{{roots.token, {}}})), Reason::kGone);
  administer("runners", Administer::Amend{});
  EXPECT_EQ(reason(ada.write(Renew{adas})), Reason::kDenied);
}

TEST_F(Access, OnlyTheClusterKeyManagesPrincipals) {
  User admin(service, add("admins", {{{Right::kAdmin, ""}}}));
  EXPECT_TRUE(is<Revoked>(admin.write(Revoke{"anything"})));
  EXPECT_EQ(reason(admin.write(Administer{"eve", Add{}})), Reason::kDenied);
  EXPECT_EQ(reason(service.send(ListPrincipals{}, admin.caller)), Reason::kDenied);
}

TEST_F(Access, ARotatedKeyWorksForItsGraceAndTheClientKeepsItsIdentity) {
  const auto old_key = add("runners", holder());
  User ada(service, old_key), bob(service, old_key);
  const auto new_key = administer("runners", Administer::Rotate{1s}).credential;
  ada.caller.credential = new_key;
  service.pass(999ms);
  EXPECT_TRUE(is<Granted>(bob.try_acquire("jobs/1")));
  service.pass(1ms);
  EXPECT_EQ(reason(bob.try_acquire("jobs/2")), Reason::kDenied);
  EXPECT_TRUE(is<Granted>(ada.try_acquire("jobs/2")));
  EXPECT_EQ(reason(service.send(Register{}, {{}, new_key + kGeneration})), Reason::kDenied);
}

TEST_F(Access, OnlyTheNamedKeysGraceIsShortenedAndNoneIsLengthened) {
  const auto old_key = add("runners", holder());
  const auto new_key = administer("runners", Administer::Rotate{2s}).credential;
  User ada(service, new_key), bob(service, old_key);
  EXPECT_EQ(administer("runners", Administer::ShortenGrace{new_key, 0s}).grace, 2s);
  EXPECT_EQ(administer("runners", Administer::ShortenGrace{old_key, 1s}).grace, 1s);
  EXPECT_TRUE(is<Granted>(bob.try_acquire("jobs/1")));
  administer("runners", Administer::ShortenGrace{old_key, 0s});
  administer("runners", Administer::ShortenGrace{old_key, 1s});
  EXPECT_EQ(reason(bob.try_acquire("jobs/2")), Reason::kDenied);
  EXPECT_TRUE(is<Granted>(ada.try_acquire("jobs/2")));
}

TEST_F(Access, ASecondRotationDoesNotEndAGraceByAccident) {
  User ada(service, add("runners", holder()));
  const auto rotate = [&](Administer::Rotate how) {
    return root.write(Administer{"runners", how});
  };
  ASSERT_TRUE(is<Principal>(rotate({2s})));
  service.pass(1999ms);
  EXPECT_THAT(as<Failed>(rotate({2s})).message, HasSubstr("works for another 1 s"));
  EXPECT_TRUE(is<Granted>(ada.try_acquire("jobs/1")));
  service.pass(1ms);
  EXPECT_TRUE(is<Principal>(rotate({2s})));
  EXPECT_TRUE(is<Principal>(rotate({.grace = 2s, .force = true})));
  EXPECT_TRUE(is<Principal>(rotate({0s}))) << "a leaked key can always be ended";
}

TEST_F(Access, ARevokedPrincipalsLeaseRunsOutAndItsKeyNeverWorksAgain) {
  User ada(service, add("runners", holder()));
  const Handle lease = ada.hold("jobs/1");
  const Write grant{ada.id, ada.number, {}, Acquire{"jobs/1", lease.secret, {1s}}};
  administer("runners", Administer::Remove{});
  add("runners", holder());

  EXPECT_EQ(as<Granted>(ada.send(grant)).token, lease.token) << "a retry gets the first result";
  EXPECT_THAT(as<Failed>(ada.write(Renew{lease})).message, HasSubstr("revoked"));
  EXPECT_TRUE(is<Busy>(root.try_acquire("jobs/1")));
  service.pass(1s);
  EXPECT_TRUE(is<Granted>(root.try_acquire("jobs/1")));
}

TEST_F(Access, ADeniedWriteStaysDeniedWhenTheRightComesLater) {
  User ada(service, add("runners", {}));
  const Write write{ada.id, {1}, {}, Acquire{"jobs/1", {}, {1s}}};
  EXPECT_EQ(reason(ada.send(write)), Reason::kDenied);
  administer("runners", Administer::Amend{holder()});
  EXPECT_EQ(reason(ada.send(write)), Reason::kDenied);
}

TEST_F(Access, AHandleIsRenewedThoughItsPrincipalIsFarBeyondItsQuotaOfClients) {
  const auto key = add("runners", holder());
  const Handle lease = User(service, key).hold("jobs/1");
  administer("runners", Administer::Amend{holder({.clients = 1})});
  const auto enroll = [&] {
    return is<Registered>(service.send(RegisterHolder{{}, lease}, {{++service.last_unique}, key}));
  };
  for (std::size_t killed = 0; killed < kHoldersReserve; ++killed) ASSERT_TRUE(enroll());
  KNOWN_ISSUE(enroll());
}

TEST_F(Access, ScriptsThatKeepBeingKilledLeaveRoomForTheNextGuest) {
  const auto key = add("runners", holder({.clients = 1}));
  const Handle lease = User(service, key).hold("jobs/1");
  for (std::size_t killed = 0; killed < 3 * std::size_t{kHoldersReserve}; ++killed) {
    const nopaxos::Caller script{{++service.last_unique}, key};
    const Result guest = service.send(RegisterHolder{{}, lease}, script);
    ASSERT_TRUE(is<Registered>(guest)) << killed;
    const Write renewal{as<Registered>(guest).client, {1}, {}, Renew{lease}};
    ASSERT_TRUE(is<Renewed>(service.send(renewal, script)));
    service.pass(25ms);
  }
}

TEST_F(Access, AHandleIsRenewedThoughOtherPrincipalsHaveAllTheGuests) {
  const auto add_holder = [&](const std::string& name) {
    const auto key = add(name, holder({.clients = 1}));
    const Handle lease = User(service, key).hold("jobs/" + name);
    return [this, key, lease] {
      const nopaxos::Caller script{{++service.last_unique}, key};
      return is<Registered>(service.send(RegisterHolder{{}, lease}, script));
    };
  };
  const auto enroll = add_holder("runners");
  ASSERT_TRUE(enroll());
  for (std::size_t guests = 1, others = 0; guests < kSharedGuests; ++others) {
    const auto enroll_other = add_holder(std::to_string(others));
    for (std::size_t i = 0; i < kHoldersReserve && guests < kSharedGuests; ++i, ++guests) {
      ASSERT_TRUE(enroll_other());
    }
  }
  for (std::size_t guests = 1; guests < kOwnGuests; ++guests) EXPECT_TRUE(enroll());
  EXPECT_FALSE(enroll());
  EXPECT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
}

TEST_F(Access, RegistrationsThatNobodyUsesFillAQuotaOnlyForAMoment) {
  const auto key = add("runners", holder({.clients = 3}));
  const auto enroll = [&] { return service.send(Register{}, {{++service.last_unique}, key}); };
  User ada(service, key);
  ada.hold("jobs/1");
  for (int i = 0; i < 2; ++i) EXPECT_EQ(as<Registered>(enroll()).idle_limit, kCrowdedIdle);
  service.pass(kCrowdedIdle - 1s);
  EXPECT_EQ(reason(enroll()), Reason::kFull);
  service.pass(2s);
  EXPECT_TRUE(is<Registered>(enroll()));
  service.pass(1min);
  EXPECT_TRUE(is<Granted>(ada.try_acquire("jobs/2"))) << "one write earns the usual idle limit";
}

TEST_F(Access, AnEditChangesOnlyWhatItNamesWhateverHasChangedSinceTheRead) {
  const Principal seen = administer("runners", Add{holder()});
  Policy later = holder({.clients = 5, .leases = 6});
  later.permits.push_back({Right::kRead, "new/"});
  administer("runners", Administer::Amend{later});
  const auto edit = [&](const Administer::Edit& change) {
    return root.write(based_on(seen, change));
  };

  User(service, seen.credential).hold("jobs/1");
  Administer::Edit change{{"jobs/"}, {{Right::kAdmin, "new/"}}, 0b10, {.leases = 7}};
  EXPECT_THAT(as<Failed>(edit(change)).message, testing::HasSubstr("--force"));
  change.force = true;
  const Policy now = as<Principal>(edit(change)).policy;
  EXPECT_EQ(wire::encode(now), wire::encode(Policy{change.added, {.clients = 5, .leases = 7}}));
  EXPECT_THAT(as<Failed>(edit(change)).message, testing::HasSubstr("has no right"));
  EXPECT_THAT(as<Failed>(edit({.quotas_set = 0b1000, .quota = {.rate = 0}})).message,
              testing::HasSubstr("a rate is zero"));
}

TEST_F(Access, QuotasStopOnePrincipalAndNoOther) {
  const auto key = add("runners", holder({.clients = 1, .leases = 3, .waiters = 1}));
  User ada(service, key);
  const auto message = [](Result result) { return as<Failed>(std::move(result)).message; };
  EXPECT_THAT(message(service.send(Register{}, {{999}, key})), HasSubstr("quota of 1 clients"));

  const Handle first = ada.hold("jobs/1");
  root.hold("jobs/a");
  root.hold("jobs/b");
  ada.queue("jobs/a");
  EXPECT_THAT(message(ada.write(Acquire{"jobs/b", {}, {1s}, 1s})), HasSubstr("quota of 1 waiters"));
  const Handle second = ada.hold("jobs/2");
  EXPECT_THAT(message(ada.try_acquire("jobs/3")), HasSubstr("quota of 3 leases"));

  const Token ticket = as<Transferred>(root.write(Transfer{root.hold("jobs/3"), {7}})).ticket;
  EXPECT_EQ(reason(ada.write(Redeem{{ticket, {7}}, {}, 1s})), Reason::kFull);
  ada.release(second);
  EXPECT_TRUE(is<Granted>(ada.write(Redeem{{ticket, {7}}, {}, 1s})));
  EXPECT_TRUE(is<Renewed>(ada.write(Renew{first})));
}

TEST_F(Access, OfTwoChangesToWhatTwoOperatorsSawTheSecondFails) {
  const Principal seen = administer("runners", Add{});
  EXPECT_TRUE(is<Principal>(root.write(based_on(seen, Administer::Amend{holder()}))));
  const Administer second = based_on(seen, Administer::Amend{});
  EXPECT_THAT(as<Failed>(root.write(second)).message, HasSubstr("someone else has just changed"));
  EXPECT_TRUE(is<Granted>(User(service, seen.credential).try_acquire("jobs/1")));
}

TEST_F(Access, AChangeIsMadeOnlyToThePrincipalAndTheStateThatWereRead) {
  const auto refuses = [&](const Principal& seen, const decltype(Administer::change)& change) {
    return is<Failed>(root.write(based_on(seen, change)));
  };
  const auto refuses_all_but_removal = [&](const Principal& seen) {
    return refuses(seen, Administer::Amend{}) && refuses(seen, Administer::Rotate{}) &&
           refuses(seen, Administer::ShortenGrace{seen.previous});
  };
  const Principal added = administer("runners", Add{holder()});
  administer("runners", Administer::Remove{});
  const Principal namesake = administer("runners", Add{holder()});
  EXPECT_TRUE(refuses_all_but_removal(added));
  EXPECT_TRUE(refuses(added, Administer::Remove{}));
  const Principal rotated = administer("runners", Administer::Rotate{1s});
  EXPECT_TRUE(refuses_all_but_removal(namesake));

  EXPECT_TRUE(is<Granted>(User(service, rotated.credential).try_acquire("jobs/1")));
  Principal of_lost_writes =
      as<Principal>(root.write(based_on(rotated, Administer::Amend{holder()})));
  of_lost_writes.policy.permits.clear();
  EXPECT_TRUE(refuses(of_lost_writes, Administer::Amend{}));

  // The end of a key does not wait for changes that have no bearing on it.
  EXPECT_FALSE(refuses(rotated, Administer::Rotate{.grace = 0s, .force = true}));
  EXPECT_FALSE(refuses(namesake, Administer::Remove{}));
}

TEST_F(Access, BadChangesAreRefused) {
  const auto refusal = [&](const Administer& change) {
    return as<Failed>(root.write(change)).message;
  };
  EXPECT_THAT(refusal({"default", Add{}}), HasSubstr("already a principal named default"));
  EXPECT_THAT(refusal({"nobody", Administer::Remove{}}), HasSubstr("no principal named nobody"));
  EXPECT_THAT(refusal({"a b", Add{}}), HasSubstr("without spaces"));
  EXPECT_THAT(refusal({"a", Add{{std::vector<Permit>(17)}}}), HasSubstr("at most 16"));
  EXPECT_THAT(refusal({"a", Add{holder({.ttl = 99ms})}}), HasSubstr("at least 100 ms"));
  EXPECT_THAT(refusal({"a", Add{holder({.rate = 0})}}), HasSubstr("at least 1"));
}

TEST_F(Access, TheLargestPrincipalsAreListedPageByPage) {
  Policy wide{std::vector(kMaxPermits, Permit{{}, Bytes(kMaxPermitBytes / kMaxPermits, 'p')})};
  wide.permits[0].prefix.append(kMaxPermitBytes % kMaxPermits, 'p');
  for (const char letter : {'a', 'b', 'c'}) add(Bytes(kMaxPrincipalName, letter), wide);
  Bytes initials;
  for (Principals page{{{}}, true}; page.more;) {
    page = as<Principals>(service.send(ListPrincipals{page.principals.back().name}));
    for (const Principal& principal : page.principals) initials += principal.name[0];
  }
  EXPECT_EQ(initials, "abcd");
}

TEST_F(Access, ASnapshotKeepsPrincipalsRemovalsAndWhatIsUsed) {
  User ada(service, add("runners", holder({.leases = 1})));
  ada.hold("jobs/1");
  administer("default", Administer::Remove{});
  const std::uint64_t before = service.machine.fingerprint();
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));

  EXPECT_EQ(service.machine.fingerprint(), before);
  EXPECT_EQ(reason(service.send(Register{}, {{}, {1}})), Reason::kDenied);
  EXPECT_EQ(reason(ada.try_acquire("jobs/2")), Reason::kFull);
  EXPECT_EQ(principal_of(add("next", {})), 3);
}

}  // namespace
}  // namespace tidelock::leases
