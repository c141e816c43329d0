#include "bench/load/sizing.h"

#include <gmock/gmock.h>

namespace tidelock::bench {
namespace {

Workload workload_with(const std::string& more) {
  return parse_workload(R"(
    name = "sized"
    seconds = 10
    [[clients]]
    name = "all"
    count = 10000
    keys = { prefix = "row/", count = 1000000 }
    ttl_ms = [1000, 1000]
    clients_per_socket = 1000
  )" + more,
                        "sized.toml");
}

double workers_with(const std::string& more) {
  const Workload workload = workload_with("ops_per_second = 50000\n" + more);
  return workers_for(workload, workload.populations.front());
}

std::uint32_t rows_with(const std::string& more, std::uint32_t members = 1000) {
  const Workload workload = workload_with(more);
  return count_rows(workload, workload.populations.front(), members);
}

TEST(Sizing, AShortClaimIsTwoRequestsAndAWaitIsMore) {
  const double tries = workers_with("mix = { acquire = 1 }");
  const double claims = workers_with("mix = { acquire = 1 }\nhold_ms = [1, 2]");
  EXPECT_GT(claims, 1.5 * tries);
  EXPECT_GT(workers_with("mix = { acquire_wait = 1 }\nhold_ms = [1, 2]"), 1.5 * claims);
}

TEST(Sizing, AtLeastATenthOfEachSocketStaysOnTheLibrary) {
  const std::string readers = "ops_per_second = 1000\nmix = { get = 1 }";
  EXPECT_EQ(rows_with(readers), 900);
  EXPECT_EQ(rows_with(readers, 11), 9);
  EXPECT_EQ(rows_with(readers, 9), 0);
}

TEST(Sizing, WaitersBusyClientsAndHoldersOfManyLeasesAllStayOnTheLibrary) {
  EXPECT_EQ(rows_with("ops_per_second = 1000\nmix = { get = 2, acquire_wait = 1 }"), 0);
  EXPECT_EQ(rows_with("ops_per_second = 2000000\nmix = { get = 1 }"), 0);
  EXPECT_EQ(rows_with("ops_per_second = 20000\nmix = { acquire = 1 }\nauto_renew = true"), 0);
}

TEST(Sizing, PopulationsWithFewSocketsGoToDifferentWorkers) {
  for (std::uint32_t index = 0; index < 6; ++index) {
    const Share worker{index, 6};
    EXPECT_EQ(worker.of(2) + worker.after(2).of(3) + worker.after(2).after(3).of(7), 2);
  }
}

}  // namespace
}  // namespace tidelock::bench
