#include "leases/machine/short_path.h"

#include <algorithm>
#include <concepts>
#include <variant>

#include "leases/admission/validation.h"
#include "leases/machine/dispatcher.h"
#include "leases/machine/state.h"

namespace tidelock::leases {
namespace {

template <class Variant, auto kIndex, class Alternative>
constexpr bool kIsAt =
    std::same_as<std::variant_alternative_t<static_cast<std::size_t>(kIndex), Variant>,
                 Alternative>;

constexpr std::uint64_t kKeepAliveTag = 9;
static_assert(kIsAt<Request, 0, Write> && kIsAt<Request, kKeepAliveTag, KeepAlive> &&
              kIsAt<Operation, ShortWrite::Kind::kRenew, Renew> &&
              kIsAt<Operation, ShortWrite::Kind::kAcquire, Acquire> &&
              kIsAt<Operation, ShortWrite::Kind::kConfirm, Confirm> &&
              kIsAt<Operation, ShortWrite::Kind::kRelease, Release>);

}  // namespace

[[gnu::flatten]] void ShortPath::decode(const nopaxos::Request& request, ShortWrite& write) {
  using enum ShortWrite::Kind;
  write.kind = kNone;
  wire::Cursor in(request.body);
  const auto get_all = [&](auto&... fields) { (wire::get(in, fields), ...); };
  if (const std::uint64_t tag = in.varint(); tag != 0) {
    if (tag == kKeepAliveTag && state_.config.version >= nopaxos::kVersion2)
      decode_keep_alive(in, write);
    return;
  }
  std::uint8_t operation = 0;
  get_all(write.client, write.number, write.acknowledged, operation);
  const ShortWrite::Kind kind{operation};
  if (kind == kRenew) [[likely]] {
    get_all(write.handle, write.ttl);
    if (credential_ != request.caller.credential) look_up(request.caller.credential);
    write.checks_names = checks_names_;  // For the Lookahead.
  } else if (kind == kAcquire) {
    get_all(write.name, write.handle.secret, write.ttl, write.limit, write.value, write.wait);
  } else if (kind == kRelease || kind == kConfirm) {
    get_all(write.handle);
  } else {
    return;
  }
  if (in.ok() && in.rest().empty()) write.kind = kind;
}

[[gnu::noinline, gnu::flatten]] void ShortPath::decode_keep_alive(wire::Cursor& in,
                                                                  ShortWrite& write) {
  if (decoded_ == keep_alives_.size()) keep_alives_.emplace_back();
  KeepAlive& request = keep_alives_[decoded_];
  request.joins.clear();
  wire::get(in, request);
  if (!in.ok() || !in.rest().empty() || find_problem_in_keep_alive(request)) return;
  ++decoded_;
  write.kind = ShortWrite::Kind::kKeepAlive;
  write.client = request.client;
  write.keep_alive = &request;
}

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
  if (SpanningTask::needs_home(write.operation, state.tables) || !state.lanes.has_spare_tokens())
    return false;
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
