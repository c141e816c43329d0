#include "leases/machine/lane.h"

#include <algorithm>

#include "base/check.h"
#include "base/overloaded.h"
#include "leases/operations/encode_result.h"
#include "wire/codec.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kAlarmStepsPerBatch = 8;
constexpr std::size_t kGangStepsPerBatch = 2;
constexpr std::size_t kExpiriesPerToken = 2;  // So dead rows cannot pile up.

}  // namespace

// The side lanes share one lane's pace.
ByteView Lane::run(const OpenTask& task) {
  now = task.now;
  out_ = task.out;
  audit.set_date(task.date);
  repeated_.clear();
  const auto paced = [&](Duration beat) {
    const Stride stride{task.before, now};
    return number_ == kHomeLane ? stride.beats(beat) : stride.beats(kSideLanes * beat);
  };
  const bool time_left = wait_queues.answer_alarms(kAlarmStepsPerBatch + paced(kAlarmBeat));
  const std::size_t expiries =
      wait_queues.version() == nopaxos::kVersion1 ? paced(kVersion1ExpiryBeat) : paced(kExpiryBeat);
  // Each request can leave one more run of rows to be searched in vain.
  wait_queues.sweep(kExpiriesPerToken + (time_left ? expiries : 0),
                    1 + task.requests + paced(kSearchBeat));
  if (number_ == kHomeLane) registrar.work_on_gangs(kGangStepsPerBatch + paced(kGangBeat));
  count_tokens_from(registrar.revision());
  issued_ = 0;
  return {};
}

ByteView Lane::run(const SeatTask& task) {
  repeated_.clear();
  return keeper_.visit(task.who, task.visits);
}

ByteView Lane::run(const ReadTask& task) {
  const ByteView body = task.request->body;
  if (const ByteView again = repeated_.find(body); !again.empty()) return again;
  if (task.decoded == nullptr) check(wire::decode_into(body, read_), "the router has decoded it");
  const Request& request = task.decoded != nullptr ? *task.decoded : read_;
  if (const auto* get = std::get_if<Get>(&request)) {
    encode_answer(*get, claims, now, reply_);
  } else if (const auto* inspect = std::get_if<Inspect>(&request)) {
    encode_answer(*inspect, claims, audit, now, reply_);
  } else {
    encode_result(read(std::get<Validate>(request), claims, now), reply_);
  }
  if (task.may_repeat) repeated_.note(body, request, reply_, claims);
  return reply_;
}

ByteView Lane::run(CloseTask /*task*/) {
  if (number_ == kHomeLane) registrar.make_up_for_members();
  count_tokens_from(registrar.revision());
  // More claims go than come, however many steps each takes, or the high rows would never be swept.
  wait_queues.sweep(kExpiriesPerToken * issued_, issued_, issued_ + (issued_ + 3) / 4);
  // Seats that were renewed leave their rows to be searched in vain too.
  if (const std::size_t renewed = keeper_.take_renewed(); renewed > 0) {
    wait_queues.sweep(kExpiriesPerToken, (renewed + ExpiryIndex::kRun - 1) / ExpiryIndex::kRun);
  }
  out_ = nullptr;
  return take_notices();
}

ByteView Lane::run(GcTask task) {
  registrar.skip_reservations_of_ended_keys(task.steps);
  return take_notices();
}

ByteView Lane::take_notices() {
  repeated_.clear();
  const ByteView count(short_reply_.data(),
                       wire::write_varint(short_reply_.data(), claims.waiters()));
  if (wait_queues.wakeups().empty()) return count;
  reply_.assign(count);
  for (const auto& [connection, notice] : wait_queues.wakeups()) {
    wire::put(reply_, SentNotice{connection, wire::encode(notice)});
  }
  wait_queues.wakeups().clear();
  return reply_;
}

void Lane::run(TaskQueue& tasks, Outbox& outbox) {
  const auto run_one = [&]<class Kind>(const Kind& task) {
    if constexpr (requires { task.request; }) {
      begin_request(*task.request);
    } else if constexpr (requires { task.out; }) {
      task.out->end_requests();
    } else {
      out_->end_requests();
    }
    outbox.add_reply(run(task));
  };
  tasks.prefetch();
  look_ahead(tasks);
  changes.divert_to(&outbox);
  tasks.take_each(run_one);
  changes.divert_to(nullptr);
}

void Lane::look_ahead(TaskQueue& tasks) {
  using Need = ClaimLookahead::Need;
  const Overloaded note{
      [&](WriteTask& write) {
        lookahead_.note(number_, write.operation);
        if (write.operation.may_issue_token()) lookahead_.note_new_claim(number_, write.token);
        if (write.operation.kind != ShortOperation::Kind::kAcquire) return;
        burst_.add_line(write.operation.name.data());
        burst_.add_line(write.operation.value.data() + write.operation.value.size());
      },
      [&](const SeatTask& seats) {
        if (seats.visits.size() > kFewSeats) return;
        for (const SeatVisit& visit : seats.visits)
          lookahead_.note(number_, visit.token, visit.hears ? Need::kWaitQueue : Need::kDeadline);
      },
      [&](const ReadTask& read) { lookahead_.note_name(number_, read.hash); },
      [&](const OpenTask& open) { burst_.add_line(open.out); },
      [](const CloseTask&) {},
  };
  tasks.each(note);
  lookahead_.fetch_all();
}

}  // namespace tidelock::leases
