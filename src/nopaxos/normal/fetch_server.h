#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "base/rate_limit.h"
#include "nopaxos/execution_stage.h"
#include "nopaxos/state/context.h"
#include "nopaxos/state/log_store.h"

namespace tidelock::nopaxos {

// A follower's part in streams (docs/internals/streams.md): it runs fetches on its committed state.
// Those of the frontends run at once, however far behind that state is. For the rest, the callers'
// keys take turns. Each waits until all that was committed before it has been executed, so the log
// comes first.
class FetchServer {
 public:
  FetchServer(Context& context, LogStore& log_store) : context_(context), log_store_(log_store) {}

  void receive(const FetchRequest& request);
  void advance(bool serves);
  // As in ReadServer. `state` is committed.
  void submit(JobRing<Job>& jobs, Slot state);
  void collect(Job& job);

 private:
  struct Waiting {
    FetchRequest request;  // Without its query.
    Bytes query;
    Instant came_at;
  };
  using Queue = std::deque<Waiting>;
  struct Sending {
    FetchResult result;  // Of the next piece, but for the piece itself.
    std::vector<Bytes> pieces;
    std::size_t sent = 0;
  };

  [[nodiscard]] bool is_stale(const Waiting& waiting) const;
  [[nodiscard]] bool submit_first(Queue& queue, JobRing<Job>& jobs, Slot state);
  [[nodiscard]] bool send_some(Sending& sending);  // True once all have been sent.

  Context& context_;
  LogStore& log_store_;
  Queue frontends_;
  absl::btree_map<Credential, Queue> callers_;
  Credential last_served_;
  std::uint32_t callers_pieces_ = 0;  // That the jobs under way may give.
  RateLimit pace_;
  std::deque<Sending> sending_;
};

}  // namespace tidelock::nopaxos
