// Gangs that began at cluster version 2 go on after `upgrade finalize`.
#include <deque>
#include <random>

#include "unit/leases/gangs.h"

namespace tidelock::leases {
namespace {

void configure(Service& service, nopaxos::ClusterVersion version) {
  nopaxos::ClusterConfig config = first_config(support::with_long_leases({}));
  config.version = version;
  service.machine.configure(config);
}

TEST(GangsAtVersion2, OverlappingOnesAreGrantedInTheOrderOfTheirLastParts) {
  using enum GangStage;
  Service service({}, nopaxos::kVersion2);
  User ada(service);
  std::mt19937 random(1);
  std::deque<Job> jobs;
  std::vector<std::pair<Job*, GangStep::Add>> parts;
  for (int i = 0; i < 12; ++i) {
    std::vector<Bytes> names;
    std::ranges::sample(machines(1000), std::back_inserter(names), 400, random);
    Job& job = jobs.emplace_back(ada, fmt::format("job/{}", i), names);
    job.begin(1h);
    for (const GangStep::Add& part : job.plan.parts) parts.emplace_back(&job, part);
  }
  std::ranges::shuffle(parts, random);
  std::vector<Job*> arrivals;
  for (const auto& [job, part] : parts) {
    if (as<GangState>(job->step(part)).stage != kFilling) arrivals.push_back(job);
  }
  ASSERT_EQ(arrivals.size(), jobs.size());
  for (; !arrivals.empty(); arrivals.erase(arrivals.begin())) {
    service.pass(3 * kTick);
    for (std::size_t i = 1; i < arrivals.size(); ++i) ASSERT_EQ(arrivals[i]->confirm(), kWaiting);
    ASSERT_EQ(arrivals.front()->confirm(), kGranting);
    service.pass(kTick);
    ASSERT_EQ(arrivals.front()->confirm(), kHeld);
    ada.release(arrivals.front()->lease);
    ASSERT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
  }
}

// The upgrade meets the first gang being granted or held, and the next two before, while or after
// they join their wait queues. The fourth has half of its names by then, and the last begins
// afterwards.
TEST(GangsInAnUpgrade, AreGrantedInTheirOrderWhereverItMeetsThem) {
  using enum GangStage;
  for (Millis pause = 0ms; pause <= 14ms; pause += 2ms) {
    SCOPED_TRACE(pause.count());
    Service service({}, nopaxos::kVersion2);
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
    std::erase(order, 4);  // It passes those that were not queued yet.
    EXPECT_THAT(order, ElementsAre(0, 1, 2, 3));
  }
}

}  // namespace
}  // namespace tidelock::leases
