#include "leases/machine/dispatcher.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "leases/operations/encode_result.h"
#include "leases/operations/failures.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kStepsPerRun = 400;  // About ten full slots.
static_assert(Crew::kParts == kSideLanes);

}  // namespace

Dispatcher::Dispatcher(State& state, Scrubber& scrubber, Crew* crew, std::function<void()> at_rest)
    : state_(state),
      crew_(crew),
      at_rest_(std::move(at_rest)),
      merger_(state.tables, state.history, scrubber) {
  for (Run& run : runs_)
    run.work = [&lanes = state.lanes, &run](std::size_t part) { do_part(lanes, run, part); };
}

Dispatcher::~Dispatcher() {
  if (handed_over_ > 0) crew_->finish_all_but(0);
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
  open_->shares[lane].tasks.add(std::forward<AnyTask>(task));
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
  if (handed_over_ == 0) at_rest_();
}

void Dispatcher::open_lanes(LeaseTime before, std::size_t requests) {
  const OpenTask task{before, state_.clock.now, state_.audit.date(), requests, out_};
  for (LaneNumber lane = 0; lane < state_.tables.count(); ++lane)
    dispatch(lane, task, Merger::Ignore{});
}

void Dispatcher::close_lanes() {
  request_ = nullptr;
  out_->end_requests();
  for (LaneNumber lane = 0; lane < state_.tables.count(); ++lane)
    dispatch(lane, CloseTask{}, Merger::Notify{lane});
}

void Dispatcher::collect_home_garbage(std::size_t steps) {
  if (state_.claims.reservations().rows().shape().end == 0) return;
  run_now(Merger::Notify{}, [&] { return state_.lanes.home().run(GcTask{steps}); });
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
  SpanningTask task{SpanningTask::request_of(write.operation), write.client, request_, &account,
                    client.host};
  for (const ByteView name : task.request.candidates.names)
    task.tokens.push_back(lanes.reserve_token(ClaimTables::side_of(name)));
  const Merger::Store use{request_, &client, write.client, write.number};
  const PrincipalId owner = principal_of(request_->caller.credential);
  if (defers_ && lanes.surely_admit(task.first_lane(), owner, account.policy.quota,
                                    /*may_wait=*/false, task.request.secrets.size())) {
    open_->last = std::move(task);
    open_->steps.emplace_back(kHomeLane, use);
    return hand_over();
  }
  settle();
  // Earlier versions still count the claims that the request itself clears away.
  const Holdings before = lanes.holdings_beside(task.first_lane(), owner);
  const auto elsewhere = [&] {
    const bool is_exact = state_.config.version >= nopaxos::kVersion5;
    return is_exact ? lanes.holdings_beside(task.first_lane(), owner) : before;
  };
  merger_.take(use, task.run(lanes, elsewhere, reply_));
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
  std::vector<SeatVisit>& sorted = open_->visits;
  if (is_settled()) sorted.clear();
  visits_.clear();
  const Keeping who{request.client, request_->caller.credential, &policy, group.answer.pause,
                    begin_keep_alive(group, request, tables.is_spread() ? visits_ : sorted)};
  const auto waiters = static_cast<std::uint32_t>(tables.home().lone_waiters());
  const auto give = [&](LaneNumber lane, std::size_t first, bool is_last) {
    const std::span visits = std::span(sorted).subspan(first);
    seats_visited_ += visits.size();
    dispatch(lane, SeatTask{who, request_, visits},
             Merger::Report{request_, &group, &sorted, static_cast<std::uint32_t>(first),
                            static_cast<std::uint32_t>(visits.size()), waiters, is_last});
  };
  if (visits_.empty()) return give(kHomeLane, tables.is_spread() ? sorted.size() : 0, true);

  for (const SeatVisit& visit : std::span(visits_).subspan(std::min(visits_.size(), kFewSeats))) {
    const auto& index = tables.home().by_token();
    if (visit.token > tables.spread_after() && tables.home().may_have(visit.token))
      index.prefetch_by_hash(index.hash(visit.token));
  }
  visited_.clear();
  unsigned lanes = 0;
  for (const SeatVisit& visit : visits_)
    lanes |= 1U << visited_.emplace_back(tables.lane_of(visit.token));
  for (; lanes != 0; lanes &= lanes - 1) {
    const auto lane = static_cast<LaneNumber>(std::countr_zero(lanes));
    const std::size_t first = sorted.size();
    for (std::size_t i = 0; i < visits_.size(); ++i) {
      if (visited_[i] == lane) sorted.push_back(visits_[i]);
    }
    give(lane, first, (lanes & (lanes - 1)) == 0);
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
  if (handed_over_ == 0) return;
  merge_all_but(0);
  at_rest_();
}

[[gnu::noinline]] void Dispatcher::finish_all() {
  if (!open_->steps.empty()) hand_over();
  pause();
}

void Dispatcher::hand_over() {
  if (handed_over_++ == 0) last_at_rest_ = count_sides();
  crew_->add_round(open_->work);
  if (++open_ == runs_.data() + runs_.size()) open_ = runs_.data();
  for (const Share& share : open_->shares) share.tasks.prefetch_start();
  merge_all_but(Crew::kMostRounds - 1);
}

void Dispatcher::merge_all_but(std::size_t runs) {
  for (const std::size_t left = crew_->finish_all_but(runs); handed_over_ > left; --handed_over_)
    merge(runs_[(open_ - runs_.data() + runs_.size() - handed_over_) % runs_.size()]);
  // For the report of a crash: this thread may have run the requests of other slots.
  if (out_ != nullptr) request_ != nullptr ? out_->begin_request(*request_) : out_->end_requests();
}

// Any thread may call this.
void Dispatcher::do_part(const Lanes& lanes, Run& run, std::size_t part) {
  if (part < kSideLanes) {
    const auto side = static_cast<LaneNumber>(1 + part);
    return lanes[side].run(run.shares[side].tasks, run.shares[side].outbox);
  }
  if (!run.last) return;
  const auto divert_to = [&](Outbox* outbox) {
    for (LaneNumber side = 1; side < kLanes; ++side) lanes[side].changes.divert_to(outbox);
  };
  Outbox& outbox = run.shares[kHomeLane].outbox;
  Bytes reply;
  divert_to(&outbox);
  outbox.add_reply(run.last->run(
      lanes, [] { return Holdings{}; }, reply));
  divert_to(nullptr);
}

[[gnu::flatten]] void Dispatcher::merge(Run& run) {
  for (const Share& share : run.shares) share.outbox.prefetch();
  // By now these rows may have left the cache again.
  PrefetchBurst burst;
  for (const Step& step : run.steps) {
    if (const auto* store = std::get_if<Merger::Store>(&step.use)) burst.add_row(store->row);
    const auto* report = std::get_if<Merger::Report>(&step.use);
    if (report != nullptr && report->is_last) burst.add_row(report->group);
  }
  burst.issue();
  prefetch_bytes(run.visits.data(), run.visits.size() * sizeof(SeatVisit));
  History& history = state_.history;
  for (const auto& [lane, use] : run.steps) {
    const ByteView reply =
        run.shares[lane].outbox.take([&](ByteView change) { history.add(change); });
    std::visit([&](const auto& one) { merger_.take(one, reply); }, use);
  }
  run.steps.clear();
  run.visits.clear();
  if (run.last) run.last.reset();
  for (Share& share : run.shares) share.outbox.clear();
}

SideTotals Dispatcher::side_totals() const {
  return handed_over_ > 0 ? last_at_rest_ : count_sides();
}

SideTotals Dispatcher::count_sides() const {
  SideTotals totals;
  for (LaneNumber side = 1; side < state_.tables.count(); ++side) {
    Lane& lane = state_.lanes[side];
    totals.names += lane.claims.names().size();
    totals.claims += lane.claims.size();
    totals.waiters += lane.claims.waiters();
    totals.tally += lane.audit.state().tally;
    totals.overdue += lane.claims.overdue();
  }
  return totals;
}

}  // namespace tidelock::leases
