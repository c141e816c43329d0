#include "leases/machine/dispatcher.h"

#include <algorithm>
#include <type_traits>
#include <utility>

#include "leases/encode_result.h"
#include "leases/failures.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kStepsPerRun = 256;  // About seven full slots.
constexpr std::size_t kStepsWorthACrew = 24;

// Another core has read the room that `items` will grow into, and must give it up first.
template <class Item>
void append(std::vector<Item>& items, auto&& item) {
  constexpr std::size_t kAhead = 6 * kCacheLine;
  items.emplace_back(std::forward<decltype(item)>(item));
  for (std::size_t at = 0; at < sizeof(Item); at += kCacheLine)
    prefetch_line_to_write(&items.back(), kAhead + at);
}

}  // namespace

Dispatcher::Dispatcher(State& state, Scrubber& scrubber, Crew* crew, std::function<void()> at_rest)
    : state_(state),
      crew_(crew),
      at_rest_(std::move(at_rest)),
      merger_(state.tables, state.history, scrubber),
      work_([this](std::size_t part) {
        Share& share = running_->shares[1 + part];
        lanes_[1 + part]->run(share.tasks, share.outbox);
        share.tasks.clear();
      }) {}

Dispatcher::~Dispatcher() {
  if (running_ != nullptr) crew_->finish();
}

// `run` gives the reply. Unless all is settled, it must use no side lane.
void Dispatcher::run_now(const auto& use, const auto& run) {
  if (is_settled()) return merger_.take(use, run());
  Outbox& outbox = open_->shares[kHomeLane].outbox;
  ChangeLog& changes = state_.lanes.home().changes;
  changes.divert_to(&outbox);
  outbox.add_reply(run());
  changes.divert_to(nullptr);
  open_->steps.emplace_back(kHomeLane, use);
}

template <class AnyTask>
void Dispatcher::dispatch(LaneNumber lane, AnyTask&& task, const auto& use) {
  if (lane == kHomeLane || !defers_) {
    return run_now(use, [&] { return state_.lanes[lane].run(task); });
  }
  append(open_->shares[lane].tasks, std::forward<AnyTask>(task));
  open_->steps.emplace_back(lane, use);
}

void Dispatcher::begin_batch(nopaxos::OutputSink& out, bool defers) {
  out_ = &out;
  defers_ = defers;
  seats_visited_ = 0;
  defers ? out.hold() : settle();
  run_now(Merger::BeginBatch{&out}, [] { return ByteView(); });
}

void Dispatcher::end_batch(std::optional<LeaseTime> now) {
  request_ = nullptr;
  out_ = nullptr;
  run_now(Merger::EndBatch{now, defers_}, [] { return ByteView(); });
  if (open_->steps.size() >= kStepsPerRun) return hand_over();
  if (running_ == nullptr) at_rest_();
}

void Dispatcher::open_lanes(LeaseTime before, std::size_t requests) {
  const OpenTask task{before, state_.clock.now, state_.witness.date(), requests, out_};
  for (LaneNumber lane = 0; lane < state_.tables.count(); ++lane)
    dispatch(lane, task, Merger::Ignore{});
}

void Dispatcher::close_lanes() {
  request_ = nullptr;
  out_->end_requests();
  for (LaneNumber lane = 0; lane < state_.tables.count(); ++lane)
    dispatch(lane, CloseTask{}, Merger::Notify{lane});
}

void Dispatcher::patrol_home(std::size_t steps) {
  if (state_.claims.reservations().rows().shape().end == 0) return;
  run_now(Merger::Notify{}, [&] { return state_.lanes.home().run(PatrolTask{steps}); });
}

[[gnu::flatten]] void Dispatcher::write(const ShortWrite& write, const Account& account,
                                        Client& client) {
  const bool acquires = write.kind == ShortWrite::Kind::kAcquire;
  const LaneNumber lane = acquires ? state_.tables.lane_of(write.name, write.hash)
                                   : state_.tables.lane_of(write.handle.token);
  WriteTask task{write, request_->caller, &account, request_, {}, client.host};
  const Merger::Store use{request_, &client, write.client, write.number};
  if (write.may_issue_token() && state_.tables.is_spread()) {
    Lanes& lanes = state_.lanes;
    if (!lanes.has_spare_tokens() ||
        !lanes.surely_admit(lane, principal_of(task.caller.credential), account.policy.quota,
                            acquires && write.wait > 0ms)) {
      return write_after_counting(lane, task, use);
    }
    if (lane != kHomeLane) task.token = lanes.reserve_token(lane);
  }
  dispatch(lane, std::move(task), use);
}

[[gnu::noinline]] void Dispatcher::write_after_counting(LaneNumber lane, WriteTask& task,
                                                        const Merger::Store& use) {
  settle();
  Lanes& lanes = state_.lanes;
  const PrincipalId owner = principal_of(task.caller.credential);
  const Token newest = state_.registrar.revision();
  const bool gives_back = lane != kHomeLane && !lanes.has_spare_tokens();
  if (lane != kHomeLane) task.token = lanes.reserve_token(lane);
  merger_.take(use, lanes[lane].run(task, lanes.holdings_beside(lane, owner)));
  if (gives_back) lanes.give_back_unused(lane, newest);
  lanes.recount(owner);
}

void Dispatcher::span_lanes(const Write& write, const Account& account, Client& client) {
  Lanes& lanes = state_.lanes;
  SpanningTask task{std::get<AcquireAll>(write.operation), write.client, request_->caller, &account,
                    client.host};
  for (const AcquireAll::Member& member : task.request.members)
    task.tokens.push_back(lanes.reserve_token(ClaimTables::side_of(ByteView(member.name))));
  const Merger::Store use{request_, &client, write.client, write.number};
  const PrincipalId owner = principal_of(task.caller.credential);
  if (defers_ && lanes.surely_admit(task.first_lane(), owner, account.policy.quota,
                                    /*may_wait=*/false, task.tokens.size())) {
    open_->last = std::move(task);
    open_->steps.emplace_back(kHomeLane, use);
    return hand_over();
  }
  settle();
  merger_.take(use, task.run(lanes, lanes.holdings_beside(task.first_lane(), owner), reply_));
  lanes.recount(owner);
}

void Dispatcher::store(const Write& write, Client& client, const Result& result) {
  encode_result(result, reply_);
  run_now(Merger::Store{request_, &client, write.client, write.number},
          [&] { return ByteView(reply_); });
}

void Dispatcher::keep_alive(const KeepAlive& request, const Policy& policy, const Client* client,
                            const SeatGroup* group) {
  const nopaxos::Caller& caller = request_->caller;
  const auto answer = [&](const Result& result) {
    encode_result(result, reply_);
    send(reply_, /*is_hashed=*/true);
  };
  if (!state_.clients.hear_from(caller, request.client, request.acknowledged, client))
    return answer(unknown_client());
  const std::variant admitted = state_.groups.admit(principal_of(caller.credential), policy.quota,
                                                    request, group, [&] { settle(); });
  if (const auto* result = std::get_if<Result>(&admitted)) return answer(*result);
  visit_seats(*std::get<SeatGroup*>(admitted), policy, request);
}

[[gnu::flatten]] void Dispatcher::visit_seats(SeatGroup& group, const Policy& policy,
                                              const KeepAlive& request) {
  const ClaimTables& tables = state_.tables;
  std::array<std::uint32_t, kLanes> firsts{};
  for (LaneNumber lane = 0; lane < tables.count(); ++lane) {
    std::vector<SeatVisit>& visits = open_->shares[lane].visits;
    if (is_settled()) visits.clear();
    firsts[lane] = static_cast<std::uint32_t>(visits.size());
  }
  visits_.clear();
  std::vector<SeatVisit>& all = tables.is_spread() ? visits_ : open_->shares[kHomeLane].visits;
  const Keeping who{request.client, request_->caller.credential, &policy,
                    begin_keep_alive(group, request, all)};
  seats_visited_ += all.size();
  for (const SeatVisit& visit : std::span(visits_).subspan(std::min(visits_.size(), kFewSeats))) {
    const auto& index = tables.home().by_token();
    if (visit.token > tables.spread_after() && tables.home().may_have(visit.token))
      index.prefetch_by_hash(index.hash(visit.token));
  }
  LaneNumber last = kHomeLane;
  for (const SeatVisit& visit : visits_) {
    const LaneNumber lane = tables.lane_of(visit.token);
    append(open_->shares[lane].visits, visit);
    last = std::max(last, lane);
  }
  const auto waiters = static_cast<std::uint32_t>(tables.home().waiters());
  for (LaneNumber lane = 0; lane <= last; ++lane) {
    const std::vector<SeatVisit>& visits = open_->shares[lane].visits;
    const SeatTask task{who, request_, &visits, firsts[lane],
                        static_cast<std::uint32_t>(visits.size()) - firsts[lane]};
    if (task.count > 0 || lane == last)
      dispatch(lane, task, Merger::Report{task, &group, waiters, lane == last});
  }
}

void Dispatcher::read(const Request& read, ByteView name, bool may_repeat) {
  const ClaimTables& tables = state_.tables;
  const ShortHash hash = tables.is_spread() ? tables.home().names().by_text().hash(name) : 0;
  const LaneNumber lane = tables.lane_of(name, hash);
  const bool waits = defers_ && lane != kHomeLane;  // And so outlasts `read`.
  dispatch(lane, ReadTask{request_, waits ? nullptr : &read, hash, may_repeat},
           Merger::Send{request_});
}

void Dispatcher::send(ByteView reply, bool is_hashed) {
  run_now(Merger::Send{request_, is_hashed}, [&] { return reply; });
}

void Dispatcher::pause() {
  if (running_ == nullptr) return;
  wait_for_crew();
  merge(*std::exchange(running_, nullptr));
}

void Dispatcher::wait_for_crew() {
  crew_->finish();
  if (std::optional<SpanningTask>& last = running_->last) {
    Outbox& outbox = running_->shares[kHomeLane].outbox;
    divert_side_lanes(&outbox);
    outbox.add_reply(last->run(state_.lanes, {}, reply_));
    divert_side_lanes(nullptr);
    last.reset();
  }
  resume_request();
}

void Dispatcher::divert_side_lanes(Outbox* outbox) {
  for (LaneNumber side = 1; side < kLanes; ++side) state_.lanes[side].changes.divert_to(outbox);
}

// For the report of a crash, once this thread may have run the requests of other slots.
void Dispatcher::resume_request() {
  if (out_ != nullptr) request_ != nullptr ? out_->begin_request(*request_) : out_->end_requests();
}

[[gnu::noinline]] void Dispatcher::finish_all() {
  if (open_->steps.size() >= kStepsWorthACrew) hand_over();
  pause();
  for (LaneNumber side = 1; side < kLanes; ++side) {
    Share& share = open_->shares[side];
    if (!share.tasks.empty()) state_.lanes[side].run(share.tasks, share.outbox);
    share.tasks.clear();
  }
  merge(*open_);
  resume_request();
}

void Dispatcher::hand_over() {
  if (running_ != nullptr) wait_for_crew();
  at_rest_();
  before_running_ = count_sides();
  for (LaneNumber side = 1; side < kLanes; ++side) lanes_[side] = &state_.lanes[side];
  running_ = std::exchange(open_, open_ == runs_.data() ? &runs_[1] : runs_.data());
  crew_->start(kSideLanes, work_);
  merge(*open_);  // The one that the crew had, if any.
}

[[gnu::flatten]] void Dispatcher::merge(Run& run) {
  if (run.steps.empty()) return;
  for (const Share& share : run.shares) share.outbox.prefetch();
  History& history = state_.history;
  for (const auto& [lane, use] : run.steps) {
    const ByteView reply =
        run.shares[lane].outbox.take([&](ByteView change) { history.add(change); });
    std::visit([&](const auto& one) { merger_.take(one, reply); }, use);
  }
  run.steps.clear();
  for (Share& share : run.shares) {
    share.visits.clear();
    share.outbox.clear();
  }
}

SideTotals Dispatcher::side_totals() const {
  return running_ != nullptr ? before_running_ : count_sides();
}

SideTotals Dispatcher::count_sides() const {
  SideTotals totals;
  for (LaneNumber side = 1; side < state_.tables.count(); ++side) {
    Lane& lane = state_.lanes[side];
    totals.names += lane.claims.names().size();
    totals.claims += lane.claims.size();
    totals.waiters += lane.claims.waiters();
    totals.tally += lane.witness.state().tally;
    totals.overdue += lane.claims.overdue();
  }
  return totals;
}

}  // namespace tidelock::leases
