// A log is never filled from another history's, nor taken for one.
#include <gtest/gtest.h>

#include "nopaxos/snapshots/log_fetch.h"
#include "nopaxos/snapshots/snapshot_fetch.h"
#include "nopaxos/views/adoption.h"

namespace tidelock::nopaxos {
namespace {

// An empty replica's surroundings, which do nothing.
class Histories : public testing::Test, Network, Wal, protected SnapshotStore {
 protected:
  Context context{.network = *this};
  LogStore log_store{*this, {}, {}};
  std::optional<Prefix> draft;

 private:
  void send(Node, const Message&) override {}
  void multicast(const Message&) override {}
  bool ready() const override { return true; }
  WriteNumber write(const HardState&, Slot, std::span<const LoggedEntry* const>) override {
    return {};
  }
  WriteNumber synced() const override { return {}; }
  void set_vouchers(const ReplicaSet& /*vouchers*/) override {}
  void trim(Slot) override {}
  WalSpace space() const override { return {.bound = 1 << 20}; }
  std::shared_ptr<Snapshot> latest() override { return nullptr; }
  void begin(const Prefix& prefix) override { draft = prefix; }
  void append(ByteView) override {}
  void publish() override {}
  bool publishing() const override { return false; }
};

// A fetch that began in an earlier view can end while the log of this one is being adopted.
TEST_F(Histories, ASnapshotOfAnotherSetOfDisksDoesNotPassForAViewsLog) {
  Adoption stranger(context, log_store, 1, {{5}, {55}}, Digest{1});
  Adoption kin(context, log_store, 1, {{5}, {55}}, Digest{2});
  log_store.note_snapshot({.mark = {{9}, {99}}, .birth = {2}}, {});
  EXPECT_FALSE(stranger.advance());
  EXPECT_TRUE(kin.advance());
}

TEST_F(Histories, ALaggardTakesFromItsDonorOnlyCommittedEntriesThatContinueItsLog) {
  LogFetch fetch(context, log_store, 1, 1s);
  fetch.need({2}, {9});
  ASSERT_FALSE(fetch.advance(false));
  const Mark first = log_store.log().tip().extended_by(NoOp{}).mark;
  for (const bool committed : {false, true}) {
    fetch.receive({first, committed, NoOp{}});
    EXPECT_FALSE(fetch.advance(false));
    EXPECT_EQ(log_store.sync_point(), Slot{committed ? 1U : 0U});
  }
  fetch.receive({{{2}, {55}}, true, NoOp{}});
  EXPECT_TRUE(fetch.advance(false));
  EXPECT_EQ(log_store.log().end(), Slot{1});
}

// One that enters a history knows its origin, but not yet its birth.
TEST_F(Histories, AReplicaThatEntersOneTakesNoSnapshotOfALaterOne) {
  const Slot origin{100};
  SnapshotFetch fetch(context, log_store, *this, origin, {}, {origin, origin}, {});
  const ReplicaIndex donor = context.donor(0, log_store.view().leader);
  fetch.receive(donor, SnapshotOffer{.prefix = {.mark = {{200}}, .origin = {200}, .birth = {2}}});
  EXPECT_FALSE(draft);
  fetch.receive(donor, SnapshotOffer{.prefix = {.mark = {origin}, .origin = origin, .birth = {1}}});
  EXPECT_TRUE(draft);
}

}  // namespace
}  // namespace tidelock::nopaxos
