#include "sequencer/read_path.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kMaxOpenReadBatches = 512;
constexpr unsigned kMaxReadAttempts = 8;
// The votes for a stamp confirm the view at no cost. Asking instead must save a read this much.
constexpr Duration kWorthAsking = 1ms;

// One stall moves it little.
void smooth(std::optional<Duration>& average, Duration sample) {
  const Duration usual = average.value_or(sample);
  average = usual + (std::min(sample, 2 * usual + 1ms) - usual) / 8;
}

}  // namespace

ReadPath::ReadPath(const Settings& settings, SessionNumber session, Network& network,
                   Courier& courier, const CommitTracker& commit_tracker, RequestQueue& queue,
                   Instant began_at)
    : settings_(settings),
      session_(session),
      network_(network),
      courier_(courier),
      commit_tracker_(commit_tracker),
      queue_(queue),
      began_at_(began_at) {}

// ---- From the frontends

RequestCounts ReadPath::submit(const ByPriority<ByteView>& requests, Confinement confinement,
                               Events& events) {
  client_called_ |= !requests.urgent.empty();
  if (!queue_.push(Priority::kUrgent, requests.urgent, confinement))
    events.count(Event::kMessageDropped);
  if (!split(requests.ordinary, confinement)) events.count(Event::kMessageDropped);
  const Receipt receipt{queue_.pushed().ordinary, last_batch()};
  if (receipts_.empty() || receipts_.back() != receipt) receipts_.push_back(receipt);
  return {.ordinary = finished_receipts_ + receipts_.size(), .urgent = queue_.pushed().urgent};
}

RequestCounts ReadPath::finished() {
  const RequestCounts& answered = commit_tracker_.answered_requests();
  writers_.forget_answered(queue_.pushed().ordinary, answered.ordinary);
  for (; !receipts_.empty(); receipts_.pop_front(), ++finished_receipts_) {
    if (receipts_.front().logged > answered.ordinary || receipts_.front().batch > finished_) break;
  }
  return {.ordinary = finished_receipts_, .urgent = answered.urgent};
}

bool ReadPath::split(ByteView ordinary, Confinement confinement) {
  bool queued = true;
  std::size_t to_log = 0;  // Bytes at the start of `ordinary`.
  for_each_request(ordinary, [&](const Request& request, ByteView encoded) {
    client_called_ |= request.caller.connection != kFrontendsConnection;
    if (!is_read(request.body)) {
      writers_.add(request.caller.connection);
    } else if (takes(request) && confinement.allows(request)) {
      add(encoded);
      if (to_log > 0)
        queued &= queue_.push(Priority::kOrdinary, ordinary.substr(0, to_log), confinement);
      return ordinary.remove_prefix(std::exchange(to_log, 0) + encoded.size());
    }
    to_log += encoded.size();
  });
  return queue_.push(Priority::kOrdinary, ordinary, confinement) && queued;
}

// An idle cluster's lease time is up to one long tick old. A logged read brings it up to date.
bool ReadPath::takes(const Request& request) const {
  const ConnectionId connection = request.caller.connection;
  return open_ && batches_.size() < kMaxOpenReadBatches &&
         (connection == kFrontendsConnection || (!idle_ && !writers_.may_have(connection)));
}

void ReadPath::add(ByteView read) {
  if (batches_.size() == sent_ || batches_.back().count == kMaxReadsPerBatch ||
      batches_.back().requests.size() + read.size() > kMaxPackedRequests) {
    batches_.emplace_back().requests.reserve(kMaxPackedRequests);
  }
  Batch& batch = batches_.back();
  batch.requests += read;
  batch.missing = batch.undelivered |= ReadMask{1} << batch.count++;
}

// ---- From the replicas

void ReadPath::receive(ReplicaIndex from, const Votes& votes, Instant now) {
  if (votes.session != session_) return;
  confirmations_.note(from, votes.view, std::min(votes.heard, clock_));
  if (std::exchange(committed_, commit_tracker_.committed()) != commit_tracker_.committed())
    committed_at_ = now;
}

void ReadPath::receive(ReplicaIndex from, const Confirmation& confirmation) {
  if (confirmation.session != session_) return;
  confirmations_.note(from, confirmation.view, std::min(confirmation.clock, clock_));
  // A leader repeats its offer until it is asked something.
  if (confirmation.clock == 0ns && clock_ > 0ns) {
    network_.send(replica_node(from), ConfirmRequest{session_, clock_});
  }
}

void ReadPath::receive(ReplicaIndex from, const ReadResults& results, Instant now) {
  if (results.session != session_ || results.number <= finished_) return;
  if (results.number > finished_ + sent_) return;
  Batch& batch = batches_[lead(results.number, finished_) - 1];
  if (batch.attempts == 1) {
    answered_sending_[from] = std::max(answered_sending_[from], batch.sending);
    smooth(round_trip_, now - batch.sent_at);
  }
  if ((results.answered & batch.missing) == 0) return;
  batch.missing &= ~results.answered;
  batch.parts.push_back({results.slot, results.answered, Bytes(results.outputs)});
}

void ReadPath::deliver(Instant now, Events& events) {
  if (sent_ == 0 || commit_tracker_.certificate() == nullptr) return;
  Certificate certificate = *commit_tracker_.certificate();
  const Duration confirmed = confirmations_.confirmed(certificate.view, commit_tracker_.group());
  for (std::size_t index = 0; index < sent_ && batches_[index].clock <= confirmed; ++index) {
    Batch& batch = batches_[index];
    if (batch.parts.empty()) continue;
    std::erase_if(batch.parts, [&](const Part& part) {
      // The follower may know of a later committed slot than we do. No later read must see less.
      if (part.slot > certificate.votes.front().mark.slot) return false;
      certificate.slot = part.slot;
      courier_.deliver(certificate, part.outputs);
      events.count(Event::kReadUnlogged, std::popcount(batch.undelivered & part.answered));
      batch.undelivered &= ~part.answered;
      return true;
    });
    if (batch.undelivered == 0) smooth(usual_time_, now - batch.began_at);
  }
  for (; sent_ > 0 && batches_.front().undelivered == 0; --sent_, ++finished_) batches_.pop_front();
}

// ---- To the replicas

void ReadPath::advance(const Pace& pace, Agenda& agenda, Events& events) {
  const Instant now = agenda.now();
  // The reads of this turn came after the last turn's stamps, even if the clock has not moved.
  clock_ = std::max(now - began_at_, clock_ + 1ns);
  if (std::exchange(client_called_, false)) client_called_at_ = now;
  idle_ = now - client_called_at_ > settings_.idle_after;

  // Reads go back to the log once they are much slower than usual, or than the log. Nothing holds
  // the group to a follower's pace, so at full load one that also reads falls ever further behind.
  const Duration longest = std::min(timing_.timeout + 4 * usual_time(),
                                    timing_.heartbeat + 3 * commit_tracker_.usual_time_to_commit());
  if (sent_ > 0 && agenda.reached(batches_.front().began_at + longest)) {
    closed_until_ = now + timing_.calm;
    usual_time_.reset();
  }
  serves_ = pace.serves && !settings_.logs_reads;
  const bool works = serves_ && now >= closed_until_;
  open_ = works && commit_tracker_.certificate() != nullptr;
  if (batches_.empty()) return;
  if (!works) {
    agenda.continue_at_once();
    return log_all(events);
  }
  if (!open_) return;  // A new view has yet to commit a slot.
  send_again(agenda, events);
  send_new(pace, agenda);
  ask_to_confirm(pace, agenda);
}

Duration ReadPath::usual_time() const {
  return usual_time_.value_or(commit_tracker_.least_time_to_commit());
}

Duration ReadPath::timeout(unsigned attempts) const {
  return std::max(settings_.min_retry, 2 * usual_time()) * (1 << std::min(attempts - 1, 8U));
}

// A follower whose vote is in the certificate has the committed log, and is near. The reads stay
// with one such follower, since the others execute only at each Sync and would first have to catch
// up.
void ReadPath::choose_reader(std::optional<ReplicaIndex> failed, Instant now) {
  const Certificate& certificate = *commit_tracker_.certificate();
  if (std::ranges::count(certificate.votes, reader_, &Vote::replica) > 0) reader_voted_at_ = now;
  if (reader_ && reader_ != failed && reader_ != certificate.view.leader &&
      now - reader_voted_at_ < timing_.timeout) {
    return;
  }
  for (const Vote& vote : certificate.votes) {
    if (vote.replica == certificate.view.leader || vote.replica == failed) continue;
    reader_ = vote.replica;
    reader_voted_at_ = now;
  }
  // The certificate of a group of three names only one follower.
  for (ReplicaIndex other = 0; other < kMaxReplicas && reader_ == failed; ++other) {
    if (other != certificate.view.leader && commit_tracker_.group().voters[other]) reader_ = other;
  }
}

// New reads go with a round of stamps if there is one, since its votes confirm them.
void ReadPath::send_new(const Pace& pace, Agenda& agenda) {
  if (sent_ == batches_.size()) return;
  const Instant now = agenda.now();
  const Instant due = std::max(pace.stamped_at, round_at_) + pace.linger;
  if (pace.stamped_at < now && !agenda.reached(due)) return;
  round_at_ = now;
  choose_reader(std::nullopt, now);
  for (; sent_ < batches_.size(); ++sent_) {
    Batch& batch = batches_[sent_];
    batch.committed = commit_tracker_.highest_committed();
    batch.clock = clock_;
    batch.began_at = now;
    send(sent_, now);
  }
  agenda.continue_by(now + timeout(1));
}

void ReadPath::send_again(Agenda& agenda, Events& events) {
  const Instant now = agenda.now();
  for (std::size_t index = 0; index < sent_; ++index) {
    const Batch& batch = batches_[index];
    if (batch.missing == 0 || batch.attempts == kMaxReadAttempts) continue;
    const bool lost = batch.sending < answered_sending_[batch.reader];
    if (!lost && !agenda.reached(batch.sent_at + timeout(batch.attempts))) continue;
    const bool blames_reader = !lost && batch.attempts > 1;
    choose_reader(blames_reader ? std::optional(batch.reader) : std::nullopt, now);
    events.count(Event::kReadSentAgain, std::popcount(batch.missing));
    send(index, now);
    agenda.continue_by(now + timeout(batch.attempts));
  }
}

void ReadPath::send(std::size_t index, Instant now) {
  Batch& batch = batches_[index];
  ++batch.attempts;
  batch.reader = reader_.value_or(0);
  batch.sent_at = now;
  batch.sending = ++sendings_;
  network_.send(
      replica_node(batch.reader),
      ReadBatch{session_, finished_ + (index + 1), batch.committed, batch.missing, batch.requests});
}

// One confirmation serves every batch up to its clock, and so makes up for any that was lost.
void ReadPath::ask_to_confirm(const Pace& pace, Agenda& agenda) {
  if (sent_ == 0) return;
  const Duration confirmed =
      confirmations_.confirmed(commit_tracker_.certificate()->view, commit_tracker_.group());
  const Batch& last = batches_[sent_ - 1];
  if (last.clock <= confirmed) return;
  const Batch& first =
      *std::ranges::find_if(batches_, [&](const Batch& batch) { return batch.clock > confirmed; });
  const bool again = asked_clock_ >= last.clock;
  if (again && !agenda.reached(asked_at_ + timeout(asks_))) return;
  if (!again && pace.stamped_at >= last.began_at) {
    const Duration worth = std::max(kWorthAsking, pace.linger);
    const bool quick_disks =
        commit_tracker_.usual_time_to_commit() - round_trip_.value_or(0ns) < worth;
    const Instant votes_at =
        quick_disks ? first.began_at + 2 * commit_tracker_.usual_time_to_commit() : committed_at_;
    if (!agenda.reached(std::max(asked_at_, votes_at) + worth)) return;
  }
  ask_all_to_confirm();
  asked_clock_ = clock_;
  asked_at_ = agenda.now();
  asks_ = again ? asks_ + 1 : 1;
  agenda.continue_by(asked_at_ + timeout(asks_));
}

void ReadPath::ask_all_to_confirm() { network_.multicast(ConfirmRequest{session_, clock_}); }

// The log's path has the failure detector behind it, so a lasting fault is found and mended there.
void ReadPath::log_all(Events& events) {
  Bytes reads;
  for (const Batch& batch : batches_) {
    append_selected(reads, batch.requests, batch.undelivered);
    events.count(Event::kReadFellBack, std::popcount(batch.undelivered));
  }
  if (!queue_.push(Priority::kOrdinary, reads)) events.count(Event::kMessageDropped);
  for (Receipt& receipt : receipts_) {
    if (receipt.batch > finished_) receipt.logged = queue_.pushed().ordinary;
  }
  finished_ = last_batch();
  batches_.clear();
  sent_ = 0;
}

}  // namespace tidelock::nopaxos
