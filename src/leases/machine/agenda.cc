#include "leases/machine/agenda.h"

#include <algorithm>
#include <concepts>
#include <variant>

#include "leases/machine/state.h"
#include "leases/validation.h"
#include "leases/versions.h"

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

bool only_reads(const Request& request) {
  return std::holds_alternative<Get>(request) || std::holds_alternative<List>(request) ||
         std::holds_alternative<Validate>(request) || std::holds_alternative<Watch>(request) ||
         std::holds_alternative<ReadRange>(request) || std::holds_alternative<Inspect>(request) ||
         std::holds_alternative<RecordRead>(request);
}

}  // namespace

void Agenda::clear() {
  batches_.clear();
  others_.clear();
  requests_ = keep_alives_used_ = 0;
  taken_ = {};
  credential_.reset();
}

void Agenda::add(Batch batch, const State& state, bool has_short_path) {
  check(is_untouched(), "batches are expected only once all earlier ones have run");
  batches_.push_back(batch);
  writes_.resize(std::max(writes_.size(), requests_ + batch.requests.size()));
  for (const nopaxos::Request& request : batch.requests) {
    ShortWrite& write = writes_[requests_++];
    write.kind = ShortWrite::Kind::kNone;
    if (has_short_path) decode(request, state, write);
    if (write.kind != ShortWrite::Kind::kNone) continue;
    std::optional<Request>& decoded = others_.emplace_back(std::in_place);
    if (!decode_request(request.body, state.config.version, *decoded) ||
        (!batch.is_heard && only_reads(*decoded))) {
      decoded.reset();
    }
  }
}

void Agenda::fetch_all(Lookahead& lookahead) {
  for (Place place; place.batches < batches_.size();) {
    each_in_next(
        place, [&](const nopaxos::Request&, ShortWrite& write) { lookahead.note(write); },
        [&](const nopaxos::Request& request, const std::optional<Request>& decoded) {
          if (decoded) lookahead.note(request.caller, *decoded);
        });
  }
  lookahead.fetch_rest(std::span(writes_).first(requests_));
}

[[gnu::flatten]] void Agenda::decode(const nopaxos::Request& request, const State& state,
 ShortWrite& write) {
  using enum ShortWrite::Kind;
  wire::Cursor in(request.body);
  const auto get_all = [&](auto&... fields) { (wire::get(in, fields), ...); };
  if (const std::uint64_t tag = in.varint(); tag != 0) {
    if (tag == kKeepAliveTag && state.config.version >= nopaxos::kVersion2)
      decode_keep_alive(in, write);
    return;
  }
  std::uint8_t operation = 0;
  get_all(write.client, write.number, write.acknowledged, operation);
  const ShortWrite::Kind kind{operation};
  if (kind == kRenew) [[likely]] {
    get_all(write.handle, write.ttl);
    if (credential_ != request.caller.credential) {
      const Account* account = state.principals.authenticate(*(credential_ = request.caller.credential));
      checks_names_ = account != nullptr && !account->policy.allows_all(Right::kHold);
    }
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

[[gnu::noinline, gnu::flatten]] void Agenda::decode_keep_alive(wire::Cursor& in,
                                                                  ShortWrite& write) {
  if (keep_alives_used_ == keep_alives_.size()) keep_alives_.emplace_back();
  KeepAlive& request = keep_alives_[keep_alives_used_];
  request.joins.clear();
  wire::get(in, request);
  if (!in.ok() || !in.rest().empty() || find_problem_in_keep_alive(request)) return;
  ++keep_alives_used_;
  write.kind = ShortWrite::Kind::kKeepAlive;
  write.client = request.client;
  write.keep_alive = &request;
}

}  // namespace tidelock::leases
