#include "leases/machine/short_path.h"

#include <algorithm>
#include <variant>

#include "leases/machine/dispatcher.h"
#include "leases/machine/state.h"
#include "leases/validation.h"

namespace tidelock::leases {
[[gnu::flatten]] bool ShortPath::try_to_dispatch(const nopaxos::Request& request,
                                                 ShortWrite& write) {
  const nopaxos::Caller& caller = request.caller;
  if (credential_ != caller.credential) look_up(caller.credential);
  if (account_ == nullptr) return false;
  if (write.kind == ShortWrite::Kind::kKeepAlive) {
    dispatcher_.keep_alive(*write.keep_alive, account_->policy, write.likely_client,
                           write.likely_group);
    return true;
  }
  const Client* found = state_.clients.by_id().find_by_guess(write.client, write.likely_client);
  if (found == nullptr || !is_plainly_valid(write)) return false;
  if (found->guest && write.kind == ShortWrite::Kind::kAcquire) return false;
  Client* client = state_.clients.begin_write(caller, account_->policy.quota, *found, write.number,
                                              write.acknowledged);
  if (client == nullptr) return false;
  write.checks_names = checks_names_;
  dispatcher_.write(write, *account_, *client);
  return true;
}

bool ShortPath::try_to_span(State& state, Dispatcher& dispatcher, const Account& account,
                            const nopaxos::Caller& caller, const Write& write) {
  const auto& all = std::get<AcquireAll>(write.operation);
  const auto is_home = [&](const auto& member) {
    return state.tables.lane_of(ByteView(member.name)) == kHomeLane;
  };
  if (std::ranges::any_of(all.members, is_home) || !state.lanes.has_spare_tokens()) return false;
  const Client* found = state.clients.by_id().find(write.client);
  if (found == nullptr || found->guest) return false;
  Client* client = state.clients.begin_write(caller, account.policy.quota, *found, write.number,
                                             write.acknowledged);
  if (client != nullptr) dispatcher.span_lanes(write, account, *client);
  return client != nullptr;
}

[[gnu::noinline]] void ShortPath::look_up(nopaxos::Credential credential) {
  credential_ = credential;
  account_ = state_.principals.authenticate(credential);
  checks_names_ = account_ != nullptr && !account_->policy.allows_all(Right::kHold);
}

// Whether no limit, of any cluster version, could refuse it.
bool ShortPath::is_plainly_valid(const ShortWrite& write) const {
  using enum ShortWrite::Kind;
  if (write.number <= write.acknowledged) return false;
  if (write.kind != kAcquire && (write.kind != kRenew || write.ttl == 0ms)) return true;
  if (write.ttl < kMinTtl || write.ttl > state_.limits.max_ttl ||
      write.client.value <= state_.past_limits.last_version_1_client) {
    return false;
  }
  const Millis longest_wait =
      (state_.config.version == nopaxos::kVersion1 ? state_.limits : kWidestLimits).max_wait;
  return write.kind == kRenew ||
         (is_valid_name(write.name) && write.value.size() <= kMaxValue &&
          write.limit >= kExclusive && write.limit <= kShared && write.wait <= longest_wait);
}

}  // namespace tidelock::leases
