#include "audit/recorder/candidate.h"

#include <algorithm>
#include <thread>

#include "audit/recorder/dice.h"

namespace tidelock::audit {
namespace {

using namespace std::chrono_literals;

constexpr const char* kElection = "election";

Record begin(const char* op) { return {{"op", op}, {"name", kElection}, {"sent", now()}}; }

void serve_a_term(Client& client, History& history, Dice& dice) {
  const std::string value = history.unique_word();
  Record campaign = begin("campaign");
  Result<Leadership> office =
      client.campaign(kElection, {.ttl = 300ms, .wait = 1s, .value = value}).wait();
  campaign.update({{"value", value}, {"token", office ? office->token() : 0}, {"ended", now()}});
  history.add(campaign);
  if (!office) return;

  for (auto spans = 1 + dice.below(4); spans > 0; --spans) {
    Record validity = begin("belief");
    const std::int64_t until = nanoseconds(office->safe_until());
    dice.sleep_up_to(100ms);
    validity.update({{"token", office->token()}, {"limit", 1}, {"ended", std::min(now(), until)}});
    if (validity["sent"] < validity["ended"]) history.add(validity);
  }
  Record resignation = begin("resign");
  if (!office->resign().wait()) return;
  resignation.update({{"presented", office->token()}, {"ended", now()}});
  history.add(resignation);
}

void observe(Client& client, History& history, const std::stop_token& stop) {
  Result<Observation> observation = client.observe(kElection, 10ms).wait();
  while (observation && !stop.stop_requested()) {
    Record sighting = begin("leader");
    Result<std::optional<Holder>> news = observation->next(20ms).wait();
    if (!news) continue;
    const Holder leader = news->value_or(Holder{});
    sighting.update({{"token", leader.token}, {"value", leader.value}, {"ended", now()}});
    history.add(sighting);
  }
}

}  // namespace

void stand_for_election(const ClientOptions& options, History& history, std::uint64_t seed,
                        const std::stop_token& stop) {
  Client client(options);
  const std::jthread observer([&] {
    while (!stop.stop_requested()) observe(client, history, stop);
  });
  for (Dice dice(seed); !stop.stop_requested();) serve_a_term(client, history, dice);
}

}  // namespace tidelock::audit
