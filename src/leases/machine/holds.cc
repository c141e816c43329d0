#include "leases/machine/holds.h"

#include <algorithm>
#include <utility>

#include "leases/machine/state.h"

namespace tidelock::leases {
namespace {

constexpr std::string_view kHeldReason = "held by accept-loss";

// It quotes as much of the earlier reason as fits, in whole characters.
Bytes reason_for_hold(ByteView earlier) {
  if (earlier.starts_with(kHeldReason)) return Bytes(earlier);
  Bytes reason(kHeldReason);
  if (!earlier.empty()) reason.append(": ").append(earlier);
  std::size_t size = std::min(reason.size(), kMaxReason);
  while (size < reason.size() && (static_cast<unsigned char>(reason[size]) & 0xc0) == 0x80) --size;
  return reason.substr(0, size);
}

void hold_name(const Cordon& hold, State& successor) {
  const Name* name = successor.claims.names().find(hold.name);
  const Claim* present = name != nullptr ? name->cordon() : nullptr;
  const bool quotes_present = present != nullptr && hold.reason.empty();
  const Cordon cordon{hold.name,
                      reason_for_hold(quotes_present ? present->value.view() : hold.reason)};
  const Quota unlimited;
  const Applicant the_operator{{{}, kOperator}, {}, unlimited};
  successor.registrar.apply(the_operator, Uncordon{hold.name});
  successor.registrar.apply(the_operator, cordon);
}

void hold_principal(const Bytes& name, Serial fresh, PrincipalTable& principals) {
  const Account* account = principals.find(name);
  if (account == nullptr) {  // If there is no room for it, it stays absent, which is as safe.
    principals.apply({name, Administer::Add{{.quota = kUsualQuota}, fresh}});
    return;
  }
  const Administer::Rotate rotate{.serial = serial_after(serial_of(account->previous), fresh)};
  principals.apply({name, Administer::Amend{{.quota = account->policy.quota}}});
  // One that has no key left must not keep the suspended one.
  if (std::holds_alternative<Failed>(principals.apply({name, rotate}))) {
    principals.apply({name, Administer::Remove{}});
  }
}

}  // namespace

void impose(const Holds& holds, State& successor, const State& state) {
  for (const Bytes& name : holds.principals)
    hold_principal(name, holds.serial, successor.principals);

  const AuditContext::Reenacting acting(successor.audit, principal_of(kOperator), {},
                                        state.audit.date());
  // No limit refuses a hold, as none ends a cordon.
  const std::uint32_t limit = std::exchange(successor.limits.max_leases, kUnlimited);
  for (const Cordon& hold : holds.cordons) hold_name(hold, successor);
  successor.limits.max_leases = limit;
  if (successor.claims.size() <= limit) return;
  successor.past_limits.max_leases = static_cast<std::uint32_t>(successor.claims.size());
}

}  // namespace tidelock::leases
