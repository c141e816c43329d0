// With its names spread, a machine must answer as one lane does, apart from the values of tokens.
#include <gtest/gtest.h>
#include <boost/pfr/core.hpp>

#include <map>

#include "unit/lanes/recording.h"
#include "wire/codec.h"

namespace tidelock::leases {
namespace {

// Replaces each token with its number in the order of first sight, and drops what follows from one.
class Renumbering {
 public:
  Bytes encode(Result result) {
    visit(result);
    return wire::encode(result);
  }

  // Each token's number, in the order of the tokens.
  [[nodiscard]] std::vector<std::size_t> order() const {
    std::vector<std::size_t> order;
    for (const auto& [token, number] : numbers_) order.push_back(number);
    return order;
  }

 private:
  template <class T>
  void visit(T& value) {
    if constexpr (std::same_as<T, Token>) {
      value = {numbers_.try_emplace(value, numbers_.size()).first->second};
    } else if constexpr (std::same_as<T, KeptAlive>) {
      value.sum = 0;
    } else if constexpr (std::same_as<T, RecordSlice>) {  // Of one key.
      Record record;
      if (value.size > 0) record = *wire::decode<Record>(*wire::decode<ByteView>(value.bytes));
      visit(record);
      value = {wire::encode(record)};
    } else if constexpr (std::same_as<T, Recorded>) {
      value.result = encode(wire::decode<Result>(value.result).value());
    } else if constexpr (std::same_as<T, Page>) {  // Longer tokens end a page sooner.
      value = {{value.leases.begin(), value.leases.begin() + std::min(8L, ssize(value.leases))}};
      visit(value.leases);
    } else if constexpr (std::same_as<T, Inspected>) {  // Likewise.
      value.waiters.clear();
      value.holders.resize(std::min<std::size_t>(value.holders.size(), 1));
      value.lease.holders.resize(value.holders.size());
      visit(value.lease);
    } else if constexpr (std::same_as<T, Result>) {
      if (auto* page = std::get_if<GangPage>(&value)) page->attempt = 0;
      auto* failed = std::get_if<Failed>(&value);
      if (failed != nullptr && failed->reason == Failed::Reason::kConditionFailed)
        failed->message.clear();
      std::visit([this](auto& one) { visit(one); }, value);
    } else if constexpr (requires { value.emplace_back(); }) {
      for (auto& each : value) visit(each);
    } else if constexpr (std::is_aggregate_v<T>) {
      boost::pfr::for_each_field(value, [this](auto& field) { visit(field); });
    }
  }

  std::map<Token, std::size_t> numbers_;
};

class SpreadNames : public testing::TestWithParam<Setting> {};

TEST_P(SpreadNames, GetTheAnswersOfOneLaneAndTokensInTheSameOrder) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    const Recording one(GetParam(), seed, /*spread_from=*/1 << 30);
    const Recording spread(GetParam(), seed, /*spread_from=*/10 * (seed - 1));
    Renumbering ones;
    Renumbering spreads;
    for (std::size_t i = 0; i < one.results.size(); ++i) {
      ASSERT_EQ(spreads.encode(spread.results.at(i)), ones.encode(one.results[i]))
          << "seed " << seed << ", answer " << i;
    }
    EXPECT_EQ(spreads.order(), ones.order());
    const Census ours = spread.machine.census();
    const Census theirs = one.machine.census();
    EXPECT_GT(ours.revision, theirs.revision);
    EXPECT_EQ(std::tie(ours.names, ours.leases, ours.waiters),
              std::tie(theirs.names, theirs.leases, theirs.waiters));
    EXPECT_EQ(wire::encode(ours.tally), wire::encode(theirs.tally));
  }
}

INSTANTIATE_TEST_SUITE_P(, SpreadNames, testing::ValuesIn(all_settings()),
                         testing::PrintToStringParamName());

TEST(MixedFleet, GetsEveryKindOfAnswerAndMeetsEachLimit) {
  std::map<std::size_t, int> kinds;
  int held_gangs = 0;
  for (const Setting& setting : all_settings()) {
    int refused = 0;
    for (const Result& result : Recording(setting, 1, 0).results) {
      ++kinds[result.index()];
      const auto* failed = std::get_if<Failed>(&result);
      refused += failed != nullptr && failed->reason == Failed::Reason::kFull ? 1 : 0;
      const auto* gang = std::get_if<GangState>(&result);
      held_gangs += gang != nullptr && gang->stage == GangStage::kHeld ? 1 : 0;
    }
    if (setting.name.ends_with("leases") || setting.name.ends_with("waiters")) {
      EXPECT_GT(refused, 100) << setting.name;
    }
  }
  EXPECT_GT(held_gangs, 3);
  for (const Result& kind : std::vector<Result>{
           Renewed{},   Granted{},     GrantedAll{}, Queued{},     Busy{},
           Released{},  Transferred{}, Revoked{},    Lease{},      Page{},
           Validity{},  Recorded{},    KeptAlive{},  HandedOff{},  AdoptionPending{},
           ValueSet{},  CordonState{}, Inspected{},  GangPage{},   WaitQueueCleared{},
           Committed{}, GuardFailed{}, PartStaged{}, RecordSlice{}}) {
    EXPECT_GT(kinds[kind.index()], 10) << kind.index();
  }
}

}  // namespace
}  // namespace tidelock::leases
