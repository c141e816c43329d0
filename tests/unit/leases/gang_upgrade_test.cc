// Gangs that began at cluster version 2 go on after `upgrade finalize`.
#include <deque>

#include "unit/leases/gangs.h"

namespace tidelock::leases {
namespace {

void configure(Service& service, nopaxos::ClusterVersion version) {
  nopaxos::ClusterConfig config = first_config(support::with_long_leases({}));
  config.version = version;
  service.machine.configure(config);
}

// The upgrade meets the first gang being granted or held, and the next two before, while or after
// they join their lines. The fourth has half of its names by then, and the last begins afterwards.
TEST(GangsInAnUpgrade, AreGrantedInTheirOrderWhereverItMeetsThem) {
  using enum GangStage;
  for (Millis pause = 0ms; pause <= 14ms; pause += 2ms) {
    SCOPED_TRACE(pause.count());
    Service service;
    configure(service, nopaxos::kVersion2);
    User ada(service);
    std::deque<Job> jobs;
    for (int i = 0; i < 5; ++i) jobs.emplace_back(ada, fmt::format("job/{}", i), machines(1000));
    jobs[0].ask();
    service.pass(kTick);
    jobs[3].begin(1h);
    for (std::size_t part = 0; part < 8; ++part) jobs[3].step(jobs[3].plan.parts.at(part));
    ASSERT_EQ(jobs[0].confirm(), kGranting);
    jobs[2].begin(1h);  // At version 2, a gang arrives with its last name.
    jobs[1].ask();
    jobs[2].ask();
    service.pass(pause);

    configure(service, nopaxos::kVersion3);
    jobs[4].ask();
    jobs[3].ask();
    const std::uint64_t fingerprint = service.machine.fingerprint();
    ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
    ASSERT_EQ(service.machine.fingerprint(), fingerprint);

    std::vector<std::size_t> order;
    while (order.size() < jobs.size()) {
      std::vector<std::size_t> granted;
      service.pass(3 * kTick);
      for (std::size_t i = 0; i < jobs.size(); ++i) {
        if (std::ranges::count(order, i) == 0 && jobs[i].confirm() != kWaiting)
          granted.push_back(i);
      }
      ASSERT_EQ(granted.size(), 1);
      Job& job = jobs[order.emplace_back(granted.front())];
      service.pass(kTick);
      ASSERT_EQ(job.confirm(), kHeld);
      ASSERT_EQ(service.machine.census().leases, 1000 + jobs.size() - order.size() + 1);
      ada.release(job.lease);
    }
    std::erase(order, 4);  // It passes those that had no place yet.
    EXPECT_THAT(order, ElementsAre(0, 1, 2, 3));
  }
}

}  // namespace
}  // namespace tidelock::leases
