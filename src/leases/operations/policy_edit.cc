#include "leases/operations/policy_edit.h"

#include <fmt/core.h>

#include <algorithm>

namespace tidelock::leases {
namespace {

void set_quotas(Quota& quota, const Administer::Edit& edit) {
  unsigned bit = 0;
  const auto set = [&](auto... field) {
    ((quota.*field = ((edit.quotas_set >> bit++ & 1) != 0 ? edit.quota : quota).*field), ...);
  };
  set(&Quota::clients, &Quota::leases, &Quota::waiters, &Quota::rate, &Quota::connection_rate,
      &Quota::results, &Quota::ttl, &Quota::wait);
}

}  // namespace

std::variant<Policy, Failed> edited_policy(const Principal& principal,
                                           const Administer::Edit& edit) {
  Policy policy = principal.policy;
  for (const Bytes& prefix : edit.dropped) {
    if (std::erase_if(policy.permits, [&](const Permit& it) { return it.prefix == prefix; }) == 0) {
      return Failed{Failed::Reason::kInvalid,
                    fmt::format("{} has no right to exactly \"{}\"; see `tidelock principals`",
                                principal.name, prefix)};
    }
  }
  for (const Permit& permit : edit.added) {
    const auto same = std::ranges::find(policy.permits, permit.prefix, &Permit::prefix);
    if (same == policy.permits.end()) {
      policy.permits.push_back(permit);
    } else {
      same->right = std::max(same->right, permit.right);
    }
  }
  set_quotas(policy.quota, edit);
  const std::optional lost = lost_right_to_hold(principal.policy, policy);
  if (!lost || edit.force || principal.leases == 0) return policy;
  return Failed{Failed::Reason::kInvalid,
                fmt::format("{} has {} leases, and would lose any that it may no longer hold under "
                            "\"{}\"; nothing was changed. Add --force to go ahead",
                            principal.name, principal.leases, *lost)};
}

std::optional<Bytes> lost_right_to_hold(const Policy& before, const Policy& after) {
  for (const auto& [right, prefix] : before.permits) {
    if (right >= Right::kHold && !after.allows(Right::kHold, prefix)) return prefix;
  }
  return std::nullopt;
}

}  // namespace tidelock::leases
