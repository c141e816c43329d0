#include "leases/machine/short_path.h"

#include <concepts>
#include <cstring>
#include <variant>

#include "leases/machine/state.h"
#include "leases/validation.h"
#include "wire/nib.h"

namespace tidelock::leases {
namespace {

template <class Variant, auto kIndex, class Alternative>
constexpr bool kIsAt =
    std::same_as<std::variant_alternative_t<static_cast<std::size_t>(kIndex), Variant>,
                 Alternative>;

constexpr char kGrantedTag = 1;
constexpr char kReleasedTag = 5;
static_assert(kIsAt<Request, 0, Write> && kIsAt<Operation, ShortWrite::Kind::kRenew, Renew> &&
              kIsAt<Operation, ShortWrite::Kind::kAcquire, Acquire> &&
              kIsAt<Operation, ShortWrite::Kind::kRelease, Release>);
static_assert(kIsAt<Result, 0, Renewed> && kIsAt<Result, kGrantedTag, Granted> &&
              kIsAt<Result, kReleasedTag, Released>);

// The encoding of Renewed, stored as one word. It is hashed and copied at once, and a load that
// spans several recent stores must wait until all earlier stores have reached the cache.
char* write_renewed(char* out, Millis ttl) {
  static_assert(kWidestLimits.max_ttl.count() >> 49 == 0, "its varint has at most seven bytes");
  std::uint64_t word = 0;
  std::size_t size = 1;
  std::uint64_t rest = ttl.count();
  for (; rest >= 0x80; rest >>= 7) word |= ((rest & 0x7f) | 0x80) << 8 * size++;
  word |= rest << 8 * size++;
  std::memcpy(out, &word, sizeof word);
  return out + size;
}

}  // namespace

[[gnu::flatten]] void ShortPath::decode(const nopaxos::Request& request, ShortWrite& write) {
  using enum ShortWrite::Kind;
  write.kind = kNone;
  wire::Cursor in(request.body);
  const auto get_all = [&](auto&... fields) { (wire::get(in, fields), ...); };
  if (in.varint() != 0) return;
  std::uint8_t operation = 0;
  get_all(write.client, write.number, write.acknowledged, operation);
  const ShortWrite::Kind kind{operation};
  if (kind == kRenew) [[likely]] {
    get_all(write.handle, write.ttl);
    if (credential_ != request.caller.credential) look_up(request.caller.credential);
    write.reads_name = checks_names_;
  } else if (kind == kAcquire) {
    get_all(write.name, write.handle.secret, write.ttl, write.limit, write.value, write.wait);
  } else if (kind == kRelease) {
    get_all(write.handle);
  } else {
    return;
  }
  if (in.ok() && in.rest().empty()) write.kind = kind;
}

[[gnu::flatten]] ByteView ShortPath::try_to_answer(const nopaxos::Caller& caller,
                                                   const ShortWrite& write) {
  using enum ShortWrite::Kind;
  if (credential_ != caller.credential) look_up(caller.credential);
  const Client* client = state_.clients.by_id().find_by_guess(write.client, write.likely_client);
  if (account_ == nullptr || client == nullptr || write.number <= write.acknowledged) return {};
  if (write.kind == kRenew) return renew(caller, *client, write);
  return write.kind == kAcquire ? acquire(caller, *client, write) : release(caller, *client, write);
}

[[gnu::noinline]] void ShortPath::look_up(nopaxos::Credential credential) {
  credential_ = credential;
  account_ = state_.principals.authenticate(credential);
  checks_names_ = account_ != nullptr && !account_->policy.allows_all(Right::kHold);
}

const Claim* ShortPath::find_held(const ShortWrite& write) const {
  const Claim* lease =
      state_.claims.by_token().find_by_guess(write.handle.token, write.likely_lease);
  if (lease == nullptr || lease->secret != write.handle.secret || !lease->held() ||
      lease->revoked || lease->expired(state_.clock.now) || lease->in_gang()) {
    return nullptr;
  }
  return checks_names_ && state_.claims.denied_name(*lease, account_->policy) ? nullptr : lease;
}

// Whether no limit or quota, of any cluster version, could refuse the write's TTL.
bool ShortPath::is_plainly_allowed(const ShortWrite& write, Millis granted_ttl) const {
  if (write.ttl < kMinTtl || write.ttl > state_.limits.max_ttl) return false;
  return write.ttl <= granted_ttl ||
         (write.ttl <= account_->policy.quota.ttl &&
          write.client.value > state_.past_limits.last_version_1_client);
}

StoredResult* ShortPath::begin(const nopaxos::Caller& caller, const Client& client,
                               const ShortWrite& write) const {
  return state_.clients.begin_newest_write(caller, account_->policy.quota, client, write.number,
                                           write.acknowledged);
}

ByteView ShortPath::renew(const nopaxos::Caller& caller, const Client& client,
                          const ShortWrite& write) {
  const Claim* lease = find_held(write);
  if (lease == nullptr || (write.ttl != 0ms && !is_plainly_allowed(write, lease->ttl))) return {};
  StoredResult* stored = begin(caller, client, write);
  if (stored == nullptr) return {};

  const Millis ttl = write.ttl == 0ms ? lease->ttl : write.ttl;
  state_.claims.extend(*lease, state_.clock.now + ttl);
  stored->reply.write([&](char* next) { return write_renewed(next, ttl); });
  return stored->reply;
}

[[gnu::noinline, gnu::flatten]] ByteView ShortPath::acquire(const nopaxos::Caller& caller,
                                                            const Client& client,
                                                            const ShortWrite& write) {
  const Applicant who{caller, write.client, account_->policy.quota};
  const Millis longest_wait =
      (state_.config.version == nopaxos::kVersion1 ? state_.limits : kWidestLimits).max_wait;
  if (client.guest || !is_valid_name(write.name) || write.value.size() > kMaxValue ||
      write.limit < kExclusive || write.limit > kShared || write.wait > longest_wait ||
      !is_plainly_allowed(write, 0ms) ||
      (checks_names_ && !account_->policy.allows(Right::kHold, write.name))) {
    return {};
  }
  if (const Name* taken = state_.claims.names().by_text().find(write.name, write.hash)) {
    return refuse(caller, client, write, *taken);
  }
  if (!state_.registrar.has_room_for_one(who)) return {};
  StoredResult* stored = begin(caller, client, write);
  if (stored == nullptr) return {};

  const Witness::Acting acting(state_.witness, who.principal(), client.host);
  const Granted granted{state_.registrar.grant_unused(who, write), write.ttl};
  stored->reply.write([&](char* next) {
    *next = kGrantedTag;
    return wire::put_in_place(next + 1, granted);
  });
  return stored->reply;
}

ByteView ShortPath::refuse(const nopaxos::Caller& caller, const Client& client,
                           const ShortWrite& write, const Name& taken) {
  StoredResult* stored =
      state_.registrar.plainly_refuses(taken, write) ? begin(caller, client, write) : nullptr;
  if (stored == nullptr) return {};

  state_.registrar.note_refusal(taken);
  // Not the stored copy, whose block is seldom in the cache.
  const ByteView reply = encode_busy(taken, state_.claims, state_.clock.now, busy_);
  stored->reply.assign(reply);
  return reply;
}

[[gnu::noinline, gnu::flatten]] ByteView ShortPath::release(const nopaxos::Caller& caller,
                                                            const Client& client,
                                                            const ShortWrite& write) {
  const Claim* lease = find_held(write);
  StoredResult* stored = lease != nullptr ? begin(caller, client, write) : nullptr;
  if (stored == nullptr) return {};

  const Witness::Acting acting(state_.witness, principal_of(caller.credential), client.host);
  state_.lines.begin_request();
  state_.registrar.release_live(*lease);
  stored->reply.assign({&kReleasedTag, 1});
  return stored->reply;
}

}  // namespace tidelock::leases
