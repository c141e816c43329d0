// The part of Lane that runs a WriteTask. Most are renewals, acquires of unused names and releases,
// which succeed, or acquires of held names, which are refused. Those take a fraction of the
// instructions that Registrar::apply() would. See journal/short-paths.md.
#include <concepts>
#include <cstring>
#include <variant>

#include "leases/admission/validation.h"
#include "leases/machine/lane.h"
#include "leases/machine/rights.h"
#include "leases/operations/encode_result.h"
#include "wire/nib.h"

namespace tidelock::leases {
namespace {

constexpr char kGrantedTag = 1;
constexpr char kReleasedTag = 5;
static_assert(std::same_as<std::variant_alternative_t<0, Result>, Renewed> &&
              std::same_as<std::variant_alternative_t<kGrantedTag, Result>, Granted> &&
              std::same_as<std::variant_alternative_t<kReleasedTag, Result>, Released>);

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

Operation in_full(const ShortOperation& brief) {
  using enum ShortOperation::Kind;
  if (brief.kind == kRenew) return Renew{brief.handle, brief.ttl};
  if (brief.kind == kConfirm) return Confirm{brief.handle};
  if (brief.kind == kRelease) return Release{brief.handle};
  return Acquire{Bytes(brief.name), brief.handle.secret,
                 Terms{brief.ttl, brief.limit, Bytes(brief.value)}, brief.wait};
}

Applicant applicant_of(const WriteTask& task, const Holdings& elsewhere) {
  return {task.caller, task.operation.client, task.account->policy.quota, elsewhere};
}

}  // namespace

[[gnu::flatten]] ByteView Lane::run(const WriteTask& task, const Holdings& elsewhere) {
  using enum ShortOperation::Kind;
  repeated_.expect(task.operation, claims);
  if (task.token != Token{}) count_tokens_from({task.token.value - 1});
  const ShortOperation::Kind kind = task.operation.kind;
  const ByteView reply = kind == kRenew     ? renew(task)
                         : kind == kAcquire ? acquire(task, elsewhere)
                         : kind == kRelease ? release(task)
                                            : ByteView();
  return reply.empty() ? apply(task, elsewhere) : reply;
}

const Claim* Lane::find_held(const WriteTask& task) const {
  const ShortOperation& write = task.operation;
  const Claim* lease = claims.by_token().find_by_guess(write.handle.token, write.likely_lease);
  if (lease == nullptr || lease->secret != write.handle.secret || !lease->held() ||
      lease->revoked || lease->expired(now) || lease->in_gang()) {
    return nullptr;
  }
  return write.checks_names && claims.denied_name(*lease, task.account->policy) ? nullptr : lease;
}

ByteView Lane::renew(const WriteTask& task) {
  const Claim* lease = find_held(task);
  const Millis asked = task.operation.ttl;
  if (lease == nullptr || (asked > lease->ttl && asked > task.account->policy.quota.ttl)) return {};
  const Millis ttl = asked == 0ms ? lease->ttl : asked;
  claims.extend(*lease, now + ttl);
  return {short_reply_.data(), write_renewed(short_reply_.data(), ttl)};
}

[[gnu::noinline, gnu::flatten]] ByteView Lane::acquire(const WriteTask& task,
                                                       const Holdings& elsewhere) {
  const ShortOperation& write = task.operation;
  const Policy& policy = task.account->policy;
  if (write.ttl > policy.quota.ttl) return {};
  if (write.checks_names && !policy.allows(Right::kHold, write.name)) return {};
  if (const Name* taken = claims.names().by_text().find(write.name, write.hash)) {
    if (!registrar.plainly_refuses(*taken, write)) return {};
    registrar.note_refusal(*taken);
    return encode_busy(*taken, claims, now, short_reply_);
  }
  const Applicant who = applicant_of(task, elsewhere);
  if (!registrar.has_room_for_one(who)) return {};
  const AuditContext::Acting acting(audit, who.principal(), task.host);
  const Granted granted{registrar.grant_unused(who, write), write.ttl};
  short_reply_[0] = kGrantedTag;
  return {short_reply_.data(), wire::put_in_place(&short_reply_[1], granted)};
}

[[gnu::noinline, gnu::flatten]] ByteView Lane::release(const WriteTask& task) {
  const Claim* lease = find_held(task);
  if (lease == nullptr) return {};
  const AuditContext::Acting acting(audit, principal_of(task.caller.credential), task.host);
  wait_queues.begin_request();
  registrar.release_live(*lease);
  return {&kReleasedTag, 1};
}

[[gnu::noinline]] ByteView Lane::apply(const WriteTask& task, const Holdings& elsewhere) {
  repeated_.clear();
  const Request request = Write{.operation = in_full(task.operation)};
  const Applicant who = applicant_of(task, elsewhere);
  const AuditContext::Acting acting(audit, who.principal(), task.host);
  const std::optional<Failed> denial = find_denial(*task.account, request, claims);
  encode_result(denial ? *denial : registrar.apply(who, std::get<Write>(request).operation),
                reply_);
  return reply_;
}

}  // namespace tidelock::leases
