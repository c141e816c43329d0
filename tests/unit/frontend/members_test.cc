#include "unit/frontend/rig.h"

namespace tidelock::frontend {
namespace {

struct TellingMembers : Rig {
  TellingMembers() {
    nopaxos::InService in_service{{7}};
    for (std::uint16_t port = 1; port <= nopaxos::kMaxProxies; ++port) {
      in_service.frontends.push_back({Bytes(16, 'p'), port});
    }
    from_sequencer(in_service);
  }
  void hear_standby_at(const nopaxos::Endpoint& endpoint) {
    const nopaxos::HeartbeatReply reply{.padding = wire::encode(endpoint)};
    frontend->from_sequencer(1, {0, session, nopaxos::padded(reply)}, now);
    frontend->advance(now += 20ms);
  }
  void get_answer(Client& client, const Bytes& result = "ok") {
    call(client);
    answer(forwarded().at(0), 1, result);
    frontend->advance(now);
  }

  Client current{11};
};

TEST_F(TellingMembers, AnAnswerBringsTheVotersAndTheFallbacks) {
  get_answer(current);
  EXPECT_EQ(members.value().voters.size(), 5);
  EXPECT_EQ(fallbacks.value().proxies.size(), 16);
}

TEST_F(TellingMembers, AClientLearnsOfANewStandbyThoughItsRouteIsTheSame) {
  get_answer(current);
  current.preamble.route = route.value().digest;
  fallbacks.reset();
  get_answer(current);
  EXPECT_FALSE(fallbacks);

  const nopaxos::Endpoint standby{"ssss", 9};
  hear_standby_at(standby);
  get_answer(current);
  EXPECT_EQ(fallbacks.value().sequencers, std::vector{standby});
}

TEST_F(TellingMembers, ARouteThatDoesNotFitBesideAnAnswerGetsItsOwnDatagram) {
  get_answer(current, Bytes(nopaxos::kMaxOutputBody, 'x'));
  EXPECT_EQ(heard(current), (std::vector<std::string>{"", "slot 1, answer 1"}));
  EXPECT_TRUE(route && fallbacks);
}

}  // namespace
}  // namespace tidelock::frontend
