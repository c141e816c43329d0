#include "leases/urgency.h"

#include <gtest/gtest.h>

#include "wire/codec.h"
#include "wire/limits.h"

namespace tidelock::leases {
namespace {

RequestClass class_of(const Request& request) { return classify(wire::encode(request)).value(); }
RequestClass class_of_write(Operation operation) {
  const std::uint64_t large = std::uint64_t{1} << 61;
  return class_of(Write{{large}, {large}, {large - 1}, std::move(operation)});
}

TEST(Classify, WhatDoesNotDecodeHasNoClass) {
  const Bytes get = wire::encode<Request>(Get{"printer"});
  EXPECT_TRUE(classify(get));
  EXPECT_FALSE(classify(""));
  EXPECT_FALSE(classify(get.substr(0, get.size() - 1)));
  EXPECT_FALSE(classify(get + "x"));
}

TEST(Classify, RenewalsConfirmationsAndReleasesAreUrgentAndCostOne) {
  for (const Operation& operation : {Operation(Renew{}), {Confirm{}}, {Release{}}}) {
    EXPECT_TRUE(class_of_write(operation).urgent);
    EXPECT_EQ(class_of_write(operation).cost, 1);
  }
  EXPECT_FALSE(class_of_write(Acquire{.name = "printer"}).urgent);
  EXPECT_FALSE(class_of(Get{"printer"}).urgent);
}

TEST(Classify, BytesAndWorkCostMore) {
  const auto plain = class_of_write(Acquire{.name = "printer"}).cost;
  EXPECT_GT(class_of_write(Acquire{.name = Bytes(kMaxName, 'n')}).cost, plain);
  EXPECT_GT(class_of_write(AcquireAll{.members = {{"a"}, {"b"}}}).cost, plain);
  EXPECT_GT(class_of(List{}).cost, class_of(Get{"printer"}).cost);
  EXPECT_GT(class_of(Watch{}).cost, class_of(Get{"printer"}).cost);
}

TEST(Classify, TheUsualRateFitsThreeTimesThePeakEvenIfEveryCallIsAnAcquire) {
  const Acquire acquire{"machine/399999", {}, {30s, kExclusive, Bytes(64, 'v')}};
  EXPECT_LE(3 * 250'000 * class_of_write(acquire).cost, kUsualQuota.rate);
}

TEST(Classify, NothingThatFitsADatagramCostsMoreThanTheMaximum) {
  AcquireAll too_many;
  too_many.members.resize(wire::kMaxMessage / 9);
  EXPECT_LE(class_of_write(too_many).cost, kMaxRequestCost);
  EXPECT_LE(class_of_write(Revoke{Bytes(wire::kMaxMessage, 'n')}).cost, kMaxRequestCost);
  EXPECT_LE(class_of(List{Bytes(wire::kMaxMessage, 'n')}).cost, kMaxRequestCost);
}

}  // namespace
}  // namespace tidelock::leases
