// The rate at which a gateway takes new keys, whose parties are the callers' hosts.
#include "base/shared_rate.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <tuple>

#include "support/known_issue.h"

namespace tidelock {
namespace {

// The greedy hosts begin one by one, and ask every millisecond. After 10 s, `host` asks once.
bool is_admitted_beside(int greedy_hosts, ByteView host) {
  constexpr Rate kRate{.per_second = 400, .burst = 1000};
  SharedRateLimit limit;
  Instant now{1h};
  for (int round = 0; round < 10'000; ++round) {
    now += 1ms;
    for (int i = 0; i < std::min(greedy_hosts, round); ++i) {
      std::ignore = limit.admit(kRate, std::to_string(i), now);
    }
  }
  return limit.admit(kRate, host, now);
}

TEST(NewKeys, OneIsTakenFromAHostThatAlsoSendsForgedOnes) {
  ASSERT_TRUE(is_admitted_beside(1, "modest"));
  KNOWN_ISSUE(is_admitted_beside(1, "0"));
}

TEST(NewKeys, OneIsTakenThoughManyHostsSendForgedOnes) {
  ASSERT_TRUE(is_admitted_beside(8, "modest"));
  KNOWN_ISSUE(is_admitted_beside(64, "modest"));
}

}  // namespace
}  // namespace tidelock
