#include "leases/machine/actions.h"

#include <fmt/format.h>
#include <boost/pfr/core.hpp>
#include <boost/pfr/ops_fields.hpp>

#include <algorithm>
#include <array>
#include <string>

#include "base/overloaded.h"
#include "leases/machine/state.h"
#include "leases/operations/relay.h"

namespace tidelock::leases {
namespace {

// Words of the form key=value.
class Details {
 public:
  void add(std::string_view key, const auto& value) {
    text_ += fmt::format("{}{}={}", text_.empty() ? "" : " ", key, value);
  }
  void add(std::string_view key, Millis value) { add(key, fmt::format("{}ms", value.count())); }
  template <class T>
  void add_unless(const T& usual, std::string_view key, const T& value) {
    if (value != usual) add(key, value);
  }
  [[nodiscard]] const std::string& text() const { return text_; }

 private:
  std::string text_;
};

// `chosen` has one bit for each field, from the lowest.
void add_quotas(Details& details, const Quota& quota, unsigned chosen) {
  constexpr std::array kNames{"clients",         "leases",  "waiters", "rate",
                              "connection_rate", "results", "max_ttl", "max_wait"};
  static_assert(kNames.size() == boost::pfr::tuple_size_v<Quota>);
  boost::pfr::for_each_field(quota, [&](auto value, std::size_t index) {
    if ((chosen >> index & 1) != 0) details.add(kNames.at(index), value);
  });
}

void add_permits(Details& details, const std::vector<Permit>& permits) {
  for (const Permit& permit : permits) details.add(name(permit.right), permit.prefix + "*");
}

void add_policy(Details& details, const Policy& policy) {
  if (!boost::pfr::eq_fields(policy.quota, Quota{})) add_quotas(details, policy.quota, ~0U);
  add_permits(details, policy.permits);
}

// Returns the command's name.
std::string_view add_principal_change(Details& details, const Administer& request) {
  const Overloaded cases{
      [&](const Administer::Add& add) {
        add_policy(details, add.policy);
        return "add-principal";
      },
      [&](const Administer::Amend& amend) {
        add_policy(details, amend.policy);
        return "set-principal";
      },
      [&](const Administer::Edit& edit) {
        add_quotas(details, edit.quota, edit.quotas_set);
        for (const Bytes& prefix : edit.dropped) details.add("drop", prefix + "*");
        add_permits(details, edit.added);
        return "set-principal";
      },
      [&](const Administer::Rotate& rotate) {
        details.add("grace", rotate.grace);
        return "rotate-principal";
      },
      [&](const Administer::ShortenGrace& shorten) {
        details.add("grace", shorten.left);
        return "shorten-grace";
      },
      [&](const Administer::RivalTime& rival) {
        details.add("time", rival.time.value());
        return "rival-time";
      },
      [](Administer::Remove) { return "revoke-principal"; },
      [](Administer::ConfirmKey) { return "confirm-principal"; },
  };
  return std::visit(cases, request.change);
}

Details changed_limits(const Limits& old, const Limits& now) {
  Details details;
  details.add_unless(old.max_ttl, "max_ttl", now.max_ttl);
  details.add_unless(old.max_wait, "max_wait", now.max_wait);
  details.add_unless(old.confirm_within, "confirm_within", now.confirm_within);
  details.add_unless(old.client_idle, "client_idle", now.client_idle);
  details.add_unless(old.max_leases, "max_leases", now.max_leases);
  details.add_unless(old.max_waiters, "max_waiters", now.max_waiters);
  details.add_unless(old.max_clients, "max_clients", now.max_clients);
  details.add_unless(old.max_results, "max_results", now.max_results);
  details.add_unless(old.result_reserve_bytes, "result_reserve_bytes", now.result_reserve_bytes);
  details.add_unless(old.max_changes, "max_changes", now.max_changes);
  return details;
}

Details changed_members(nopaxos::MemberList old, const nopaxos::MemberList& now) {
  old.proxy_record() = now.proxy_record();  // It says nothing about the seat that holds it.
  Details details;
  const auto compare = [&](std::string_view role, const auto& before, const auto& after) {
    for (std::size_t i = 0; i < after.size(); ++i) {
      if (before[i] == after[i]) continue;
      details.add(fmt::format("{}-{}", role, i),
                  after[i].address.empty() ? "removed" : after[i].address);
    }
  };
  compare("replica", old.replicas, now.replicas);
  compare("sequencer", old.sequencers, now.sequencers);
  for (unsigned i = 0; i < 64; ++i) {
    if (((old.removed_proxies ^ now.removed_proxies) >> i & 1) == 0) continue;
    details.add(fmt::format("proxy-{}", i),
                (now.removed_proxies >> i & 1) != 0 ? "removed" : "added");
  }
  details.add("voters", std::ranges::count(now.group.voters, true));
  return details;
}

// Does nothing unless the operation is an operator's, and took effect.
void note_action(State& state, const Lane& lane, const Operation& operation, const Result& result) {
  const auto record = [&](std::string_view kind, ByteView subject, std::string_view key,
                          auto value) {
    Details details;
    details.add(key, value);
    state.actions.record(kind, subject, details.text(), lane.audit.actor());
  };
  if (const auto* request = std::get_if<Administer>(&operation)) {
    const auto* rival = std::get_if<Administer::RivalTime>(&request->change);
    if (rival != nullptr ? !rival->time : !std::holds_alternative<Principal>(result)) return;
    Details details;
    const std::string_view kind = add_principal_change(details, *request);
    state.actions.record(kind, request->principal, details.text(), lane.audit.actor());
  } else if (const auto* revoke = std::get_if<Revoke>(&operation)) {
    // A lone holder's is a Change that names its Actor, and schedulers make many of those.
    const auto* revoked = std::get_if<Revoked>(&result);
    if (revoked == nullptr || revoked->holders < 2) return;
    record("revoke", revoke->name, "holders", revoked->holders);
  } else if (const auto* preempt = std::get_if<Preempt>(&operation)) {
    const Name* name = lane.claims.names().find(preempt->acquire.name);
    const bool ran =
        std::holds_alternative<Queued>(result) || std::holds_alternative<Granted>(result);
    if (!ran || preempt->victim || name == nullptr) return;
    const auto revoked = std::ranges::count_if(name->holders, [&](const Claim* holder) {
      return holder->revoked && !holder->expired(state.clock.now);
    });
    if (revoked > 1) record("revoke", preempt->acquire.name, "holders", revoked);
  } else if (const auto* clear = std::get_if<ClearWaitQueue>(&operation)) {
    const auto* cleared = std::get_if<WaitQueueCleared>(&result);
    if (cleared == nullptr || cleared->removed == 0) return;
    record("revoke", clear->name, "waiters", cleared->removed);
  } else if (const auto* write = std::get_if<RecordWrite>(&operation)) {
    if (!write->manages_space()) return;
    const SpaceQuota& quota = std::get<Spaces>(result).spaces.front().quota;
    Details details;
    details.add("max_bytes", quota.bytes);
    details.add("rate", quota.rate);
    const char* kind = std::holds_alternative<RecordWrite::Add>(write->step)   ? "add-space"
                       : std::holds_alternative<RecordWrite::Set>(write->step) ? "set-space"
                                                                               : "remove-space";
    state.actions.record(kind, write->space, details.text(), state.audit.actor());
  } else if (const auto* shorten = std::get_if<ShortenWait>(&operation)) {
    if (!std::holds_alternative<WaitLeft>(result)) return;
    record("shorten-wait", {}, "longest_ttl", shorten->longest_ttl);
  } else if (const auto* both = std::get_if<ShortenWaits>(&operation)) {
    Details details;
    details.add("longest_ttl", both->leases.longest_ttl);
    details.add("longest_anchor_ttl", both->longest_anchor_ttl);
    state.actions.record("shorten-wait", {}, details.text(), state.audit.actor());
  }
}

// Null unless `operation` is such a request, or wraps one.
template <class Asked>
const Asked* as(const Operation& operation) {
  const LeaseOperation* wrapped = wrapped_in(operation);
  return wrapped != nullptr ? std::get_if<Asked>(wrapped) : std::get_if<Asked>(&operation);
}

// Whether `operation` is about to revoke only holders that are revoked already.
bool revokes_in_vain(const State& state, const Lane& lane, const Operation& operation) {
  const auto* revoke = as<Revoke>(operation);
  const auto* preempt = as<Preempt>(operation);
  if (revoke == nullptr && preempt == nullptr) return false;
  const Name* name =
      lane.claims.names().find(revoke != nullptr ? revoke->name : preempt->acquire.name);
  return name == nullptr || std::ranges::all_of(name->holders, [&](const Claim* holder) {
           return holder->revoked || holder->expired(state.clock.now);
         });
}

PackedHost host_of(const State& state, const Write& write) {
  const PackedHost& host = state.clients.by_id().find(write.client)->host;
  const auto* relay = std::get_if<Relay>(&write.operation);
  if (relay == nullptr || relay->host.empty()) return host;
  return PackedHost(relayed_host(relay->host, host.view()));
}

}  // namespace

Result run_audited(State& state, Lane& lane, PrincipalId principal, const Write& write,
                   const Operation& operation, absl::FunctionRef<Result()> apply) {
  if (state.config.version < nopaxos::kVersion2) return apply();
  const AuditContext::Acting acting(lane.audit, principal, host_of(state, write));
  if (state.config.version >= nopaxos::kVersion3 && revokes_in_vain(state, lane, operation)) {
    return apply();
  }
  Result result = apply();
  if (std::holds_alternative<Revoked>(result) || std::holds_alternative<WaitQueueCleared>(result) ||
      std::holds_alternative<Principal>(result) || std::holds_alternative<WaitLeft>(result) ||
      std::holds_alternative<Spaces>(result) || as<Preempt>(operation) != nullptr) {
    note_action(state, lane, unwrap(operation), result);
  }
  return result;
}

void note_reconfiguration(State& state, const nopaxos::ClusterConfig& before) {
  const auto record = [&](std::string_view kind, const Details& details) {
    if (!details.text().empty())
      state.actions.record(kind, {}, details.text(), state.audit.actor());
  };
  const std::optional old = logged_limits(before);
  if (before.version != state.config.version) {
    Details details;
    details.add("cluster_version", state.config.version);
    const bool is_new = !old && logged_limits(state.config).value_or(LoggedLimits{}).new_cluster;
    record(is_new ? "init" : "upgrade", details);
  }
  if (!old) return;
  record("set-limit", changed_limits(old->in_force, state.limits));
  if (before.members == state.config.members) return;
  record("members", changed_members(before.members, state.config.members));
}

}  // namespace tidelock::leases
