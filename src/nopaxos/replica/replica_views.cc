// How a replica moves from one view to the next:
//
//              a quorum suspects              a quorum promises, twice
//   follower ---------------------> candidate ------------------------> leader
//       ^                             |    ^                              |  |
//       +------ timeout, or a --------+    +---------- renewal -----------+  |
//       +------ higher view -------------------------------------------------+
#include <algorithm>

#include "base/check.h"
#include "nopaxos/replica/replica.h"

namespace tidelock::nopaxos {
namespace {

constexpr int kCandidacyTimeouts = 2;

}  // namespace

void Replica::on_suspicion(ReplicaIndex from, const Suspicion& suspicion) {
  heard_[from] = suspicion.incarnation;
  election_.record(from, suspicion);
  const View& view = ledger_.view();
  if (!follower_ || from != view.leader || suspicion.promised < view) return;
  // All learn from a candidacy that timed out, or each in turn would have to fail in the same way.
  LeaderWatch& watch = follower_->watch();
  if (!ledger_.installed() && !watch.established() && !watch.known_to_be_gone() &&
      watch.watched_for() > context_.settings.failure_timeout) {
    context_.patience.note_failed_candidacy(context_.now());
  }
  watch.resigned();
}

void Replica::on_start_view_change(const StartViewChange& question) {
  if (question.view < ledger_.view()) return;
  if (question.view > ledger_.view()) {
    if (has_working_leader() && question.view.leader != ledger_.view().leader) return;
    promise(question.view);
  }
  if (ledger_.installed()) return;
  follower_->watch().heard();
  promise_owed_ = std::max(promise_owed_.value_or(Round{}), question.round);
  // The candidate waits for a slow disk if it must, but for a newcomer only until it shows up.
  if (!ledger_.promise_is_durable() || ledger_.standing().counts_as() == Trust::kLost) {
    follower_->report(question.view.leader);
  }
}

void Replica::on_start_view(const StartView& start) {
  if (start.view < ledger_.view()) return;
  if (start.view > ledger_.view()) promise(start.view);
  // A repeated StartView must not cut back a log that has grown since.
  if (ledger_.installed() || adoption_) return;
  // That view was decided without the new history. A higher promise makes its leader renew it.
  if (start.log.slot < ledger_.log().tip().origin) {
    promise({start.view.number.next(), context_.self, context_.incarnation});
    return resign();
  }
  follower_->watch().heard();
  adoption_.emplace(context_, ledger_, start.view.leader, start.log);
  adopted_ = start;
}

void Replica::advance_as_follower() {
  if (promise_owed_ && ledger_.promise_is_durable()) {
    if (!ledger_.installed()) context_.send(ledger_.view().leader, describe_log(*promise_owed_));
    promise_owed_.reset();
  }
  if (adoption_ && !fetch_ && adoption_->advance()) {
    install(adopted_);
    follower_->installed();
  }
  follower_->advance();

  if (!follower_->watch().suspects()) return election_.withdraw();
  // A replica with a slow disk would make a slow leader, however far it has executed.
  const Slot readiness = std::min(executor_.executed(), ledger_.durable_end());
  const std::optional<ViewNumber> number = election_.advance(
      {ledger_.view(), context_.incarnation, ledger_.standing().counts_as(), readiness});
  if (number && !fetch_ && !survey_.outdone()) stand(*number, {});
}

void Replica::advance_as_candidate() {
  const DoViewChange own = describe_log(candidacy_->question().round);
  if (ledger_.promise_is_durable()) candidacy_->record(context_.self, own);
  if (const auto best = candidacy_->advance(own)) {
    const DoViewChange& promise = best->promise;
    if (trust_in(own, context_.self, promise.generations) == Trust::kLost) {
      context_.events.count(Event::kFoundReplaced);
      election_.stand_back();
      return resign();
    }
    if (!ledger_.log().holds(promise.log.mark) && ledger_.sync_point() < promise.trimmed) {
      resign();
      return fetch_snapshot(promise.trimmed, promise.log.mark.slot);
    }
    // Only a later view can have saved more than the best log holds.
    if (ledger_.sync_point() > promise.log.mark.slot) return resign();
    adoption_.emplace(context_, ledger_, best->holder, promise.log.mark);
  }

  if (adoption_ && adoption_->advance()) {
    const StartView start = candidacy_->start();
    candidacy_.reset();
    sequencer_.advance();
    // Our own doubt is enough while a new session costs nothing. Later it would cost another view.
    if (sequencer_.doubts_clock()) sequencer_.condemn();
    if (const std::optional<Session> session = sequencer_.successor(survey_.usable())) {
      ledger_.append(*session);
      context_.events.count(Event::kSessionOpened);
    }
    install(start);
    check(ledger_.standing().counts_as() == Trust::kVerified, "a leader is on its own roster");
    leader_.emplace(context_, ledger_, gaps_, start);
    context_.events.count(Event::kViewStarted);
    return context_.agenda.continue_at_once();
  }
  const Instant progressed_at = adoption_ ? adoption_->progressed_at() : candidacy_->began_at();
  const auto overdue = [&] {
    return context_.agenda.reached(progressed_at + kCandidacyTimeouts * context_.timeout());
  };
  if (!overdue()) return;
  context_.patience.note_failed_candidacy(context_.now());
  // Another candidate would have to wait for the same disks, and for one more write.
  if (candidacy_->waits_for_disks() && !overdue()) return;
  election_.stand_back();
  resign();
}

void Replica::advance_as_leader() {
  leader_->sync();
  const Session& session = ledger_.log().session();
  if (announced_ < session.number && ledger_.sync_point() >= session.opened_at) {
    announce_session(session.sequencer_index, std::exchange(announced_, session.number));
  }
  // With no sequencer to be had, no other leader could do better. Otherwise one may: this one may
  // be cut off from the sequencers, or from the followers that can reach them.
  if (!sequencer_.hears_any() && !leader_->peer_hears_sequencer()) sequencer_.excuse_stall();
  if (leader_->lost_majority() || sequencer_.stalled() || survey_.long_outdone()) {
    context_.events.count(Event::kSteppedDown);
    if (sequencer_.stalled()) election_.stand_back();
    return resign();
  }
  const bool bad_clock = leader_->majority_doubts_clock(sequencer_.doubts_clock());
  if (bad_clock) sequencer_.condemn();
  if ((sequencer_.successor(survey_.usable()) || leader_->keeps_someone_out()) &&
      leader_->may_renew()) {
    if (bad_clock) context_.events.count(Event::kSequencerClockDoubted);
    // The renewal gives the sequencer's progress a fresh start, which must not acquit it.
    if (sequencer_.failing()) sequencer_.condemn();
    context_.events.count(Event::kViewRenewed);
    stand(leader_->next_view_number(), leader_->newcomers());
  }
}

bool Replica::has_working_leader() const {
  return leader_ ||
         (follower_ && follower_->watch().established() && !follower_->watch().suspects());
}

void Replica::promise(const View& view) {
  if (follower_ && view.leader != ledger_.view().leader && follower_->watch().established() &&
      !follower_->watch().known_to_be_gone()) {
    context_.patience.note_unproven_failure(context_.now());
  }
  ledger_.promise(view);
  leader_.reset();
  candidacy_.reset();
  adoption_.reset();
  promise_owed_.reset();
  election_.withdraw();
  sequencer_.view_started();
  follower_.emplace(context_, ledger_, gaps_, sequencer_);
}

void Replica::stand(ViewNumber number, const Roster& newcomers) {
  promise({number, context_.self, context_.incarnation});
  follower_.reset();
  candidacy_.emplace(context_, ledger_.view(), heard_, newcomers);
  context_.events.count(Event::kStoodForElection);
}

void Replica::resign() {
  leader_.reset();
  candidacy_.reset();
  adoption_.reset();
  follower_.emplace(context_, ledger_, gaps_, sequencer_);
  follower_->watch().resigned();
  context_.agenda.continue_at_once();
}

// The adopted log, the view and the trust reach the disk in one write.
void Replica::install(const StartView& start) {
  adoption_.reset();
  const Trust before = ledger_.standing().counts_as();
  ledger_.install(start.generations, context_.self);
  const Trust trust = ledger_.standing().counts_as();
  if (trust < before) context_.events.count(Event::kFoundReplaced);
  const bool on_roster = start.roster[context_.self] == context_.incarnation;
  if (on_roster && trust == Trust::kUnproven) {
    ledger_.verify();
    context_.events.count(Event::kVerified);
  }
  sequencer_.advance();
  sequencer_.view_started();
}

DoViewChange Replica::describe_log(Round round) const {
  return {.view = ledger_.view(),
          .round = round,
          .incarnation = context_.incarnation,
          .trust = ledger_.standing().trust,
          .generation = ledger_.standing().generation,
          .last_normal = ledger_.standing().last_normal,
          .log = ledger_.log().tip(),
          .trimmed = ledger_.log().trimmed(),
          .generations = ledger_.standing().generations,
          .pardoned = ledger_.standing().pardoned};
}

}  // namespace tidelock::nopaxos
