// The part of Registrar that ends the wait after a loss. Lease time began at zero with the loss, so
// what has been waited already counts. See journal/the-longest-ttl.md.
#include <fmt/core.h>

#include <algorithm>

#include "leases/machine/registrar.h"
#include "leases/operations/failures.h"
#include "leases/operations/relay.h"

namespace tidelock::leases {
namespace {

Failed unchanged(ByteView why) {
  return {Failed::Reason::kInvalid, fmt::format("nothing was changed: {}", why)};
}

}  // namespace

Result Registrar::shorten_wait(const ShortenWait& request) {
  if (auto failure = refuse_word(request)) return *failure;
  const LeaseTime asked(outlasting(request.longest_ttl));
  if (version_ < nopaxos::kVersion5) {
    grants_from_ = std::min(grants_from_, asked);
  } else if (now_ < grants_from_) {
    grants_from_ = std::max<LeaseTime>(asked, now_);
  }
  return WaitLeft{std::chrono::ceil<Millis>(std::max<LeaseTime>(grants_from_, now_) - now_)};
}

Result Registrar::shorten_waits(const ShortenWaits& request) {
  if (auto failure = refuse_word(request.leases)) return *failure;
  const LeaseTime end = std::max(grants_from_, anchor_waits_.end_for(AnchorWaits::kEverySpace));
  if (auto failure = refuse_late_word("anchors", end, request.longest_anchor_ttl)) return *failure;
  if (now_ < end) {
    const LeaseTime asked(outlasting(request.longest_anchor_ttl));
    anchor_waits_.set(AnchorWaits::kEverySpace, std::max<LeaseTime>(asked, now_));
  }
  if (request.leases.holders_are_gone) anchor_waits_.forget_single_spaces();
  return shorten_wait(request.leases);
}

std::optional<Failed> Registrar::refuse_word(const ShortenWait& request) const {
  if (request.loss != loss_)
    return unchanged("the cluster has accepted another loss since this was asked");
  if (request.longest_ttl < ended_ttl_ && now_ < grants_from_ && !request.holders_are_gone) {
    return unchanged(
        fmt::format("a lease from before the loss had a TTL of {} ms; give at least that, or stop "
                    "the holders of such leases and add --holders-are-gone",
                    ended_ttl_.count()));
  }
  if (version_ < nopaxos::kVersion5) return std::nullopt;
  return refuse_late_word("leases", grants_from_, request.longest_ttl);
}

// A wait that has ended cannot be made longer. A cluster that had none follows no other.
std::optional<Failed> Registrar::refuse_late_word(ByteView what, LeaseTime end, Millis ttl) const {
  if (now_ < end || end == LeaseTime{} || LeaseTime(outlasting(ttl)) <= end) return std::nullopt;
  return unchanged(fmt::format(
      "{} are being granted already, after a wait that covered TTLs of {} ms. A longer one from "
      "before the loss may have two holders, so stop its old holder",
      what, outlasted_by(std::chrono::floor<Millis>(end.time_since_epoch())).count()));
}

std::optional<Failed> Registrar::refuse_anchor(const Operation& operation) const {
  if (anchor_waits_.ends().empty()) return std::nullopt;
  const LeaseOperation* wrapped = wrapped_in(operation);
  const auto* write =
      wrapped != nullptr ? std::get_if<RecordWrite>(wrapped) : std::get_if<RecordWrite>(&operation);
  if (write == nullptr || !std::holds_alternative<RecordWrite::GrantAnchor>(write->step))
    return std::nullopt;
  const LeaseTime end = anchor_waits_.end_for(write->space);
  if (end <= std::max<LeaseTime>(now_, grants_from_)) return std::nullopt;
  return quarantined(end - now_, "no anchor in this space");
}

}  // namespace tidelock::leases
