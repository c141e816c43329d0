#include "nopaxos/normal/fetch_server.h"

#include <algorithm>
#include <utility>

#include "wire/pen.h"

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kMaxWaitingFetches = 1024;  // Of one key.
// For all callers together. Each piece crosses the sequencer's thread, in about a microsecond.
constexpr std::uint32_t kCallersPiecesPerSecond = 300'000;
constexpr std::size_t kPiecesWorthAnOverlap = 16;
// So votes wait little, and each later hop can work on one part while the next is being sealed.
constexpr std::size_t kPiecesSentInATurn = 32;
constexpr std::size_t kMostAnswersUnsent = 2;

bool is_frontends(const FetchRequest& request) {
  return request.fetch.caller.connection == kFrontendsConnection;
}

std::uint32_t weight_of(const FetchRequest& request) {
  return std::clamp(request.fetch.pull.pieces, kMaxPieces / 8, kMaxPieces);
}

}  // namespace

void FetchServer::receive(const FetchRequest& request) {
  if (request.session != log_store_.log().session().number) return;
  Queue& queue = is_frontends(request) ? frontends_ : callers_[request.fetch.caller.credential];
  if (queue.size() == kMaxWaitingFetches) return;
  queue.push_back({request, Bytes(request.fetch.pull.query), context_.now()});
  queue.back().request.fetch.pull.query = {};
}

// Its sender has asked again by now.
bool FetchServer::is_stale(const Waiting& waiting) const {
  return waiting.request.session != log_store_.log().session().number ||
         context_.now() - waiting.came_at > 4 * context_.timeout();
}

void FetchServer::advance(bool serves) {
  const auto tend = [&](Queue& queue) {
    while (!queue.empty() && (!serves || is_stale(queue.front()))) queue.pop_front();
    if (queue.empty()) return true;
    // As in ReadServer::learn_committed().
    for (const Mark& committed :
         {queue.front().request.committed, queue.back().request.committed}) {
      if (committed.slot > log_store_.sync_point() && log_store_.log().holds(committed)) {
        log_store_.advance_sync_point(committed.slot);
      }
    }
    return false;
  };
  tend(frontends_);
  if (!sending_.empty() && send_some(sending_.front())) sending_.pop_front();
  if (!sending_.empty()) context_.agenda.continue_at_once();
  for (auto each = callers_.begin(); each != callers_.end();) {
    each = tend(each->second) ? callers_.erase(each) : std::next(each);
  }
}

bool FetchServer::submit_first(Queue& queue, JobRing<Job>& jobs, Slot state) {
  if (queue.empty() || jobs.room() == 0) return false;
  if (const FetchRequest& request = queue.front().request; !is_frontends(request)) {
    if (state < request.committed.slot) return false;
    callers_pieces_ += weight_of(request);
  }
  jobs.submit([&](Job& job) {
    job.kind = Job::Kind::kFetch;
    job.piece = std::move(queue.front().query);
    job.fetch = queue.front().request;
    job.read.slot = state;
  });
  queue.pop_front();
  return true;
}

void FetchServer::submit(JobRing<Job>& jobs, Slot state) {
  while (submit_first(frontends_, jobs, state)) continue;
  while (!callers_.empty() && callers_pieces_ < kMaxPieces &&
         sending_.size() < kMostAnswersUnsent && context_.agenda.reached(pace_.full_at - 1ms)) {
    auto next = callers_.upper_bound(last_served_);
    if (next == callers_.end()) next = callers_.begin();
    if (!submit_first(next->second, jobs, state)) return;
    last_served_ = next->first;
  }
}

void FetchServer::collect(Job& job) {
  std::vector<Bytes> pieces = std::exchange(job.pieces, {});
  if (pieces.empty()) pieces.emplace_back();  // A refusal.
  const FetchRequest& request = job.fetch;
  if (!is_frontends(request)) {
    // So a client can tell two answers to one pull apart.
    for (Bytes& piece : pieces) {
      if (!piece.empty()) wire::put_fixed(piece, job.read.slot.value);
    }
    callers_pieces_ -= weight_of(request);
    pace_.charge(kCallersPiecesPerSecond, context_.now(), pieces.size());
  }
  const bool overlaps = request.fetch.pull.overlaps && pieces.size() >= kPiecesWorthAnOverlap;
  if (overlaps) std::ranges::rotate(pieces, pieces.end() - 1);
  const Fetched first{request.fetch.caller.connection,
                      {.id = request.fetch.pull.id, .leads = overlaps}};
  Sending sending{{request.session, request.frontend, job.read.slot, first}, std::move(pieces)};
  if (is_frontends(request)) {
    while (!send_some(sending)) continue;
  } else if (!sending_.empty() || !send_some(sending)) {
    sending_.push_back(std::move(sending));
    context_.agenda.continue_at_once();
  }
}

bool FetchServer::send_some(Sending& sending) {
  const Session& session = log_store_.log().session();
  if (sending.result.session != session.number) return true;
  Pulled& pulled = sending.result.fetched.pulled;
  for (std::size_t count = 0; count < kPiecesSentInATurn && !pulled.last; ++count) {
    pulled.piece = sending.pieces[sending.sent++];
    pulled.last = sending.sent == sending.pieces.size();
    context_.network.send(sequencer_node(session.sequencer_index), sending.result);
    pulled.leads = false;
  }
  return pulled.last;
}

}  // namespace tidelock::nopaxos
