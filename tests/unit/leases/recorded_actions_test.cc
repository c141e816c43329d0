// H1 and H2: the record has each of an operator's actions, whole, and with its true actor.
#include "unit/leases/finalizing.h"
#include "unit/leases/reloaded_story.h"

namespace tidelock::leases {
namespace {

class RecordedActions : public ReloadedStory {
 protected:
  Result add(const Bytes& name, const Policy& policy) {
    return ada.write(Administer{name, Administer::Add{policy, fresh_serial(1, 1)}});
  }
  std::optional<Action> action_on(const Bytes& subject) {
    for (std::uint64_t after = 0;;) {
      const auto page = as<Actions>(service.send(ListActions{after}));
      const auto found = std::ranges::find(page.actions, subject, &Action::subject);
      if (found != page.actions.end()) return *found;
      if (!page.more) return std::nullopt;
      after = page.actions.back().number;
    }
  }
  Bytes shown_as(nopaxos::Credential key, const Bytes& name) {
    User(service, key).hold(name);
    return as<Inspected>(service.send(Inspect{{name}})).holders.at(0).principal;
  }
};

TEST_F(RecordedActions, NoPrincipalPassesForTheClusterKey) {
  const Bytes cluster_key = shown_as(kOperator, "a");
  ASSERT_EQ(cluster_key, "operator");
  const Result added = add(cluster_key, {{{Right::kHold, ""}}});
  EXPECT_TRUE(is<Failed>(added) || shown_as(as<Principal>(added).credential, "b") != cluster_key);
}

TEST_F(RecordedActions, RevocationsThatChangeNothingPushNoneOut) {
  User team(service, as<Principal>(add("team", {{{Right::kAdmin, "team/"}}})).credential);
  bob.hold("team/pool", {1min, 2});
  cat.hold("team/pool", {1min, 2});
  ASSERT_EQ(as<Revoked>(team.write(Revoke{"team/pool"})).holders, 2);
  ASSERT_TRUE(action_on("team"));
  for (std::size_t i = 0; i < kMaxActions; ++i) {
    ASSERT_TRUE(is<Revoked>(team.write(Revoke{"team/pool"})));
  }
  EXPECT_TRUE(action_on("team").has_value());
}

TEST_F(RecordedActions, ShowAnAdminRightAfterManyLongPrefixes) {
  Policy policy{.quota = kUsualQuota};
  for (const char letter : ByteView("abcdefgh")) {
    policy.permits.push_back({Right::kHold, Bytes(61, letter)});
  }
  policy.permits.push_back({Right::kAdmin, ""});
  ASSERT_TRUE(is<Principal>(add("runners", policy)));
  const Bytes detail = action_on("runners").value().detail;
  ASSERT_THAT(detail, HasSubstr("hold=aaa"));
  EXPECT_TRUE(detail.find("admin=*") != Bytes::npos);
}

TEST_F(RecordedActions, HaveAllOfTheLargestPolicy) {
  Policy policy{.quota = {.clients = kUnlimited - 1}};
  for (std::size_t i = 0; i < kMaxPermits; ++i) {
    const Bytes prefix((kMaxPermitBytes + i) / kMaxPermits, static_cast<char>('a' + i));
    policy.permits.push_back({Right::kAdmin, prefix});
  }
  ASSERT_TRUE(is<Principal>(add(Bytes(kMaxPrincipalName, 'p'), policy)));
  Bytes details;
  for (const std::uint64_t after : {1, 2}) {
    details += as<Actions>(service.send(ListActions{after})).actions.at(0).detail;
  }
  for (const Permit& permit : policy.permits) {
    EXPECT_THAT(details, HasSubstr("admin=" + permit.prefix + "*"));
  }
}

TEST_F(RecordedActions, OfTheClusterKeyOutlastAnyNumberOfAPrincipals) {
  User team(service, as<Principal>(add("team", {{{Right::kAdmin, "team/"}}})).credential);
  bob.hold("team/a");
  for (const Bytes later : {"second", "third"}) {
    for (std::size_t i = 0; i < kMaxActions; ++i) {
      team.queue("team/a");
      ASSERT_EQ(as<WaitQueueCleared>(team.write(ClearWaitQueue{"team/a"})).removed, 1);
    }
    add(later, {});
    reload();
  }
  ASSERT_FALSE(action_on("second"));
  const auto older = as<Actions>(service.send(ListOlderActions{1})).actions;
  EXPECT_THAT(older, ElementsAre(testing::Field(&Action::subject, "team"),
                                 testing::Field(&Action::subject, "second")));
  EXPECT_EQ(reason(service.send(ListOlderActions{}, team.caller)), Reason::kDenied);
}

TEST_F(Finalizing, TellsAPrincipalNamedOperatorFromTheClusterKey) {
  const Administer add{"operator", Administer::Add{{{{Right::kHold, ""}}}, fresh_serial(1, 1)}};
  User namesake(service, as<Principal>(ada.write(add)).credential);
  finalize();
  namesake.hold("a");
  EXPECT_EQ(as<Inspected>(service.send(Inspect{{"a"}})).holders.at(0).principal, "(number 2)");
}

}  // namespace
}  // namespace tidelock::leases
