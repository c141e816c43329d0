#pragma once

#include <array>
#include <cstddef>

#include "leases/machine/keeper.h"
#include "leases/machine/reads.h"
#include "leases/machine/registrar.h"
#include "leases/machine/repeated_reads.h"
#include "leases/machine/task_queue.h"
#include "leases/machine/wait_queues.h"
#include "leases/tables/change_log.h"
#include "leases/tables/claim_lookahead.h"

namespace tidelock::leases {

// What all lanes share. A lane on another thread reads the first three, and leaves the history be.
struct Commons {
  const nopaxos::ClusterVersion& version;
  const Limits& limits;
  PrincipalTable& principals;
  History& history;
};

// Some of the names, and the rules that apply to them. Different lanes can run at the same time.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): it keeps threads apart.
class alignas(kCacheLine) Lane {
 public:
  Lane(LaneNumber number, const ClaimTables& tables, const Commons& commons)
      : now(tables.time_of(number)),
        claims(tables[number]),
        audit(commons.principals, commons.version),
        changes(commons.history, audit, now, commons.version),
        wait_queues(commons.principals, claims, changes, audit, now, commons.limits.confirm_within,
                    commons.version),
        registrar(commons.principals, audit, claims, changes, wait_queues, now, commons.limits),
        number_(number),
        lookahead_(tables, burst_) {}

  // Each reply lasts until the next call.
  ByteView run(const OpenTask& task);
  ByteView run(const WriteTask& task, const Holdings& elsewhere = {});  // In lane_writes.cc.
  ByteView run(const SeatTask& task);
  ByteView run(const ReadTask& task);
  ByteView run(CloseTask task);
  ByteView run(GcTask task);
  void run(TaskQueue& tasks, Outbox& outbox);

  // The next token that it issues is the one after this.
  void count_tokens_from(Token token) {
    issued_ += lead(registrar.revision(), counted_);
    registrar.restore_revision(counted_ = token);
  }
  void begin_request(const nopaxos::Request& request) const {  // For the report of a crash.
    if (out_ != nullptr) out_->begin_request(request);
  }
  void forget_reads() { repeated_.clear(); }  // Must precede any change that is no task's.

  Now& now;  // It may be some slots behind the router's.
  ClaimTable& claims;
  AuditContext audit;
  ChangeLog changes;
  WaitQueues wait_queues;
  Registrar registrar;

 private:
  void look_ahead(TaskQueue& tasks);
  [[nodiscard]] ByteView take_notices();
  // These are in lane_writes.cc. The first four give an empty reply if the write is not so simple.
  [[nodiscard]] const Claim* find_held(const WriteTask& task) const;
  ByteView renew(const WriteTask& task);
  ByteView acquire(const WriteTask& task, const Holdings& elsewhere);
  ByteView release(const WriteTask& task);
  ByteView apply(const WriteTask& task, const Holdings& elsewhere);

  LaneNumber number_;
  Keeper keeper_{claims, wait_queues, now};
  RepeatedReads repeated_;
  Token counted_;
  std::size_t issued_ = 0;              // In this slot, up to that token.
  nopaxos::OutputSink* out_ = nullptr;  // From a slot's beginning to its end.
  PrefetchBurst burst_;
  ClaimLookahead lookahead_;
  Request read_;
  Bytes reply_;
  BusyReply short_reply_{};
};

}  // namespace tidelock::leases
