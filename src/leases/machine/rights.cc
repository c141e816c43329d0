#include "leases/machine/rights.h"

#include <fmt/core.h>

#include "leases/admission/gang_names.h"

namespace tidelock::leases {
namespace {

using Denial = std::optional<Failed>;

// Has a case for every request and operation, so that a new one cannot be let through by default.
struct Guard {
  const Account& account;
  const ClaimTable& claims;

  [[nodiscard]] Denial need(Right right, ByteView name) const {
    if (account.policy.allows(right, name)) return {};
    return Failed{Failed::Reason::kDenied,
                  fmt::format("the principal {0} has no right to {1} \"{2}\"; an operator can add "
                              "it with `tidelock set-principal {0} --{1} PREFIX`",
                              account.name, leases::name(right), name)};
  }

  // A wrong handle is left to fail as one, so that a denial reveals no name.
  [[nodiscard]] Denial need_to_use(Handle handle) const {
    if (account.policy.allows(Right::kHold, "")) return {};  // Spares a look at the name.
    const Claim* claim = claims.find(handle.token);
    if (claim == nullptr || claim->secret != handle.secret) return {};
    const std::optional denied = claims.denied_name(*claim, account.policy);
    return denied ? need(Right::kHold, *denied) : Denial{};
  }

  [[nodiscard]] Denial need_cluster_key() const {
    if (account.credential == kOperator) return {};
    return Failed{Failed::Reason::kDenied, "this is done with the cluster key only"};
  }

  Denial operator()(const Write& write) const { return std::visit(*this, write.operation); }
  Denial operator()(const Register&) const { return {}; }
  Denial operator()(const RegisterHolder& hello) const { return need_to_use(hello.handle); }
  Denial operator()(const RegisterFrom& hello) const {
    return hello.handle ? need_to_use(*hello.handle) : Denial{};
  }
  Denial operator()(const Goodbye&) const { return {}; }
  Denial operator()(const KeepAlive&) const { return {}; }  // The Keeper checks each seat.
  Denial operator()(const Get& get) const { return need(Right::kRead, get.name); }
  Denial operator()(const List& list) const { return need(Right::kRead, list.prefix); }
  Denial operator()(const Validate& validate) const { return need(Right::kRead, validate.name); }
  Denial operator()(const Watch& watch) const { return need(Right::kRead, watch.prefix); }
  Denial operator()(const ReadRange& range) const { return need(Right::kRead, range.prefix); }
  Denial operator()(const Inspect& inspect) const { return (*this)(inspect.get); }
  Denial operator()(const ReadGang& read) const {
    const Name* name = claims.names().find(read.name);
    const Claim* lease = name != nullptr ? name->holders.front() : nullptr;
    if (Denial denial = need(Right::kRead, read.name)) return denial;
    if (lease == nullptr || !claims.denied_name(*lease, account.policy, Right::kRead)) return {};
    return Failed{Failed::Reason::kDenied,
                  fmt::format("the principal {} has no right to read some members of that gang",
                              account.name)};
  }
  Denial operator()(const RecordRead& read) const { return need(Right::kRead, read.space); }
  Denial operator()(const ListActions&) const { return need(Right::kRead, ""); }
  Denial operator()(const ListOlderActions&) const { return need(Right::kRead, ""); }
  Denial operator()(const ListPrincipals&) const { return need_cluster_key(); }

  Denial operator()(const Acquire& acquire) const { return need(Right::kHold, acquire.name); }
  Denial operator()(const AcquireAll& all) const {
    for (const auto& member : all.members) {
      if (Denial denial = need(Right::kHold, member.name)) return denial;
    }
    return {};
  }
  Denial operator()(const AcquireSome& some) const {
    for (const Bytes& name : some.candidates.names) {
      if (Denial denial = need(Right::kHold, name)) return denial;
    }
    return {};
  }
  Denial operator()(const Confirm& confirm) const {
    const Claim* waiter = claims.find(confirm.waiter.token);
    const bool preempts = waiter != nullptr && waiter->secret == confirm.waiter.secret &&
                          !waiter->granted() && right_to_keep(*waiter, claims) == Right::kAdmin;
    return preempts ? need(Right::kAdmin, waiter->name->text) : need_to_use(confirm.waiter);
  }
  Denial operator()(const Renew& renew) const { return need_to_use(renew.lease); }
  Denial operator()(const Release& release) const { return need_to_use(release.handle); }
  Denial operator()(const Transfer& transfer) const { return need_to_use(transfer.lease); }
  Denial operator()(const Redeem& redeem) const { return need_to_use(redeem.ticket); }
  Denial operator()(const GangStep& step) const {
    const auto* add = std::get_if<GangStep::Add>(&step.step);
    if (add == nullptr || account.policy.allows_all(Right::kHold)) return need_to_use(step.lease);
    for (const Bytes& name : unpack_names(add->names).value_or(std::vector<Bytes>{})) {
      if (Denial denial = need(Right::kHold, name)) return denial;
    }
    return need_to_use(step.lease);
  }
  Denial operator()(const Revoke& revoke) const { return need(Right::kAdmin, revoke.name); }
  Denial operator()(const ClearWaitQueue& clear) const { return need(Right::kAdmin, clear.name); }
  Denial operator()(const HandOff& hand_off) const { return need_to_use(hand_off.lease); }
  Denial operator()(const Adopt& adopt) const { return need_to_use(adopt.handle); }
  Denial operator()(const SetValue& set) const { return need_to_use(set.lease); }
  Denial operator()(const Cordon& cordon) const { return need(Right::kAdmin, cordon.name); }
  Denial operator()(const Uncordon& lift) const { return need(Right::kAdmin, lift.name); }
  Denial operator()(const Preempt& ask) const { return need(Right::kAdmin, ask.acquire.name); }
  Denial operator()(const RecordWrite& write) const {
    return write.manages_space() ? need_cluster_key() : need(Right::kAdmin, write.space);
  }
  Denial operator()(const Conditional& conditional) const {
    if (Denial denial = need(Right::kRead, conditional.condition.name)) return denial;
    return std::visit(*this, conditional.operation);
  }
  Denial operator()(const Relay& relay) const {
    Denial denial = relay.condition ? need(Right::kRead, relay.condition->name) : Denial{};
    return denial ? denial : std::visit(*this, relay.operation);
  }
  Denial operator()(const Resolve&) const { return {}; }
  Denial operator()(const ShortenWait&) const { return need_cluster_key(); }
  Denial operator()(const ShortenWaits&) const { return need_cluster_key(); }
  Denial operator()(const Administer&) const { return need_cluster_key(); }
};

}  // namespace

Right right_to_keep(const Claim& waiter, const ClaimTable& claims) {
  return waiter.reserved() && claims.version() >= nopaxos::kVersion3 ? Right::kAdmin : Right::kHold;
}

std::optional<Failed> find_denial(const Account& account, const Request& request,
                                  const ClaimTable& claims) {
  return std::visit(Guard{account, claims}, request);
}

}  // namespace tidelock::leases
