// Reports carry these by number or position, so every release must give each the same meaning.
#include "server/reports.h"

#include "golden/golden.h"

namespace tidelock::server {
namespace {

TEST(Golden, TheNumbersInReports) {
  golden::Listing out("reports.txt");
  using enum nopaxos::ReplicaStatus::Phase;
  out.add_values("Phase", {kLeaderless, kChangingView, kCatchingUp, kFollowing, kLeading});
  constexpr std::size_t kReleasedEvents = 30;
  for (std::size_t i = 0; i < kReleasedEvents; ++i) out.text(nopaxos::kEventNames[i], i);
  out.add("Latencies::kBounds", frontend::Latencies::kBounds);
}

}  // namespace
}  // namespace tidelock::server
