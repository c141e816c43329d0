#include "client/gang_call.h"

#include <algorithm>

#include "leases/operations/causes.h"
#include "leases/operations/failures.h"
#include "leases/operations/relay.h"

namespace tidelock::client {
namespace {

using leases::GangStage;
using leases::GangStep;

constexpr std::size_t kGangRequestsAtOnce = 32;
constexpr Duration kGangRetryPause = 10ms;

Reply done_with(leases::Result result, Instant now) {
  return {.outcome = Outcome::kDone, .result = std::move(result), .ended = now};
}

Reply out_of_time(Instant now) { return {.outcome = Outcome::kNotExecuted, .ended = now}; }

}  // namespace

void GangCall::GangWaiter::on_confirm_due(Due /*due*/, Instant now) {
  ask();
  call_.pause_before(&GangCall::confirm, now);
}

GangCall::GangCall(Client& client, Port port)
    : client_(client),
      port_(std::move(port)),
      siblings_(client.gang_calls()),
      overtime_(client.settings().retry_for + client.settings().resolve_for) {}

GangCall::~GangCall() {
  if (among_siblings_) siblings_->erase(*among_siblings_);
}

void GangCall::acquire(GangRequest request, Instant now) {
  until_ = request.wait > leases::kWidestLimits.max_wait ? kNever : now + request.wait;
  request_ = std::move(request);
  among_siblings_ = siblings_->emplace(request_.lease.token, this);
  begin(now);
}

// A client whose queue is full replies before its write() or read() has returned.
ReplyHandler GangCall::never_at_once(ReplyHandler on_reply) {
  return [self = shared_from_this(), on_reply = std::move(on_reply)](const Reply& reply) {
    if (reply.outcome != Outcome::kNotExecuted) return on_reply(reply);
    self->port_.at(reply.ended, [self, on_reply, reply](Instant) { on_reply(reply); });
  };
}

// Every loop of the call passes through here, so none outlasts its caller or its time.
void GangCall::pause_before(void (GangCall::*step)(Instant), Instant when) {
  port_.at(when, [this, self = shared_from_this(), step, pause = ++pauses_](Instant now) {
    if (pause != pauses_) return;
    if (waiter_) waiter_->ask();
    if (now >= until_) overtime_ends_ = std::min(overtime_ends_, now + overtime_);
    if (now < overtime_ends_ && !port_.is_unwanted()) return (this->*step)(now);
    verdict_ ? report(now) : give_up(out_of_time(now));
  });
}

// The service tells the calls of two clients apart, but not two calls of one client.
bool GangCall::has_sibling(bool (GangCall::*test)(const GangCall&) const) const {
  const auto [first, last] = siblings_->equal_range(request_.lease.token);
  return std::any_of(first, last, [&](const auto& entry) {
    return entry.second != this && (entry.second->*test)(*this);
  });
}

// Its Cancel would end the later call's gang, or the service would refuse that call's other names.
bool GangCall::is_in_the_way_of(const GangCall& later) const {
  if (verdict_) return out_ > 0;
  return !is_granted_ && port_.is_unwanted() && request_.plan.digest != later.request_.plan.digest;
}

bool GangCall::still_wants_gang_of(const GangCall& other) const {
  return !verdict_ && !is_granted_ && request_.plan.digest == other.request_.plan.digest;
}

// It ends its wait by itself. If the service did, that would end the wait of a retry too.
void GangCall::begin(Instant now) {
  if (has_sibling(&GangCall::is_in_the_way_of)) {
    return pause_before(&GangCall::begin, now + kGangRetryPause);
  }
  next_part_ = 0;
  const leases::Millis wait = may_wait(now) ? leases::kWidestLimits.max_wait : 0ms;
  send(GangStep::Begin{request_.plan.size, wait}, now);
}

void GangCall::send(Step step, Instant now) {
  const bool confirms = std::holds_alternative<GangStep::Confirm>(step);
  const bool begins = std::holds_alternative<GangStep::Begin>(step);
  const bool is_checked = !is_granted_ && (confirms || (begins && !verdict_));
  ++out_;
  port_.write(on_condition(is_checked ? request_.condition : std::nullopt,
                           GangStep{request_.lease, request_.plan.digest, std::move(step)}),
              now, never_at_once([this, begins, confirms](const Reply& reply) {
                if (begins && reply.outcome != Outcome::kNotExecuted) begun_as_ = reply.client;
                on_state(reply, confirms);
              }));
}

void GangCall::add_parts(Instant now) {
  if (port_.is_unwanted()) return;
  while (next_part_ < request_.plan.parts.size() && out_ < kGangRequestsAtOnce && !failure_) {
    send(request_.plan.parts[next_part_++], now);
  }
}

void GangCall::on_state(const Reply& reply, bool confirms) {
  --out_;
  const Instant now = reply.ended;
  const auto* state = reply.as<leases::GangState>();
  const GangStage stage = state != nullptr ? state->stage : GangStage::kEnded;
  has_begun_ |= stage < GangStage::kEnding || reply.outcome == Outcome::kUnknown;
  may_be_granted_ |= confirms && reply.outcome == Outcome::kUnknown;
  if (!is_granted_ && (stage == GangStage::kGranting || stage == GangStage::kHeld)) {
    is_granted_ = true;
    overtime_ends_ = kNever;
  }
  if (verdict_) {
    if (std::exchange(owes_cancel_, false) && stage <= GangStage::kWaiting) {
      return send(GangStep::Cancel{}, now);
    }
    if (stage != GangStage::kEnding || !port_.on_failure) return report(now);
    return pause_before(&GangCall::confirm, now + state->pause);
  }
  if (state == nullptr && !failure_) failure_ = reply;
  if (stage == GangStage::kFilling && !confirms) add_parts(now);
  if (out_ > 0) return;
  failure_ ? retry_or_give_up(&GangCall::begin, now) : go_on(*state, confirms, now);
}

// A call that may wait is told Busy only if it took over the gang of one that might not.
void GangCall::retry_or_give_up(void (GangCall::*step)(Instant), Instant now) {
  Reply failure = *std::exchange(failure_, std::nullopt);
  failure.ended = now;
  if (const auto* failed = failure.as<leases::Failed>();
      failed != nullptr && cause_of(*failed) == leases::Cause::kGangCleared) {
    return give_up(done_with(leases::Busy{}, now));
  }
  const bool is_final = !key_retry_.bears(failure, until_) && failure.outcome == Outcome::kDone &&
                        failure.as<leases::Busy>() == nullptr;
  if (is_final || failure.abandoned || !may_wait(now)) return give_up(std::move(failure));
  pause_before(step, now + kGangRetryPause);
}

void GangCall::go_on(const leases::GangState& state, bool confirms, Instant now) {
  key_retry_ = {};
  if (is_granted_) waiter_.reset();
  if (state.stage == GangStage::kHeld) return list(state.name, now);
  if (port_.is_unwanted()) return give_up(out_of_time(now));
  const Instant next = now + state.pause;
  if (!confirms) {
    // Begin has met an earlier gang that is still leaving its wait queues.
    const bool is_too_early = next_part_ == 0 && state.stage >= GangStage::kEnding;
    return is_too_early ? pause_before(&GangCall::begin, next) : confirm(now);
  }
  // The gang has lapsed, which says nothing of its names. Another call may have begun it anew.
  if (state.stage == GangStage::kEnded || state.stage == GangStage::kFilling) {
    return pause_before(&GangCall::begin, next);
  }
  if (state.stage != GangStage::kWaiting) return pause_before(&GangCall::confirm, next);
  if (now >= until_) return give_up(done_with(leases::Busy{}, now));
  if (!waiter_) waiter_.emplace(*this, request_.lease.token);
  waiter_->rest(/*ahead=*/0, now);
  pause_before(&GangCall::confirm, std::min(next, until_));
}

// Every failure ends here. If the service is answering, the caller hears only once the gang is out
// of its wait queues.
void GangCall::give_up(Reply verdict) {
  const Instant now = verdict.ended;
  const bool is_answered = verdict.outcome == Outcome::kDone;
  const auto* busy = verdict.as<leases::Busy>();
  const bool is_refused = busy != nullptr && !busy->lease.name.empty();
  const bool cancels = has_begun_ && !is_granted_ && !is_refused && !verdict.abandoned &&
                       !has_sibling(&GangCall::still_wants_gang_of);
  verdict_ = std::move(verdict);
  // Only the client of the latest Begin can cancel, and that may have been evicted since.
  owes_cancel_ = cancels && client_.identity() != begun_as_;
  if (cancels)
    send(owes_cancel_ ? Step(GangStep::Begin{request_.plan.size}) : GangStep::Cancel{}, now);
  if (!cancels || !is_answered) report(now);
}

void GangCall::report(Instant now) {
  const auto tell = std::exchange(port_.on_failure, {});
  if (!tell) return;
  Reply reply = *verdict_;
  reply.ended = now;
  // A lease that is gone may have passed on, with its gang.
  if (is_granted_ || may_be_granted_) {
    reply.outcome = Outcome::kUnknown;
    reply.still_trying = true;
    if (reply.result && !std::holds_alternative<leases::Failed>(*reply.result))
      reply.result.reset();
  } else if (reply.outcome == Outcome::kUnknown && request_.plan.size > 0) {
    reply = {.outcome = Outcome::kNotExecuted, .ended = now, .abandoned = reply.abandoned};
  }
  tell(reply);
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
  if (failure_) return retry_or_give_up(&GangCall::read_first_page, now);
  if (has_changed_) return pause_before(&GangCall::read_first_page, now + kGangRetryPause);
  const bool is_ours = list_.lease == request_.lease.token && !list_.tokens.empty();
  if (request_.plan.size > 0 && !is_ours) return give_up(done_with(leases::gone(), now));
  port_.on_list(std::move(list_));
}

}  // namespace tidelock::client
