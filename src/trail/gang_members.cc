#include "trail/gang_members.h"

#include <algorithm>
#include <span>

namespace tidelock::trail {
namespace {

using Tenures = std::vector<const Tenure*>;

Token token_of(const Tenure& tenure) { return tenure.holder.at("token"); }

bool agree_on(const char* key, const Tenure& one, const Tenure& other) {
  return one.holder.value(key, Json()) == other.holder.value(key, Json());
}

bool have_one_actor(const Tenure& one, const Tenure& other) {
  return agree_on("principal", one, other) && agree_on("host", one, other);
}

// The tenures of a gang's lease in one life, from its grant through its transfers.
struct Life {
  Tenures lease;
  Tenures member;  // Those that the member's own changes show.
};

class Lives {
 public:
  explicit Lives(const NameHistory& lease) {
    for (const Tenure& tenure : lease.tenures) {
      by_token_[token_of(tenure)] = tenure.first_token;
      by_first_token_[tenure.first_token].lease.push_back(&tenure);
    }
  }

  // A member gets its tokens while its gang's lease lives, and that name has no other holder then.
  // False if the trail lacks that lease.
  bool add(const Tenure& member) {
    const auto later = by_token_.upper_bound(token_of(member));
    if (later == by_token_.begin()) return false;
    Life& life = by_first_token_[std::prev(later)->second];
    if (life.member.empty() && life.lease.back()->surely_until < member.surely_from) return false;
    life.member.push_back(&member);
    return true;
  }

  [[nodiscard]] const std::map<Token, Life>& all() const { return by_first_token_; }

 private:
  std::map<Token, Token> by_token_;  // Gives the first token.
  std::map<Token, Life> by_first_token_;
};

// Whether the member's change copies the one that began this tenure of the lease.
bool follows(const Tenure& member, const Tenure& lease) {
  return agree_on("in_transfer", member, lease) &&
         (member.surely_from < lease.surely_until ||
          (member.surely_from == lease.surely_from && agree_on("principal", member, lease)));
}

Tenure in_place_of_member(const Tenure& lease, const std::string& gang) {
  Tenure tenure = lease;
  tenure.holder = {{"gang_token", token_of(lease)}};
  tenure.earlier_values.clear();
  for (const char* key : {"principal", "host", "in_transfer"}) {
    if (lease.holder.contains(key)) tenure.holder[key] = lease.holder[key];
  }
  tenure.holder.update({{"in_gang", true}, {"value", gang}});
  return tenure;
}

// Nothing but the end of the lease takes a member from its gang. So from the member's grant on,
// each holder of the lease held the member.
void add_holders(const Life& life, const std::string& gang, std::vector<Tenure>& out) {
  std::span shown(life.member);
  const Tenure& grant = *shown.front();
  const Tenure* previous = nullptr;
  for (const Tenure* lease : life.lease) {
    const bool precedes_grant = previous == nullptr && lease != life.lease.back() &&
                                lease->surely_until <= grant.surely_from && !follows(grant, *lease);
    if (precedes_grant) continue;
    while (previous != nullptr && !shown.empty() && shown.front()->surely_from < lease->surely_from)
      shown = shown.subspan(1);
    const bool keeps_token = previous != nullptr && token_of(*previous) == token_of(*lease);
    if (keeps_token && have_one_actor(*previous, *lease)) {
      // The lease was adopted by its own principal and host.
    } else if (!shown.empty() && follows(*shown.front(), *lease)) {
      out.push_back(*shown.front());
      shown = shown.subspan(1);
    } else {
      Tenure tenure = in_place_of_member(*lease, gang);
      if (keeps_token && out.back().holder.contains("token"))
        tenure.holder["token"] = token_of(out.back());
      if (previous == nullptr) tenure.surely_from = std::max(tenure.surely_from, grant.surely_from);
      out.push_back(std::move(tenure));
    }
    out.back().until = lease->until;
    out.back().surely_until = lease->surely_until;
    out.back().ending = lease->ending;
    previous = lease;
  }
}

}  // namespace

NameHistory with_gangs_holders(const NameHistory& member,
                               const std::map<std::string, NameHistory>& leases) {
  NameHistory whole{
      .covered = member.covered, .unsure = member.unsure, .has_hole = member.has_hole};
  std::map<std::string, Lives> gangs;
  for (auto tenure = member.tenures.begin(); tenure != member.tenures.end(); ++tenure) {
    const std::optional gang = tenure->gang();
    const auto lease = gang ? leases.find(*gang) : leases.end();
    if (lease != leases.end() && gangs.try_emplace(*gang, lease->second).first->second.add(*tenure))
      continue;
    whole.tenures.push_back(*tenure);
    if (!gang) continue;
    // Even the end of such a member shows only that its gang passed on.
    const bool is_last = std::next(tenure) == member.tenures.end();
    const WallTime next = is_last ? WallTime::max() : std::next(tenure)->surely_from - 1ms;
    whole.unsure.push_back({tenure->surely_from, next});
  }
  for (const auto& [gang, lives] : gangs) {
    for (const auto& [first_token, life] : lives.all()) {
      if (!life.member.empty()) add_holders(life, gang, whole.tenures);
    }
  }
  std::ranges::stable_sort(whole.tenures, {}, &Tenure::surely_from);
  return whole;
}

}  // namespace tidelock::trail
