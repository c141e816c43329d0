#include "capi/call.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>

#include "api/calls.h"
#include "api/lease_state.h"
#include "base/error.h"

using namespace tidelock;

namespace tidelock::capi {

void Queue::push(std::uint64_t tag) {
  if (inherited()) return;
  const std::scoped_lock lock(mutex_);
  if (tags_.empty()) waker_.wake();
  tags_.push_back(tag);
}

std::size_t Queue::take(std::span<std::uint64_t> tags) {
  if (inherited()) return 0;  // The descriptor is also the parent's.
  const std::scoped_lock lock(mutex_);
  const std::size_t count = std::min(tags.size(), tags_.size());
  const auto end = tags_.begin() + static_cast<std::ptrdiff_t>(count);
  std::copy(tags_.begin(), end, tags.begin());
  tags_.erase(tags_.begin(), end);
  if (count > 0 && tags_.empty()) waker_.clear();
  return count;
}

namespace {

static_assert(static_cast<int>(Change::Kind::kUncordoned) == TIDELOCK_CHANGE_UNCORDONED);

constexpr tidelock_result kForked{.status = TIDELOCK_FORKED, .message = detail::kForkedMessage};

tidelock_actor view_of(const Actor& actor) {
  return {actor.principal.c_str(), actor.host.c_str(), actor.time.time_since_epoch().count()};
}

tidelock_status status_of(const Failure& failure) {
  using enum Failure::Code;
  switch (failure.code) {
    case kBusy:
      return TIDELOCK_BUSY;
    case kGone:
      return TIDELOCK_GONE;
    case kRevoked:
      return TIDELOCK_REVOKED;
    case kFull:
      return TIDELOCK_FULL;
    case kInvalid:
      return failure.message == api::kClosedMessage ? TIDELOCK_CLOSED : TIDELOCK_INVALID;
    case kDenied:
      return TIDELOCK_DENIED;
    case kRejected:
      return TIDELOCK_REJECTED;
    case kHistoryGone:
      return TIDELOCK_HISTORY_GONE;
    case kNotExecuted:
      return TIDELOCK_NOT_EXECUTED;
    case kTooLate:
      return TIDELOCK_TOO_LATE;
    case kStaleGrant:
      return TIDELOCK_STALE_GRANT;
    case kConditionFailed:
      return TIDELOCK_CONDITION_FAILED;
    case kConflict:
      return TIDELOCK_CONFLICT;
    case kUnknown:
      break;
  }
  return TIDELOCK_UNKNOWN;
}

// Unlike a condition variable's wait, this one can end at a signal. False if it has, or timed out.
bool sleep_while(std::atomic<std::uint32_t>& word, std::uint32_t value, const timespec* deadline) {
  return ::syscall(SYS_futex, &word, FUTEX_WAIT_BITSET_PRIVATE, value, deadline, nullptr,
                   FUTEX_BITSET_MATCH_ANY) == 0 ||
         errno == EAGAIN;
}

timespec monotonic_time_in(std::int64_t milliseconds) {
  const Duration time = net::read_clock(CLOCK_MONOTONIC) +
                        std::min(Millis(milliseconds), leases::kWidestLimits.max_wait);
  return {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()};
}

}  // namespace
}  // namespace tidelock::capi

tidelock_call::Pointer tidelock_call::make(std::shared_ptr<api::Engine> engine) {
  Pointer call = std::make_shared<tidelock_call>(std::move(engine));
  call->programs_share_ = call;
  return call;
}

tidelock_call::~tidelock_call() = default;

std::shared_ptr<api::Waiting> tidelock_call::stopper() {
  auto waiting = std::make_shared<api::Waiting>();
  when_abandoned([&engine = *engine_, waiting](Instant now) { waiting->stop(engine, now); });
  return waiting;
}

void tidelock_call::keep(const Failure& failure) {
  result_.status = capi::status_of(failure);
  keep(capi::Warning{failure.message});
  if (failure.busy) keep(*failure.busy);
}

void tidelock_call::keep(capi::Warning warning) {
  message_ = std::move(warning.text);
  result_.message = message_.c_str();
}

// An event loop that has stopped for good looks like one that is busy. But no work relies on a
// grant that the loop has yet to collect, so after a TTL the next renewal is the last.
void tidelock_call::limit_renewals_until_collected(detail::LeaseState& lease) {
  engine_->inspect([&](Instant granted_at) {
    lease.holding->follow_validity([&holding = *lease.holding, awaits_loop = awaits_loop_,
                                    due = granted_at + lease.ttl](Instant) {
      if (!*awaits_loop) return;
      if (const Instant now = net::now_counting_suspend(); now >= due) holding.stop_renewing(now);
    });
  });
}

void tidelock_call::keep(Lease lease) {
  limit_renewals_until_collected(lease.state());
  leases_.emplace_back(std::move(lease));
  result_.lease_count = leases_.size();
}

void tidelock_call::keep(std::vector<Lease> leases) {
  for (Lease& lease : leases) keep(std::move(lease));
}

void tidelock_call::keep(Clock::time_point safe_until) {
  result_.safe_until = safe_until.time_since_epoch().count();
}

void tidelock_call::keep(Page page) {
  page_ = std::move(page);
  for (const NameInfo& info : page_.names) {
    for (const Holder& holder : info.holders) {
      holder_views_.push_back({holder.token, holder.remaining.count(), holder.value.c_str(),
                               holder.value.size(), holder.limit, holder.in_transfer,
                               holder.revoked, holder.in_gang, capi::view_of(holder.by)});
    }
    for (const Waiter& waiter : info.waiters)
      waiter_views_.push_back({waiter.place, capi::view_of(waiter.by)});
  }
  const tidelock_holder* holders = holder_views_.data();
  const tidelock_waiter* waiters = waiter_views_.data();
  for (const NameInfo& info : page_.names) {
    name_views_.push_back(
        {info.name.c_str(), info.holder_count, info.waiter_count, holders, info.holders.size()});
    if (info.cordon) {
      name_views_.back().cordon = info.cordon->c_str();
      name_views_.back().cordon_size = info.cordon->size();
    }
    holders += info.holders.size();
    name_views_.back().waiters = waiters;
    name_views_.back().waiters_size = info.waiters.size();
    waiters += info.waiters.size();
  }
  result_.names = name_views_.data();
  result_.names_size = name_views_.size();
  result_.after = page_.after ? page_.after->c_str() : nullptr;
}

void tidelock_call::keep(Gang gang) {
  gang_ = std::move(gang);
  for (const auto& [name, token] : gang_.members) member_views_.push_back({name.c_str(), token});
  result_.gang = {gang_.name.c_str(), gang_.token, gang_.ready, member_views_.data(),
                  member_views_.size()};
}

void tidelock_call::keep(Validity validity) {
  result_.current = validity.current;
  result_.remaining_ms = validity.remaining.count();
}

void tidelock_call::keep(CordonState state) {
  result_.changed = state.changed;
  result_.holder_count = state.holders;
}

void tidelock_call::keep(Revocation revocation) {
  result_.revoked = revocation.holders;
  result_.remaining_ms = revocation.remaining.count();
}

void tidelock_call::keep(capi::WatchStep step) {
  changes_ = std::move(step.changes.changes);
  for (const Change& change : changes_) {
    change_views_.push_back({change.revision, static_cast<tidelock_change_kind>(change.kind),
                             change.name.c_str(), change.token, change.replaces,
                             change.value.c_str(), change.value.size(), capi::view_of(change.by),
                             change.in_gang});
  }
  result_.changes = change_views_.data();
  result_.changes_size = change_views_.size();
  result_.through = step.changes.through;
  result_.more = step.more;
}

void tidelock_call::keep(Committed committed) {
  result_.revision = committed.revision;
  result_.deleted = committed.deleted;
}

void tidelock_call::keep(Records list) {
  records_ = std::move(list.records);
  for (const auto& [key, value, revision, created, version] : records_) {
    record_views_.push_back(
        {key.c_str(), key.size(), value.c_str(), value.size(), revision, created, version});
  }
  result_.records = record_views_.data();
  result_.records_size = record_views_.size();
  result_.revision = list.revision;
  result_.more = list.more;
}

void tidelock_call::keep(Snapshot snapshot) {
  keep(snapshot.revision);
  keep(Page{.names = std::move(snapshot.names)});
}

void tidelock_call::keep(MirrorUpdate update) {
  Snapshot changed{update.revision};
  for (std::string& name : update.names) changed.names.push_back({std::move(name)});
  keep(std::move(changed));
  result_.everything = update.everything;
}

std::unique_ptr<tidelock_mirror> tidelock_call::take_mirror() {
  if (engine_->inherited() || !ended()) return nullptr;
  const std::scoped_lock lock(winnings_mutex_);
  if (!mirror_) return nullptr;
  return std::make_unique<tidelock_mirror>(tidelock_mirror{engine_, *std::exchange(mirror_, {})});
}

void tidelock_call::announce() {
  const std::uint32_t before = progress_.fetch_or(kEnded);
  if ((before & kHasQueue) != 0) queue_->push(tag_);
  if ((before & kHasSleeper) != 0) ::syscall(SYS_futex, &progress_, FUTEX_WAKE_PRIVATE, INT_MAX);
}

void tidelock_call::notify(std::shared_ptr<capi::Queue> queue, std::uint64_t tag) {
  if (engine_->inherited()) return queue->push(tag);
  queue_ = std::move(queue);
  tag_ = tag;
  {
    const std::scoped_lock lock(winnings_mutex_);
    *awaits_loop_ = !is_collected_;
  }
  if ((progress_.fetch_or(kHasQueue) & kEnded) != 0) queue_->push(tag_);
}

const tidelock_result* tidelock_call::wait(std::int64_t timeout_ms) {
  if (engine_->inherited()) return &capi::kForked;
  if (!ended() && timeout_ms > 0) {
    const bool forever = timeout_ms == TIDELOCK_FOREVER;
    const timespec deadline = forever ? timespec{} : capi::monotonic_time_in(timeout_ms);
    for (std::uint32_t seen; ((seen = progress_ |= kHasSleeper) & kEnded) == 0;) {
      if (!capi::sleep_while(progress_, seen, forever ? nullptr : &deadline) && !forever) break;
    }
  }
  if (!ended()) return nullptr;
  is_seen_.store(true, std::memory_order_relaxed);
  return &result_;
}

std::optional<Lease> tidelock_call::take_lease(std::size_t index) {
  if (engine_->inherited() || !ended()) return std::nullopt;
  const std::scoped_lock lock(winnings_mutex_);
  is_collected_ = true;
  *awaits_loop_ = false;
  return index < leases_.size() ? std::exchange(leases_[index], std::nullopt) : std::nullopt;
}

std::optional<Handle> tidelock_call::take_ticket() {
  if (engine_->inherited() || !ended()) return std::nullopt;
  const std::scoped_lock lock(winnings_mutex_);
  return std::exchange(ticket_, std::nullopt);
}

bool tidelock_call::has_winnings() {
  const std::scoped_lock lock(winnings_mutex_);
  return ticket_ || (!leases_.empty() && leases_.front());
}

void tidelock_call::free() {
  if (engine_->inherited()) return;
  const Pointer last = std::move(programs_share_);
  if (!stop_) return;
  // A program that has seen the result, and takes nothing, has declined what the call won.
  if (is_seen_ && may_be_declined_) {
    if (const auto ticket = take_ticket())
      std::ignore = api::release(*engine_, api::to_wire(*ticket));
  } else if (!ended() || has_winnings()) {
    engine_->post(std::move(stop_));
  }
}

const tidelock_result* tidelock_wait(tidelock_call* call, int64_t timeout_ms) {
  return call->wait(timeout_ms);
}

bool tidelock_take_ticket(tidelock_call* call, tidelock_handle* ticket) {
  const std::optional<Handle> taken = call->take_ticket();
  if (taken) *ticket = {taken->token, taken->secret};
  return taken.has_value();
}

void tidelock_call_free(tidelock_call* call) {
  if (call != nullptr) call->free();
}

tidelock_queue* tidelock_queue_new() {
  try {
    return new tidelock_queue;
  } catch (const Error&) {
    return nullptr;
  }
}

void tidelock_queue_free(tidelock_queue* queue) {
  if (queue != nullptr && !queue->queue->inherited()) delete queue;
}

int tidelock_queue_fd(const tidelock_queue* queue) { return queue->queue->fd(); }

void tidelock_notify(tidelock_call* call, tidelock_queue* queue, uint64_t tag) {
  call->notify(queue->queue, tag);
}

size_t tidelock_queue_take(tidelock_queue* queue, uint64_t* tags, size_t most) {
  return queue->queue->take({tags, most});
}
