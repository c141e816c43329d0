#include "audit/recorder/gangs.h"

#include "audit/recorder/dice.h"

namespace tidelock::audit {
namespace {

using namespace std::chrono_literals;

// All that is done with one gang.
struct GangLife {
  static constexpr Millis kTtl = 400ms;
  static constexpr std::uint64_t kFleet = 120;

  // Local validities in every member would swamp the history, so all recorders note the same few.
  void extend_validity(const Gang& gang, const Lease& lease, Millis at_most) const {
    const Clock::time_point until = lease.safe_until();
    const Clock::time_point from = Clock::now();
    Record holders = Record::array();
    for (const auto& [member, token] : gang.members) {
      holders.push_back({{"token", token}});
      if (!member.ends_with('0') || until <= from) continue;
      history.add({{"op", "belief"},
                   {"name", member},
                   {"token", token},
                   {"limit", 1},
                   {"sent", nanoseconds(from)},
                   {"ended", nanoseconds(std::min(until, from + at_most))}});
    }
    history.add({{"op", "gang"},
                 {"name", name},
                 {"token", lease.token()},
                 {"holder_count", size},
                 {"holders", holders},
                 {"sent", now()},
                 {"ended", now()}});
    std::this_thread::sleep_for(2ms);
  }

  void validate_after_its_end(const Gang& gang) const {
    const auto& [member, token] = gang.members.back();
    Result<Validity> validity = client.validate(member, token).wait();
    if (!validity) return;
    history.add({{"op", "member_after"},
                 {"name", member},
                 {"presented", token},
                 {"token", validity->current ? token : 0},
                 {"sent", now()},
                 {"ended", now()}});
  }

  void run() const {
    Result<Lease> lease = client.acquire(name, {.ttl = kTtl}).wait();
    if (!lease) return;
    std::vector<std::string> names;
    for (std::uint64_t at = dice.below(kFleet); names.size() < size; ++at) {
      names.push_back("member/" + std::to_string(at % kFleet));
    }
    Result<Gang> gang = lease->acquire_gang(names, {.wait = dice.one_in(3) ? 0s : 1s}).wait();
    while (gang && dice.one_in(2)) {
      extend_validity(gang.value(), lease.value(), 1ms);
      Result<Handle> ticket = lease->transfer().wait();
      if (!ticket) return;
      validate_after_its_end(gang.value());
      if (!(lease = client.redeem(ticket.value(), {.ttl = kTtl}).wait())) return;
      if ((gang = client.gang(name).wait()) && gang->token != lease->token()) return;
    }
    if (!gang) return;
    const bool drops = dice.one_in(4);
    extend_validity(gang.value(), lease.value(), drops ? kTtl : 1ms);
    if (drops) {
      std::ignore = lease->detach();
    } else if (lease->release().wait()) {
      validate_after_its_end(gang.value());
    }
  }

  Client& client;
  History& history;
  Dice& dice;
  const std::string name = "gang/" + history.unique_word();
  const std::uint64_t size = 1 + dice.below(kFleet);
};

}  // namespace

void fight_for_gangs(const ClientOptions& options, History& history, std::uint64_t seed,
                     const std::stop_token& stop) {
  Client client(options);
  for (Dice dice(seed); !stop.stop_requested(); dice.sleep_up_to(200ms)) {
    GangLife{client, history, dice}.run();
  }
}

}  // namespace tidelock::audit
