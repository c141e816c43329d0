#include "nopaxos/views/sequencer_watch.h"

#include <algorithm>

namespace tidelock::nopaxos {
namespace {

// In timeouts. The leader tries other sequencers before it blames itself.
constexpr int kDeafAfter = 2;
constexpr int kStalledAfter = 6;
constexpr int kSlowAfter = 2;

}  // namespace

SequencerWatch::SequencerWatch(Context& context, const Ledger& ledger)
    : context_(context),
      ledger_(ledger),
      present_(ledger.log().session(), context.now()),
      progressed_at_(context.now()) {}

void SequencerWatch::heard(const Heartbeat& heartbeat) {
  any_heard_at_ = context_.now();
  if (heartbeat.session != present_.session.number) return;
  present_.heard_at = context_.now();
  present_.unreachable = false;
  if (heartbeat.saved > present_.most_saved || heartbeat.saved == heartbeat.stamped) {
    progressed_at_ = present_.level_at = context_.now();
  }
  present_.saved = heartbeat.saved;
  present_.most_saved = std::max(present_.most_saved, heartbeat.saved);
  present_.clock.sample(heartbeat.clock, context_.real_time, context_.settings);
}

void SequencerWatch::offered(std::uint8_t sequencer_index, const SessionRequest& request) {
  any_heard_at_ = context_.now();
  standbys_[sequencer_index] = {request, context_.now()};
}

void SequencerWatch::ending(SessionNumber session) {
  if (session == present_.session.number) condemn();
}

void SequencerWatch::unreachable(std::uint8_t sequencer_index) {
  if (sequencer_index == present_.session.sequencer_index) present_.unreachable = true;
}

void SequencerWatch::view_started() { present_.level_at = context_.now(); }

void SequencerWatch::advance() {
  const Instant now = context_.now();
  const Session& session = ledger_.log().session();
  if (session != present_.session) present_ = Present(session, now);
  // A sequencer keeps silent until its session is saved.
  if (ledger_.sync_point() < session.opened_at && ledger_.installed()) present_.heard_at = now;
  if (ledger_.sync_point() <= present_.saved) present_.level_at = now;
}

std::optional<Session> SequencerWatch::successor(const Sequencers& usable) const {
  const Log& log = ledger_.log();
  if (log.session() != present_.session) return std::nullopt;
  const Session& ending = present_.session;
  const bool failed = failing();
  // Starting after the present sequencer's place, so that its own host is tried last.
  for (std::size_t step = 1; step <= kMaxSequencers; ++step) {
    const auto index = static_cast<std::uint8_t>((ending.sequencer_index + step) % kMaxSequencers);
    const auto& [request, heard_at] = standbys_[index];
    if (!fresh(heard_at) || request.replaces != ending.number) continue;
    if (!usable[index] && usable != Sequencers{}) continue;
    // If another process has its address, the present sequencer is certainly gone.
    if (failed || request.urgent || index == ending.sequencer_index) {
      return Session{ending.number.next(), log.end().next(), request.sequencer, index};
    }
  }
  return std::nullopt;
}

bool SequencerWatch::held_up() const {
  return context_.now() - progressed_at_ > context_.settings.failure_timeout / 2;
}

bool SequencerWatch::stalled() const {
  return context_.now() - std::max(progressed_at_, excused_at_) >
         kStalledAfter * context_.timeout();
}

bool SequencerWatch::saves_slowly() const {
  return context_.now() - progressed_at_ > kSlowAfter * context_.timeout();
}

bool SequencerWatch::failing() const {
  const Duration silence =
      present_.unreachable ? context_.settings.heartbeat_interval * 3 / 2 : context_.timeout();
  return present_.session.number == SessionNumber{} || present_.condemned ||
         context_.agenda.reached(present_.heard_at + silence) ||
         context_.now() - present_.level_at > kDeafAfter * context_.timeout();
}

bool SequencerWatch::fresh(Instant heard_at) const {
  return context_.now() - heard_at < context_.timeout();
}

}  // namespace tidelock::nopaxos
