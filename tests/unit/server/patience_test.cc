#include "server/proxy/patience.h"

#include <gtest/gtest.h>

#include "nopaxos/settings.h"

namespace tidelock::server {
namespace {

TEST(Patience, BesideItsReplicasAProxyHasNone) {
  EXPECT_EQ(patience_for(0ns), 0ns);
  EXPECT_EQ(patience_for(nopaxos::Settings().linger), 0ns);
}

TEST(Patience, IsAPartOfTheLingerAndShortWhateverASequencerSays) {
  EXPECT_EQ(patience_for(600us), 200us);
  EXPECT_EQ(patience_for(Duration::max()), 250us);
}

}  // namespace
}  // namespace tidelock::server
