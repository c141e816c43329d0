#include "config/held_members.h"

#include <gmock/gmock.h>

#include "config/members.h"
#include "config/proxy_record.h"

namespace tidelock::config {
namespace {

using nopaxos::ClusterConfig;
using testing::ElementsAre;

class MembersAfterALoss : public testing::Test {
 protected:
  [[nodiscard]] ClusterConfig changed(std::uint64_t version, const auto& change) const {
    ClusterConfig config{.members = seed_members({}, founders)};
    config.members.group.version = {version};
    change(config.members);
    return config;
  }
  [[nodiscard]] ClusterConfig without_proxy(std::uint64_t version, std::uint8_t index) const {
    return changed(version, [&](nopaxos::MemberList& list) {
      ProxyRecord record(list);
      record.remove(index, founders.proxies[index]);
      record.store_in(list);
      list.removed_proxies = 1U << index;
      list.proxies &= ~list.removed_proxies;
    });
  }
  [[nodiscard]] ClusterConfig without_sequencer(std::uint64_t version, std::uint8_t index) const {
    return changed(version, [&](auto& list) { list.sequencers[index] = {{version}}; });
  }

  const Config founders =
      on_one_machine("/etc/tidelock", net::Address::resolve("127.0.0.1:7400"), 3);
};

TEST_F(MembersAfterALoss, WhatAnyLogRemovesStaysRemovedThoughTheFileListsIt) {
  const std::vector possible{ClusterConfig{}, without_proxy(5, 0), without_proxy(6, 2),
                             without_sequencer(7, 1)};
  const HeldMembers held = hold_members({}, possible, founders);
  EXPECT_THAT(held.removed, ElementsAre("proxy 0", "proxy 2", "sequencer 1"));
  EXPECT_EQ(held.list.removed_proxies, 0b101);
  EXPECT_EQ(held.list.proxies, 0b010);
  EXPECT_TRUE(ProxyRecord(held.list).has_removed(0, founders.proxies[0], {}));
  EXPECT_TRUE(ProxyRecord(held.list).has_removed(2, founders.proxies[2], {}));
  EXPECT_EQ(held.list.sequencers[1].address, "");
}

TEST_F(MembersAfterALoss, AChangeThatTheFileHasIsNotInDoubt) {
  const std::vector possible{ClusterConfig{}, without_proxy(5, 1)};
  const HeldMembers held = hold_members({}, possible, with_members(founders, possible[1].members));
  EXPECT_THAT(held.removed, ElementsAre());
  EXPECT_EQ(held.list.removed_proxies, 0b010);
}

TEST_F(MembersAfterALoss, AnAdditionInDoubtIsNotMade) {
  const std::vector possible{ClusterConfig{}, changed(5, [](nopaxos::MemberList& list) {
                               list.proxies |= 0b1000;
                               list.sequencers[2] = {{5}, "new.example:1", "new.example:2"};
                             })};
  EXPECT_EQ(hold_members({}, possible, founders).list, seed_members({}, founders));
}

TEST_F(MembersAfterALoss, OneSequencerIsLeft) {
  const std::vector possible{ClusterConfig{}, without_sequencer(5, 0), without_sequencer(6, 1)};
  EXPECT_THAT(hold_members({}, possible, founders).removed, ElementsAre("sequencer 0"));
}

}  // namespace
}  // namespace tidelock::config
