// What the history and a holder are told of a lease's end.
#include "leases/operations/failures.h"
#include "leases/streams/streams.h"
#include "support/known_issue.h"
#include "unit/leases/harness.h"

namespace tidelock::leases {
namespace {

// Of each change that has any.
std::vector<std::pair<Millis, bool>> circumstances(Service& service) {
  std::vector<std::pair<Millis, bool>> all;
  const ReadRange range{Subject::kChanges, "", position_of({})};
  for_each_record(as<Piece>(service.send(range)).records, [&](ByteView record) {
    EXPECT_TRUE(decode_change(record));
    if (const auto found = circumstances_in(record))
      all.emplace_back(found->unrenewed, found->preempted);
  });
  return all;
}

std::vector<Token> revoked_ends(Service& service) {
  std::vector<Token> tokens;
  const ReadRange range{Subject::kChanges, "", position_of({})};
  for_each_record(as<Piece>(service.send(range)).records, [&](ByteView record) {
    if (is_revoked_end(record)) tokens.push_back(decode_change(record).value().change.token);
  });
  return tokens;
}

using Why = Story;

TEST_F(Why, TheEndOfARevokedLeaseSaysSoThroughASnapshot) {
  const Handle released = ada.hold("printer");
  const Handle expired = ada.hold("scanner");
  ada.write(Release{ada.hold("plotter")});
  ada.hold("copier");
  bob.write(Revoke{"printer"});
  bob.write(Revoke{"scanner"});
  ada.write(Release{released});
  service.pass(1min);
  const std::uint64_t before = service.machine.fingerprint();
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  EXPECT_EQ(service.machine.fingerprint(), before);
  EXPECT_THAT(revoked_ends(service), ElementsAre(released.token, expired.token));
}

TEST(WhyAtVersion4, TheEndOfARevokedLeaseIsAsAnyOther) {
  Service service({}, nopaxos::kVersion4);
  User ada(service);
  ada.hold("scanner");
  ada.write(Revoke{"scanner"});
  service.pass(1min);
  EXPECT_THAT(circumstances(service), testing::SizeIs(1));
  EXPECT_THAT(revoked_ends(service), IsEmpty());
}

TEST_F(Why, AnExpiryCountsFromALastRenewalThatAskedForAnotherTtl) {
  ada.write(Renew{ada.hold("printer", {3s}), 5s});
  service.pass(5s);
  ASSERT_THAT(circumstances(service), testing::SizeIs(1));
  KNOWN_ISSUE(circumstances(service)[0].first == 5s);
}

TEST_F(Why, AnExpirySaysHowLongTheLeaseWentUnrenewedThroughDoubtAndASnapshot) {
  const Handle lease = ada.hold("printer", {3s});
  service.pass(1s);
  ada.write(Renew{lease});
  service.pass(3s);
  ada.hold("scanner", {3s});
  while (!is<Granted>(bob.try_acquire("scanner", {1min}))) {
    service.machine.note_doubt();
    service.pass(kTick);
  }
  const Millis in_doubt = std::chrono::floor<Millis>(service.clock - 4s);
  ASSERT_GT(in_doubt, 4s);
  const std::uint64_t before = service.machine.fingerprint();
  ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  EXPECT_EQ(service.machine.fingerprint(), before);
  EXPECT_THAT(circumstances(service),
              ElementsAre(std::pair(3000ms, false), std::pair(in_doubt, false)));
}

TEST_F(Why, APreemptionIsToldFromARevocation) {
  const Handle revoked = ada.hold("printer");
  const Handle victim = ada.hold("scanner");
  cat.queue("printer");
  bob.write(Preempt{{"scanner", bob.new_secret(), {1s}, 1min}});
  bob.write(Revoke{"printer"});
  EXPECT_FALSE(is_preempted(as<Failed>(ada.write(Renew{revoked}))));
  const Failed told = as<Failed>(ada.write(Renew{victim}));
  EXPECT_TRUE(told.reason == Reason::kRevoked && is_preempted(told));
  EXPECT_THAT(circumstances(service), ElementsAre(std::pair(0ms, true)));
}

TEST(WhyAtVersion3, NothingIsAdded) {
  Service service({}, nopaxos::kVersion3);
  User ada(service);
  User bob(service);
  const Handle victim = ada.hold("scanner");
  bob.write(Preempt{{"scanner", bob.new_secret(), {1s}, 1min}});
  EXPECT_FALSE(is_preempted(as<Failed>(ada.write(Renew{victim}))));
  service.pass(2s);
  EXPECT_THAT(circumstances(service), IsEmpty());
}

}  // namespace
}  // namespace tidelock::leases
