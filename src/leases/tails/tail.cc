#include "leases/tails/tail.h"

#include <algorithm>

#include "leases/admission/validation.h"
#include "leases/logged_limits.h"
#include "leases/operations/held.h"
#include "leases/operations/relay.h"
#include "wire/codec.h"

namespace tidelock::leases {
namespace {

// A log also has requests that were bound to be denied, and those must not let any key's holder
// cordon any name. But the right, or the key, may have come or gone in a tail.
bool may_have_been_allowed(const Tail::Name& mention, const std::vector<Principal>& accounts,
                           const std::set<Bytes>& changed) {
  if (mention.by == kOperator) return true;
  const auto account = std::ranges::find(accounts, principal_of(mention.by),
                                         [](auto& one) { return principal_of(one.credential); });
  if (account == accounts.end()) return !changed.empty();
  const bool is_its_key = mention.by == account->credential || mention.by == account->previous;
  return changed.contains(account->name) ||
         (is_its_key && account->policy.allows(Right::kAdmin, mention.name));
}

// Adds the principals of `these` that `those` lack, or have with another key or policy.
void add_differing(const std::vector<Principal>& these, const std::vector<Principal>& those,
                   std::set<Bytes>& names) {
  const auto essence = [](const Principal& one) {
    return std::pair(is_suspended(one.credential) ? one.previous : one.credential,
                     wire::encode(one.policy));
  };
  for (const Principal& one : these) {
    const auto other = std::ranges::find(those, one.name, &Principal::name);
    if (other == those.end() || essence(*other) != essence(one)) names.insert(one.name);
  }
}

std::set<Bytes> changed_principals(std::span<const Tail> tails) {
  std::set<Bytes> principals;
  for (const Tail& tail : tails) {
    principals.insert(tail.principals.begin(), tail.principals.end());
    if (!tail.is_snapshot) continue;
    add_differing(tail.accounts, tails.front().accounts, principals);
    add_differing(tails.front().accounts, tail.accounts, principals);
  }
  return principals;
}

TailAnchors longest_anchors(std::span<const Tail> tails, const std::set<Bytes>& changed) {
  std::map<Bytes, Millis> longest;
  for (const Tail& tail : tails) {
    for (const TailWrite& each : tail.records.all) {
      const Bytes& space = each.write.space;
      const auto* grant = std::get_if<RecordWrite::GrantAnchor>(&each.write.step);
      if (grant != nullptr &&
          may_have_been_allowed({space, each.by}, tails.front().accounts, changed)) {
        longest[space] = std::max(longest[space], grant->ttl);
      }
    }
  }
  return {{longest.begin(), longest.end()}};
}

Limits lowest(Limits one, const Limits& other) {
  const auto lower = [&](auto... limit) {
    ((one.*limit = std::min(one.*limit, other.*limit)), ...);
  };
  lower(&Limits::max_ttl, &Limits::max_wait, &Limits::confirm_within, &Limits::client_idle,
        &Limits::max_leases, &Limits::max_waiters, &Limits::max_clients, &Limits::max_results,
        &Limits::result_reserve_bytes, &Limits::max_changes);
  return one;
}

nopaxos::ClusterConfig strictest(const std::vector<nopaxos::ClusterConfig>& configs) {
  nopaxos::ClusterConfig held = configs.front();
  for (const nopaxos::ClusterConfig& config : configs) {
    const std::optional<LoggedLimits> its = logged_limits(config);
    if (!its) continue;
    LoggedLimits limits = logged_limits(held).value_or(*its);
    limits.in_force = lowest(limits.in_force, its->in_force);
    limits.ttl_ceiling = std::max(limits.ttl_ceiling, its->ttl_ceiling);
    held.limits = wire::encode(limits);
    held.version = std::max(held.version, config.version);
    held.number = std::max(held.number, config.number);
  }
  return held;
}

}  // namespace

void TailReader::read(const nopaxos::Request& request) {
  const std::optional decoded = wire::decode<Request>(request.body);
  const Write* write = decoded ? std::get_if<Write>(&*decoded) : nullptr;
  if (write == nullptr || find_problem(*decoded, kWidestLimits)) return;
  const nopaxos::Credential by = request.caller.credential;
  const Operation operation = unwrap(write->operation);
  if (const auto* cordon = std::get_if<Cordon>(&operation)) {
    reasons_[{cordon->name, by}] = cordon->reason;
  } else if (const auto* uncordon = std::get_if<Uncordon>(&operation)) {
    reasons_.try_emplace({uncordon->name, by});
  } else if (const auto* records = std::get_if<RecordWrite>(&operation)) {
    const Condition* condition = condition_of(write->operation);
    records_.all.push_back({*records, FoundIn::kLog, by, write->client, write->number,
                            condition != nullptr ? std::optional(*condition) : std::nullopt});
  } else if (const auto* administer = std::get_if<Administer>(&operation)) {
    if (by != kOperator || !may_outlive_a_loss(operation)) return;
    if (const auto* rival = std::get_if<Administer::RivalTime>(&administer->change)) {
      records_.rival_times.push_back({administer->principal, *rival->time});
    } else {
      principals_.insert(administer->principal);
    }
  }
}

// A leader proposes a configuration only once the one before it is committed.
void TailReader::read(const nopaxos::ClusterConfig& config) {
  if (config.number <= committed_.number) return;
  if (!is_beyond_hole_ && !doubted_.empty()) committed_ = std::exchange(doubted_, {}).back();
  doubted_.push_back(config);
}

Tail TailReader::tail() const {
  Tail tail{.principals = {principals_.begin(), principals_.end()},
            .committed = committed_,
            .doubted = doubted_};
  for (const auto& [key, reason] : reasons_) tail.names.push_back({key.first, key.second, reason});
  tail.records = records_;
  return tail;
}

Tail tail_of_snapshot(const std::vector<Cordon>& cordons, std::vector<Principal> accounts,
                      const nopaxos::ClusterConfig& config) {
  Tail tail{.doubted = {config}, .accounts = std::move(accounts), .is_snapshot = true};
  for (const Cordon& cordon : cordons)
    tail.names.push_back({cordon.name, kOperator, cordon.reason});
  return tail;
}

std::vector<nopaxos::ClusterConfig> possible_configs(std::span<const Tail> tails) {
  const auto number = [](const Tail& tail) { return tail.committed.number; };
  std::vector configs{std::ranges::max_element(tails, {}, number)->committed};
  for (const Tail& tail : tails) {
    for (const nopaxos::ClusterConfig& doubted : tail.doubted) {
      if (tail.is_snapshot || doubted.number > configs.front().number) configs.push_back(doubted);
    }
  }
  return configs;
}

Holds holds_for(std::span<const Tail> tails, Serial serial) {
  const std::set<Bytes> principals = changed_principals(tails);
  Holds holds{.principals = {principals.begin(), principals.end()},
              .serial = serial,
              .config = strictest(possible_configs(tails))};
  if (holds.config.version == nopaxos::kVersion1) return holds;  // It refuses every cordon.

  std::map<Bytes, Bytes> reasons;
  for (const Tail& tail : tails) {
    for (const Tail::Name& mention : tail.names) {
      if (!may_have_been_allowed(mention, tails.front().accounts, principals)) continue;
      if (Bytes& reason = reasons[mention.name]; reason.empty()) reason = mention.reason;
    }
  }
  for (const auto& [name, reason] : reasons) holds.cordons.push_back({name, reason});
  if (holds.config.version >= nopaxos::kVersion5)
    holds.anchors = longest_anchors(tails, principals);
  return holds;
}

std::vector<DoubtedCommit> doubted_commits(std::span<const Tail> tails) {
  const std::set<Bytes> principals = changed_principals(tails);
  std::vector<TailWrite> allowed;
  for (const Tail& tail : tails) {
    std::ranges::copy_if(tail.records.all, std::back_inserter(allowed), [&](const TailWrite& each) {
      return may_have_been_allowed({each.write.space, each.by}, tails.front().accounts, principals);
    });
  }
  return join_commits(allowed);
}

std::vector<RecordWrite> doubted_space_changes(std::span<const Tail> tails) {
  std::vector<RecordWrite> changes;
  std::set<std::pair<ClientId, RequestNumber>> seen;
  for (const Tail& tail : tails) {
    for (const TailWrite& each : tail.records.all) {
      if (each.by != kOperator || !each.write.manages_space()) continue;
      if (seen.emplace(each.client, each.number).second) changes.push_back(each.write);
    }
  }
  return changes;
}

std::vector<RivalTimeChange> doubted_rival_times(std::span<const Tail> tails) {
  std::vector<RivalTimeChange> changes;
  for (const Tail& tail : tails) {
    for (const RivalTimeChange& change : tail.records.rival_times) {
      std::erase(changes, change);
      changes.push_back(change);
    }
  }
  return changes;
}

}  // namespace tidelock::leases
