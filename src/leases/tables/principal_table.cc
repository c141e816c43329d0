#include "leases/tables/principal_table.h"

#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "leases/admission/validation.h"
#include "leases/containers/snapshot_format.h"
#include "leases/operations/failures.h"
#include "leases/operations/policy_edit.h"
#include "leases/operations/principal_version.h"
#include "wire/codec.h"

namespace tidelock::leases {
namespace {

Policy everything() { return {.permits = {{Right::kAdmin, ""}}}; }

}  // namespace

void save(Bytes& out, Position position, const Account& account) {
  wire::put(out, RecordKind::kAccount);
  wire::put(out, position);
  wire::put(out, account);
}

PrincipalTable::PrincipalTable(const ClientTable& clients, const ClaimTables& claims,
                               const LeaseTime& now, const nopaxos::ClusterVersion& version)
    : clients_(clients),
      claims_(claims),
      now_(now),
      version_(version),
      operator_{.name = Bytes(kOperatorsName), .credential = kOperator, .policy = everything()} {
  enroll(Bytes(kDefaultPrincipal), {{.permits = {{Right::kHold, ""}}, .quota = kUsualQuota}});
}

const Account* PrincipalTable::authenticate(nopaxos::Credential credential) const {
  const auto found = by_id_.find(principal_of(credential));
  if (found == by_id_.end()) return credential == kOperator ? &operator_ : nullptr;
  // The commands of release 0.2.0 issue a key even for this credential, which every loss repeats.
  if (version_ >= nopaxos::kVersion2 && is_suspended(credential)) return nullptr;
  const Account& account = *found->second;
  const bool in_grace = credential == account.previous && now_ < account.grace_until;
  return credential == account.credential || in_grace ? &account : nullptr;
}

const Account* PrincipalTable::find(PrincipalId id) const {
  const auto found = by_id_.find(id);
  if (found != by_id_.end()) return found->second;
  return id == principal_of(kOperator) ? &operator_ : nullptr;
}

const Account* PrincipalTable::find(const Bytes& name) const {
  const auto found = by_name_.find(name);
  return found != by_name_.end() ? found->second : nullptr;
}

Millis PrincipalTable::rival_time(PrincipalId id) const {
  if (find(id) == nullptr) return 0ms;  // It can renew nothing.
  const auto found = std::ranges::lower_bound(rival_times_, id, {}, &RivalTime::principal);
  return found != rival_times_.end() && found->principal == id ? found->time : kDefaultRivalTime;
}

bool PrincipalTable::restore_rival_times(std::vector<RivalTime> times) {
  rival_times_ = std::move(times);
  return std::ranges::is_sorted(rival_times_, {}, &RivalTime::principal) &&
         std::ranges::all_of(rival_times_,
                             [](RivalTime it) { return it.time <= kLongestRivalTime; });
}

Failed PrincipalTable::why_not_in_force(nopaxos::Credential credential) const {
  const auto found = by_id_.find(principal_of(credential));
  if (version_ >= nopaxos::kVersion2 && found != by_id_.end() &&
      is_suspended(found->second->credential) && found->second->previous == credential) {
    return {Failed::Reason::kDenied,
            fmt::format("this key is suspended, because the cluster has lost writes that may have "
                        "revoked it; an operator can run `tidelock confirm-principal {}`, or issue "
                        "a new key",
                        found->second->name)};
  }
  return {Failed::Reason::kDenied,
          "this key was revoked, or replaced by a newer one; ask an operator for a current key"};
}

Result PrincipalTable::apply(const Administer& request) {
  const auto found = by_name_.find(request.principal);
  const bool exists = found != by_name_.end();
  if (exists == std::holds_alternative<Administer::Add>(request.change)) {
    return Failed{Failed::Reason::kInvalid,
                  fmt::format("there is {} principal named {}", exists ? "already a" : "no",
                              request.principal)};
  }
  if (exists && request.based_on &&
      request.based_on != version_of(describe(*found->second), request.change)) {
    return Failed{Failed::Reason::kInvalid,
                  fmt::format("someone else has just changed {}; try again", request.principal)};
  }
  return std::visit(
      Overloaded{
          [&](const Administer::Add& add) { return enroll(request.principal, add); },
          [&](const Administer::Amend& change) { return amend(*found->second, change); },
          [&](const Administer::Edit& change) { return edit(*found->second, change); },
          [&](const Administer::Rotate& change) { return rotate(*found->second, change); },
          [&](Administer::Remove) { return remove(*found->second); },
          [&](Administer::ShortenGrace change) { return shorten_grace(*found->second, change); },
          [&](Administer::ConfirmKey change) { return confirm(*found->second, change); },
          [&](Administer::RivalTime rival) { return set_rival_time(*found->second, rival.time); },
      },
      request.change);
}

Principals PrincipalTable::list(const ListPrincipals& request) const {
  constexpr std::size_t kFraming = 8;
  Principals page;
  Bytes encoded;
  for (auto next = by_name_.upper_bound(request.after); next != by_name_.end(); ++next) {
    Principal principal = describe(*next->second);
    wire::put(encoded, principal);
    page.more = encoded.size() + kFraming > nopaxos::kMaxOutputBody;
    if (page.more) break;
    page.principals.push_back(std::move(principal));
  }
  return page;
}

Result PrincipalTable::enroll(const Bytes& name, const Administer::Add& change) {
  if (name == kOperatorsName && version_ >= nopaxos::kVersion3) {
    return Failed{Failed::Reason::kInvalid,
                  fmt::format("the name {} stands for the cluster key; choose another", name)};
  }
  // Frontends use the highest id for keys that are not in force. Version 1 gave it out even so.
  const PrincipalId ids = kGeneration - (version_ >= nopaxos::kVersion2 ? 2 : 1);
  if (size() >= kMaxPrincipals) return full("principals", kMaxPrincipals);
  if (last_id_ >= ids) return full("principals in its lifetime", ids);
  const nopaxos::Credential key = credential_of(++last_id_, change.serial);
  return describe(
      index(rows_.add({.name = name, .credential = key, .first = key, .policy = change.policy})));
}

Result PrincipalTable::amend(const Account& account, const Administer::Amend& change) {
  if (change.only_without_leases && describe(account).leases > 0) {
    return Failed{Failed::Reason::kInvalid,
                  fmt::format("{} has just got a lease; nothing was changed", account.name)};
  }
  Account& amended = rows_.edit(account);
  amended.policy = change.policy;
  ++amended.amendments;
  return describe(amended);
}

Result PrincipalTable::edit(const Account& account, const Administer::Edit& change) {
  const std::variant next = edited_policy(describe(account), change);
  if (const auto* failed = std::get_if<Failed>(&next)) return *failed;
  const Administer::Amend whole{std::get<Policy>(next)};
  const Problem problem = find_problem(Administer{account.name, whole}, kWidestLimits);
  return problem ? Failed{Failed::Reason::kInvalid, *problem} : amend(account, whole);
}

Result PrincipalTable::rotate(const Account& account, const Administer::Rotate& change) {
  if (now_ < account.grace_until && change.grace > 0ms && !change.force) {
    return Failed{
        Failed::Reason::kInvalid,
        fmt::format("{} was rotated already, and its old key works for another {} s; a second "
                    "rotation would end the leases of every client that still uses it. To get the "
                    "current key again, run `tidelock write-principal-key`; or add --force",
                    account.name,
                    std::chrono::ceil<std::chrono::seconds>(account.grace_until - now_).count())};
  }
  const Serial serial = serial_after(serial_of(account.credential), change.serial);
  if (serial > kLastSerial) {
    return Failed{Failed::Reason::kFull,
                  fmt::format("{} has no key left; revoke it, and add it again", account.name)};
  }
  Account& rotated = rows_.edit(account);
  rotated.previous =
      std::exchange(rotated.credential, credential_of(principal_of(account.credential), serial));
  rotated.grace_until = now_ + change.grace;
  return describe(rotated);
}

Result PrincipalTable::shorten_grace(const Account& account, Administer::ShortenGrace change) {
  const LeaseTime until = now_ + change.left;
  if (account.previous != change.key || account.grace_until <= until) return describe(account);
  Account& shortened = rows_.edit(account);
  shortened.grace_until = until;
  return describe(shortened);
}

Result PrincipalTable::confirm(const Account& account, Administer::ConfirmKey change) {
  if (!is_suspended(account.credential) || account.previous != change.key) {
    return Failed{
        Failed::Reason::kInvalid,
        fmt::format("that key of {} is not suspended; nothing was changed", account.name)};
  }
  Account& confirmed = rows_.edit(account);
  confirmed.credential = std::exchange(confirmed.previous, {});
  return describe(confirmed);
}

Result PrincipalTable::set_rival_time(const Account& account, std::optional<Millis> time) {
  const PrincipalId id = principal_of(account.credential);
  if (time) std::erase_if(rival_times_, [&](RivalTime it) { return it.principal == id; });
  if (time && time != kDefaultRivalTime) {
    rival_times_.insert(std::ranges::lower_bound(rival_times_, id, {}, &RivalTime::principal),
                        {id, *time});
  }
  return WaitLeft{rival_time(id)};
}

void PrincipalTable::give_default_fleet_quota() {
  const auto found = by_id_.find(1);
  if (found == by_id_.end() || found->second->amendments > 0) return;
  rows_.edit(*found->second).policy.quota = kFleetQuota;
}

void PrincipalTable::shorten_graces(Duration by) {
  for (const auto& [name, account] : by_name_) {
    const LeaseTime until = account->grace_until;
    if (until > now_) rows_.edit(*account).grace_until = std::max(until - by, now_);
  }
}

void PrincipalTable::forget_suspended_keys() {
  for (const auto& [name, account] : by_name_) {
    rows_.edit(*account).previous = credential_of(principal_of(account->credential), kNeverIssued);
  }
}

void PrincipalTable::suspend_all() {
  for (const auto& [name, account] : by_name_) {
    if (is_suspended(account->credential)) continue;  // By an earlier loss.
    Account& suspended = rows_.edit(*account);
    suspended.previous = suspended.credential;
    suspended.credential = credential_of(principal_of(suspended.previous), kSuspended);
  }
}

void PrincipalTable::copy_without_graces(const PrincipalTable& predecessor) {
  begin_restore(predecessor.last_id_);
  rival_times_ = predecessor.rival_times_;
  for (const auto& [name, account] : predecessor.by_name_) {
    Account copy = *account;
    copy.grace_until = now_;
    index(rows_.add(std::move(copy)));
  }
}

void PrincipalTable::begin_restore(PrincipalId last_id) {
  remove(*by_name_.begin()->second);
  last_id_ = last_id;
}

bool PrincipalTable::restore(Position position, Account account) {
  const PrincipalId id = principal_of(account.credential);
  if (id == principal_of(kOperator) || id > last_id_ ||
      (id == 1 && account.name != kDefaultPrincipal) || by_id_.contains(id) ||
      by_name_.contains(account.name) ||
      find_problem(Administer{account.name, Administer::Add{account.policy}}, kWidestLimits)) {
    return false;
  }
  const Account* row = rows_.restore(position, std::move(account));
  if (row != nullptr) index(*row);
  return row != nullptr;
}

const Account& PrincipalTable::index(const Account& account) {
  by_id_[principal_of(account.credential)] = by_name_[account.name] = &account;
  return account;
}

// Its leases run to their deadlines, since their holders may go on believing until then. Its
// waiters can no longer poll, so their places lapse, and the garbage collector evicts its clients.
Result PrincipalTable::remove(const Account& account) {
  Result removed = describe(account);
  set_rival_time(account, kDefaultRivalTime);
  by_id_.erase(principal_of(account.credential));
  by_name_.erase(account.name);
  rows_.remove(account);
  return removed;
}

Principal PrincipalTable::describe(const Account& account) const {
  const PrincipalId id = principal_of(account.credential);
  // Earlier versions give the rows, with those of gangs that have ended or passed on.
  const auto in_all_lanes = [&](std::size_t Holdings::*count, auto rows) {
    return static_cast<std::uint32_t>(claims_.sum([&](const ClaimTable& lane) -> std::size_t {
      return version_ >= nopaxos::kVersion5 ? lane.holdings_of(id).*count : (lane.*rows)().of(id);
    }));
  };
  return {.name = account.name,
          .credential = account.credential,
          .previous = account.previous,
          .grace = std::chrono::ceil<Millis>(std::max(account.grace_until, now_) - now_),
          .first = account.first,
          .policy = account.policy,
          .amendments = account.amendments,
          .clients = clients_.by_owner().of(id),
          .leases = in_all_lanes(&Holdings::leases, &ClaimTable::by_owner),
          .waiters = in_all_lanes(&Holdings::waiters, &ClaimTable::waiters_by_owner),
          .results = clients_.results_by_owner().of(id)};
}

}  // namespace tidelock::leases
