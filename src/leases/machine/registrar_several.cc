// The part of Registrar that grants several names at once. See journal/some-of-a-pool.md.
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "leases/machine/registrar.h"
#include "leases/operations/failures.h"

namespace tidelock::leases {

AcquireSome as_some(const AcquireAll& all) {
  AcquireSome some{.terms = all.terms};
  some.candidates.names.reserve(all.members.size());
  some.secrets.reserve(all.members.size());
  for (const auto& [name, secret] : all.members) {
    some.candidates.names.push_back(name);
    some.secrets.push_back(secret);
  }
  return some;
}

Result Registrar::acquire_some(const Applicant& who, const AcquireSome& request) {
  return acquire_some(
      who, request, [this](std::size_t) -> Registrar& { return *this; },
      [](std::size_t, absl::FunctionRef<Token()> issue) { return issue(); },
      [&] { return who.elsewhere; });
}

Result Registrar::acquire_some(const Applicant& who, const AcquireSome& request,
                               LaneOfMember lane_of, GrantMember grant, CountElsewhere elsewhere) {
  const Terms& terms = request.terms;
  const std::vector<Bytes>& names = request.candidates.names;
  const std::size_t wanted = request.secrets.size();
  if (terms.ttl > who.quota.ttl) return ttl_too_long(terms.ttl, who.quota.ttl);

  absl::InlinedVector<std::uint8_t, kMaxCandidates> order(names.size());
  std::iota(order.begin(), order.end(), 0);
  // A call that has enough names without them is no rival of holders that may be unheard.
  if (now_.in_doubt()) {
    const auto has_room = [&](std::size_t i) {
      const Name* name = lane_of(i).claims_.names().find(names[i]);
      return name == nullptr || name->admits(terms.limit);
    };
    if (std::cmp_less(std::ranges::count_if(order, has_room), wanted)) {
      for (const std::size_t i : order) lane_of(i).wait_queues_.challenge(names[i], terms.limit);
    }
    if (wanted < names.size()) std::ranges::stable_partition(order, has_room);
  }

  absl::InlinedVector<std::uint8_t, kMaxMembers> chosen;
  std::size_t added = 0;
  std::size_t spare = names.size() - wanted;
  for (const auto* next = order.begin(); chosen.size() < wanted; ++next) {
    Registrar& lane = lane_of(*next);
    const WaitQueues::Obstacle obstacle =
        lane.wait_queues_.obstacle(names[*next], who.client, terms.limit);
    if (obstacle.name == nullptr) {
      chosen.push_back(*next);
      if (!obstacle.skipped) ++added;
    } else if (spare-- == 0) {
      return lane.refusal(*obstacle.name, terms.limit);
    }
  }
  if (auto failure = lack_of_room({who.caller, who.client, who.quota, elsewhere()}, added))
    return *failure;

  std::ranges::sort(chosen);
  GrantedAll granted{std::vector<Token>(names.size()), terms.ttl};
  for (std::size_t won = 0; won < wanted; ++won) {
    const std::size_t i = chosen[won];
    granted.tokens[i] = grant(i, [&] {
      Registrar& lane = lane_of(i);
      return lane.issue(lane.wait_queues_.enter(names[i], who.client),
                        draft(who, request.secrets[won], terms), Stage::kHeld, terms.ttl);
    });
  }
  return granted;
}

}  // namespace tidelock::leases
