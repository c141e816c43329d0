#include "bench/load/token_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "bench/plan/draws.h"

namespace tidelock::bench {
namespace {

TEST(TokenTable, AgreesWithAMapAtEverySize) {
  Random random = random_for(1, {});
  for (const std::uint64_t tokens : {1, 2, 5, 40, 3000}) {
    TokenTable<int> table;
    std::map<leases::Token, int> model;
    for (int step = 0; step < 20'000; ++step) {
      const leases::Token token{random() % tokens};
      const auto known = model.find(token);
      ASSERT_EQ(table.find(token) != nullptr, known != model.end());
      if (random() % 3 > 0) {
        table[token] = model[token] = step;
      } else if (known == model.end()) {
        ASSERT_EQ(table.take(token), std::nullopt);
      } else {
        ASSERT_EQ(table.take(token), model.extract(known).mapped());
      }
    }
    std::map<leases::Token, int> listed;
    for (const leases::Token token : table.tokens()) listed[token] = *table.find(token);
    EXPECT_EQ(listed, model);
  }
}

}  // namespace
}  // namespace tidelock::bench
