#include "client/gang_call.h"

#include <algorithm>

#include "leases/failures.h"
#include "leases/relay.h"

namespace tidelock::client {
namespace {

using leases::GangStage;
using leases::GangStep;

constexpr std::size_t kGangRequestsAtOnce = 32;
constexpr Duration kGangRetryPause = 10ms;

Reply done_with(leases::Result result, Instant now) {
  return {.outcome = Outcome::kDone, .result = std::move(result), .ended = now};
}

}  // namespace

void GangCall::acquire(GangRequest request, Instant now) {
  until_ = request.wait > leases::kWidestLimits.max_wait ? kNever : now + request.wait;
  request_ = std::move(request);
  begin(now);
}

// A client whose queue is full replies before its write() or read() has returned.
ReplyHandler GangCall::never_at_once(ReplyHandler on_reply) {
  return [self = shared_from_this(), on_reply = std::move(on_reply)](const Reply& reply) {
    if (reply.outcome != Outcome::kNotExecuted) return on_reply(reply);
    self->port_.at(reply.ended, [self, on_reply, reply](Instant) { on_reply(reply); });
  };
}

void GangCall::begin(Instant now) {
  const Duration left =
      until_ == kNever ? leases::kWidestLimits.max_wait : std::max(until_, now) - now;
  next_part_ = 0;
  has_begun_ = false;
  send(GangStep::Begin{request_.plan.size, std::chrono::ceil<leases::Millis>(left)}, now);
}

void GangCall::send(Step step, Instant now) {
  const bool confirms = std::holds_alternative<GangStep::Confirm>(step);
  const bool is_checked =
      !is_granted_ && (confirms || std::holds_alternative<GangStep::Begin>(step));
  ++out_;
  port_.write(on_condition(is_checked ? request_.condition : std::nullopt,
                           GangStep{request_.lease, request_.plan.digest, std::move(step)}),
              now,
              never_at_once([this, confirms](const Reply& reply) { on_state(reply, confirms); }));
}

void GangCall::add_parts(Instant now) {
  while (next_part_ < request_.plan.parts.size() && out_ < kGangRequestsAtOnce && !failure_) {
    send(request_.plan.parts[next_part_++], now);
  }
}

void GangCall::on_state(const Reply& reply, bool confirms) {
  --out_;
  const auto* state = reply.as<leases::GangState>();
  if (confirms && reply.outcome == Outcome::kUnknown) may_be_granted_ = true;
  if (state == nullptr && !failure_) failure_ = reply;
  if (state != nullptr && state->stage == GangStage::kFilling) add_parts(reply.ended);
  if (state != nullptr && state->stage < GangStage::kEnding) has_begun_ = true;
  if (out_ > 0) return;
  if (!failure_) return go_on(*state, confirms, reply.ended);

  Reply failure = std::move(*failure_);
  failure_.reset();
  if (failure.outcome == Outcome::kDone || failure.abandoned || !may_wait(reply.ended)) {
    return fail(std::move(failure));
  }
  port_.at(reply.ended + kGangRetryPause, std::bind_front(&GangCall::begin, shared_from_this()));
}

void GangCall::go_on(const leases::GangState& state, bool confirms, Instant now) {
  is_granted_ =
      is_granted_ || state.stage == GangStage::kGranting || state.stage == GangStage::kHeld;
  if (state.stage == GangStage::kHeld) return list(state.name, now);
  const bool has_lapsed = confirms && state.stage == GangStage::kEnded;
  if (has_lapsed && !may_wait(now)) return fail(done_with(leases::Busy{}, now));
  if (has_lapsed || !has_begun_) {
    return port_.at(now + state.pause, std::bind_front(&GangCall::begin, shared_from_this()));
  }
  const bool is_stuck = state.stage == GangStage::kWaiting || state.stage == GangStage::kFilling;
  if (!confirms) return send(GangStep::Confirm{}, now);
  if (is_stuck && !may_wait(now)) return send(GangStep::Cancel{}, now);
  port_.at(
      is_stuck ? std::min(now + state.pause, until_) : now + state.pause,
      [self = shared_from_this(), is_pending = state.stage <= GangStage::kWaiting](Instant then) {
        const bool gives_up = is_pending && self->port_.is_unwanted();
        self->send(gives_up ? Step(GangStep::Cancel{}) : GangStep::Confirm{}, then);
      });
}

void GangCall::fail(Reply reply) {
  if (request_.plan.size == 0) return port_.on_failure(reply);
  if (has_begun_ && !is_granted_ && !reply.abandoned && reply.as<leases::Busy>() == nullptr) {
    port_.write(GangStep{request_.lease, request_.plan.digest, GangStep::Cancel{}}, reply.ended,
                [](const Reply&) {});
  }
  // A lease that is gone may have passed on, with its gang.
  if (is_granted_ || may_be_granted_) {
    reply.outcome = Outcome::kUnknown;
    reply.still_trying = true;
    if (reply.result && !std::holds_alternative<leases::Failed>(*reply.result))
      reply.result.reset();
  } else if (reply.outcome == Outcome::kUnknown) {
    reply = {.outcome = Outcome::kNotExecuted, .ended = reply.ended, .abandoned = reply.abandoned};
  }
  port_.on_failure(reply);
}

void GangCall::list(Bytes name, Instant now) {
  list_.name = std::move(name);
  read_first_page(now);
}

void GangCall::read_first_page(Instant now) {
  first_page_.reset();
  has_changed_ = false;
  next_member_ = leases::kMaxPartNames;
  read_page(0, leases::kMaxPartNames, now);
}

void GangCall::read_page(std::uint32_t first, std::uint32_t count, Instant now) {
  ++out_;
  port_.read(leases::ReadGang{list_.name, first, count}, now,
             never_at_once([=, this](const Reply& reply) { on_page(reply, first, count); }));
}

void GangCall::on_page(const Reply& reply, std::uint32_t first, std::uint32_t count) {
  const auto* page = reply.as<leases::GangPage>();
  if (page == nullptr && !failure_) failure_ = reply;
  if (page != nullptr && !failure_ && !has_changed_) {
    const std::uint32_t taken = take_in(*page, first);
    const std::uint32_t end = std::min(first + count, page->size);
    if (!has_changed_ && first + taken < end)
      read_page(first + taken, end - first - taken, reply.ended);
    while (!has_changed_ && next_member_ < page->size && out_ <= kGangRequestsAtOnce) {
      read_page(std::exchange(next_member_, next_member_ + leases::kMaxPartNames),
                leases::kMaxPartNames, reply.ended);
    }
  }
  if (--out_ == 0) end_listing(reply.ended);
}

std::uint32_t GangCall::take_in(const leases::GangPage& page, std::uint32_t first) {
  const bool is_held = page.stage == GangStage::kHeld;
  if (!first_page_) {
    first_page_ = page;
    const std::size_t size = std::min<std::size_t>(page.size, leases::kMaxGang);
    list_ = {std::move(list_.name), page.lease, page.ready, std::vector<Bytes>(size),
             std::vector<leases::Token>(is_held ? size : 0)};
  }
  std::vector names = leases::unpack_names(page.names).value_or(std::vector<Bytes>{});
  has_changed_ = page.stage == GangStage::kGranting || page.lease != first_page_->lease ||
                 page.attempt != first_page_->attempt || is_held == list_.tokens.empty() ||
                 first + names.size() > list_.members.size() ||
                 page.tokens.size() != (is_held ? names.size() : 0);
  if (has_changed_) return 0;
  std::ranges::move(names, list_.members.begin() + first);
  if (is_held) std::ranges::copy(page.tokens, list_.tokens.begin() + first);
  return static_cast<std::uint32_t>(names.size());
}

void GangCall::end_listing(Instant now) {
  if (failure_) return fail(*failure_);
  if (has_changed_) {
    return port_.at(now + kGangRetryPause,
                    std::bind_front(&GangCall::read_first_page, shared_from_this()));
  }
  const bool is_ours = list_.lease == request_.lease.token && !list_.tokens.empty();
  if (request_.plan.size > 0 && !is_ours) return fail(done_with(leases::gone(), now));
  port_.on_list(std::move(list_));
}

}  // namespace tidelock::client
