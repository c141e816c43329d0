#include "monitor/busiest.h"

#include <gmock/gmock.h>

namespace tidelock::monitor {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

frontend::Host ipv4(std::uint8_t last) {
  return {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 10, 0, 0, last};
}

TEST(Busiest, AHostThatIsLastAtEachProxyCanBeFirstOverAll) {
  server::ClusterStatus status;
  for (std::uint8_t proxy = 0; proxy < 3; ++proxy) {
    std::vector<frontend::Usage>& hosts =
        status.proxies.emplace_back(std::in_place)->frontend.stats.busiest_hosts;
    for (std::uint8_t i = 0; i < 4; ++i) hosts.push_back({2, ipv4(4 * proxy + i), 100});
    hosts.push_back({2, ipv4(200), 50});
  }
  const Busiest busiest = busiest_in(status, {});
  EXPECT_EQ(busiest.hosts.size(), frontend::kBusiest);
  EXPECT_THAT(busiest.hosts.front(), FieldsAre("(number 2)", "10.0.0.200", 150, std::nullopt));
}

TEST(Busiest, APrincipalKeepsItsNameThroughARotation) {
  server::ClusterStatus status;
  status.sequencers.emplace_back(std::in_place)->frontend.stats.busiest_principals = {
      {.principal = 2, .rate = 900}, {.principal = frontend::kStrangers, .rate = 5}};
  leases::Principal runners;
  runners.name = "runners";
  runners.credential = {2 + leases::kGeneration};
  runners.policy.quota.rate = 500;
  EXPECT_THAT(busiest_in(status, {runners}).principals,
              ElementsAre(FieldsAre("runners", "", 900, 500U),
                          FieldsAre("(keys not in force)", "", 5, std::nullopt)));
}

}  // namespace
}  // namespace tidelock::monitor
