// Welcomes are costly and so are rationed. An attacker who only replays hellos must get none.
#include <vector>

#include "support/known_issue.h"
#include "unit/seal/connections.h"

namespace tidelock::seal {
namespace {

using Hellos = Connections;

TEST_F(Hellos, AreAnsweredOnceAndOnlySoFast) {
  const Bytes hello = hello_with_cookie(ada, gate);
  EXPECT_EQ(knock(gate, hello), "welcome");
  EXPECT_EQ(knock(gate, hello), "replayed");

  int welcomed = 0;
  while (welcomed < 5000 && knock(gate, hello_with_cookie(ada, gate)) == "welcome") ++welcomed;
  EXPECT_LT(welcomed, 5000);
  EXPECT_EQ(knock(gate, request_of(ada)), "request");
  now += 1ms;
  EXPECT_EQ(knock(gate, hello_with_cookie(ada, gate)), "welcome");
}

TEST_F(Hellos, ThatFindNoRoomGetAppointmentsInTurnAndAReplayBooksNone) {
  while (knock(gate, hello_with_cookie(ada, gate)) == "welcome") continue;
  EXPECT_EQ(ada.read_appointment(answer), std::nullopt) << "it may hold leases";

  ClientChannel newcomer(key);
  Bytes hello;
  for (int i = 0; i < 1000; ++i) {
    ASSERT_EQ(knock(gate, hello = hello_with_cookie(newcomer, gate)), "too_many_hellos");
  }
  const Bytes appointment = answer;
  EXPECT_EQ(knock(gate, hello), "replayed");
  Bytes forged = appointment;
  forged[sizeof(Prefix) + sizeof(Cookie) - 1] ^= 1;
  EXPECT_EQ(newcomer.read_appointment(forged), std::nullopt);
  EXPECT_FALSE(newcomer.answer_challenge(appointment, hello));
  EXPECT_EQ(newcomer.read_appointment(appointment), 100ms);
  EXPECT_EQ(newcomer.read_appointment(appointment), std::nullopt);

  ClientChannel of_another_key(keyring.issue({kFirstCredential.value + 1}));
  knock(gate, hello_with_cookie(of_another_key, gate));
  EXPECT_EQ(of_another_key.read_appointment(answer), 0ms);
}

// A client that changes its key may hold leases, so it keeps no appointment.
TEST_F(Hellos, AnAppointmentIsHonouredThoughOthersIgnoreTheirs) {
  const auto is_welcomed = [&](bool crowd_stays) {
    while (knock(gate, hello_with_cookie(ada, gate)) == "welcome") continue;
    ClientChannel newcomer(key);
    EXPECT_EQ(knock(gate, hello_with_cookie(newcomer, gate)), "too_many_hellos");
    now += newcomer.read_appointment(answer).value();
    while (crowd_stays && knock(gate, hello_with_cookie(ada, gate)) == "welcome") continue;
    return knock(gate, hello_with_cookie(newcomer, gate)) == "welcome";
  };
  ASSERT_TRUE(is_welcomed(/*crowd_stays=*/false));
  KNOWN_ISSUE(is_welcomed(/*crowd_stays=*/true));
}

TEST_F(Hellos, WithAWrongKeyAreRejectedThoughAnotherHostSendsMany) {
  ClientChannel stranger(Keyring::generate().issue(kFirstCredential));
  const auto is_told = [&](ByteView host) {
    const auto opened = gate.open(hello_of(stranger), host, now, plain, host);
    return !std::get<Dropped>(opened).rejection.empty();
  };
  ASSERT_TRUE(is_told("modest"));
  for (int i = 0; i < 1000; ++i) is_told("greedy");
  KNOWN_ISSUE(is_told("modest"));
}

TEST_F(Hellos, NoNumberOfReplaysTakesAWelcomeOrAnyOfThePrincipalsQuota) {
  int charged = 0;
  Gate counting(keyring, [&](nopaxos::Credential, Instant) { return ++charged > 0; });
  std::vector<Bytes> overheard;
  for (int i = 0; i < 1000; ++i) {
    overheard.push_back(hello_of(ada));
    overheard.push_back(hello_with_cookie(ada, counting));
    ASSERT_EQ(knock(counting, overheard.back()), "welcome");
  }

  charged = 0;
  for (const Instant end = now + 3 * HelloCookies::kPeriod; now < end; now += 700ms) {
    for (const Bytes& hello : overheard) ASSERT_NE(knock(counting, hello), "welcome");
  }
  EXPECT_EQ(charged, 0);
  EXPECT_EQ(knock(counting, hello_with_cookie(ada, counting)), "welcome");
}

TEST_F(Hellos, ACookieIsValidOnlyAtItsGateAndFromItsAddress) {
  const Bytes hello = hello_with_cookie(ada, gate);
  Gate other(keyring);
  EXPECT_EQ(knock(other, hello), "replayed");
  EXPECT_EQ(knock(gate, hello, "elsewhere"), "replayed");
  EXPECT_EQ(knock(gate, hello), "welcome");
}

TEST_F(Hellos, ACookieLastsForOnePeriodAndNotForThree) {
  now += HelloCookies::kPeriod - 1ms;
  const Bytes slow = hello_with_cookie(ada, gate), held_back = hello_with_cookie(ada, gate);
  now += HelloCookies::kPeriod;
  EXPECT_EQ(knock(gate, slow), "welcome");
  now += 2 * HelloCookies::kPeriod;
  EXPECT_EQ(knock(gate, held_back), "replayed");
}

TEST_F(Hellos, AHelloThatTheGateHasNoTimeForCostsItsPrincipalNothing) {
  int charged = 0, welcomed = 0;
  Gate counting(keyring, [&](nopaxos::Credential, Instant) { return ++charged > 0; });
  while (knock(counting, hello_with_cookie(ada, counting)) == "welcome") ++welcomed;
  EXPECT_EQ(charged, welcomed);
}

TEST_F(Hellos, AClientAnswersOneChallengeForEachHello) {
  const Bytes hello = hello_of(ada);
  Bytes answered;
  knock(gate, hello);
  EXPECT_TRUE(ada.answer_challenge(answer, answered));
  knock(gate, hello, "the attacker's");
  EXPECT_FALSE(ada.answer_challenge(answer, answered));
}

}  // namespace
}  // namespace tidelock::seal
