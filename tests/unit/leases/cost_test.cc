#include "leases/admission/cost.h"

#include <gtest/gtest.h>

#include "leases/operations/operations.h"
#include "wire/codec.h"
#include "wire/limits.h"

namespace tidelock::leases {
namespace {

std::uint32_t cost(const Request& request) { return cost_of(wire::encode(request)); }
std::uint32_t cost_of_write(Operation operation) {
  const std::uint64_t large = std::uint64_t{1} << 61;
  return cost(Write{{large}, {large}, {large - 1}, std::move(operation)});
}

TEST(Cost, WhatDoesNotDecodeCostsTheMaximum) {
  const Bytes get = wire::encode<Request>(Get{"printer"});
  EXPECT_LT(cost_of(get), kMaxRequestCost);
  for (const Bytes& malformed : {Bytes(), get.substr(0, get.size() - 1), get + "x"}) {
    EXPECT_EQ(cost_of(malformed), kMaxRequestCost);
  }
}

TEST(Cost, RenewalsConfirmationsAndReleasesCostOne) {
  for (const Operation& operation : {Operation(Renew{}), {Confirm{}}, {Release{}}}) {
    EXPECT_EQ(cost_of_write(operation), 1);
  }
}

TEST(Cost, BytesAndWorkCostMore) {
  const auto plain = cost_of_write(Acquire{.name = "printer"});
  EXPECT_GT(cost_of_write(Acquire{.name = Bytes(kMaxName, 'n')}), plain);
  EXPECT_GT(cost_of_write(AcquireAll{.members = {{"a"}, {"b"}}}), plain);
  EXPECT_GT(cost(List{}), cost(Get{"printer"}));
  EXPECT_GT(cost(Watch{}), cost(Get{"printer"}));
}

TEST(Cost, TheUsualRateFitsThreeTimesThePeakEvenIfEveryCallIsAnAcquire) {
  const Acquire acquire{"machine/399999", {}, {30s, kExclusive, Bytes(64, 'v')}};
  EXPECT_LE(3 * 250'000 * cost_of_write(acquire), kUsualQuota.rate);
}

TEST(Cost, NothingThatFitsADatagramCostsMoreThanTheMaximum) {
  AcquireAll too_many;
  too_many.members.resize(wire::kMaxMessage / 9);
  EXPECT_LE(cost_of_write(too_many), kMaxRequestCost);
  EXPECT_LE(cost_of_write(Revoke{Bytes(wire::kMaxMessage, 'n')}), kMaxRequestCost);
  EXPECT_LE(cost(List{Bytes(wire::kMaxMessage, 'n')}), kMaxRequestCost);
}

}  // namespace
}  // namespace tidelock::leases
