#include "nopaxos/normal/voter.h"

#include <algorithm>

namespace tidelock::nopaxos {
namespace {

constexpr std::uint64_t kVotesPerMessage = 128;
constexpr std::uint64_t kVotesRepeated = 64;
constexpr Duration kSlowWrite = 40ms;  // Well before lease time would stop for lack of a commit.

Slot back_from(Slot slot, std::uint64_t steps) {
  return {slot.value - std::min(slot.value, steps)};
}

}  // namespace

void Voter::note(const Heartbeat& heartbeat) {
  if (heartbeat.session == log_store_.log().session().number) heard_ = heartbeat;
}

// The write began after the vote before last, and may have ended as any pause since then began.
// So of the time since that vote, only what we were awake for counts.
Instant Voter::date_write(Instant now) {
  const Duration asleep = now - context_.now();
  const auto [before_last, last] = asleep_at_votes_.value_or(std::pair(asleep, asleep));
  asleep_at_votes_ = {last, asleep};
  return now - std::max(asleep - before_last, Duration::zero());
}

void Voter::report_slow_disk() {
  const Log& log = log_store_.log();
  if (context_.detector.seen().pending_write < kSlowWrite ||
      log_store_.durable_end() >= log.end() || log.config().version < kVersion4 ||
      context_.now() - reported_at_ < context_.timing().heartbeat / 2) {
    return;
  }
  reported_at_ = context_.now();
  context_.network.send(sequencer_node(log.session().sequencer_index),
                        Votes{log_store_.view(), log.session().number, log.end()});
}

void Voter::advance(Slot committed) {
  if (!log_store_.may_vote()) return;
  vote(committed);
  report_slow_disk();
}

void Voter::vote(Slot committed) {
  const Log& log = log_store_.log();
  const Slot last = log_store_.durable_end();
  if (last < log.trimmed()) return;
  const Mark durable = log.prefix(last).mark;
  const bool is_new = view_ != log_store_.view() || voted_ != durable;
  if (!is_new && !repeat_) return;
  const Instant now = context_.now_counting_suspend();
  if (is_new) written_at_ = date_write(now);
  const Duration age = now - written_at_;

  // Replicas sync at different slots, so each votes for every slot, and any three can be matched.
  // Recent votes are repeated, so that the next message makes up for a lost one.
  const Slot repeat_after = back_from(std::min(voted_.slot, last), kVotesRepeated);
  Slot slot =
      std::max({committed.next(), repeat_after, log.trimmed(), log.session().opened_at.next(),
                back_from(last, context_.settings.max_unanswered_slots)});
  const SessionNumber session = log.session().number;
  const Duration heard = heard_.session == session ? heard_.clock : Duration{};
  // Until the first stamp is on disk, it vouches for the entry that opened the session.
  if (repeat_ && heard_.session == session && last == log.session().opened_at) slot = last;
  while (slot <= last) {
    Votes votes{log_store_.view(), session, slot, {}, log_store_.wal_space(), heard, age};
    votes.digests.reserve(std::min(lead(last, slot) + 1, kVotesPerMessage));
    for (; slot <= last && votes.digests.size() < kVotesPerMessage; ++slot) {
      votes.digests.push_back(log.prefix(slot).mark.digest);
    }
    context_.network.send(sequencer_node(log.session().sequencer_index),
                          with_group(std::move(votes), context_.group));
  }
  view_ = log_store_.view();
  voted_ = durable;
  // Nothing is committed without the leader's vote, so it gives each again at its next turn.
  repeat_ = is_new && view_.leader == context_.self;
}

}  // namespace tidelock::nopaxos
