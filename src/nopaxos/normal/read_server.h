#pragma once

#include <deque>

#include "nopaxos/execution_stage.h"
#include "nopaxos/normal/fetch_server.h"
#include "nopaxos/state/context.h"
#include "nopaxos/state/log_store.h"

namespace tidelock::nopaxos {

// A replica's part in the reads that bypass the log (docs/internals/reads.md). Every replica
// confirms its view to the sequencer, and one follower runs the reads on its committed state.
class ReadServer {
 public:
  ReadServer(Context& context, LogStore& log_store) : context_(context), log_store_(log_store) {}

  void receive(const ConfirmRequest& request);
  void receive(const ReadBatch& batch);
  void receive(const FetchRequest& request) { fetches_.receive(request); }
  // `normal`: the replica takes part in its view, as the leader or as a follower.
  void advance(bool normal);

  // For the executor. The jobs so far leave the machine with the state of the log up to `state`.
  void submit(JobRing<Job>& jobs, Slot state);
  void collect(Job& job);

 private:
  struct Waiting {
    ReadResults results;  // Without their slot and outputs.
    Mark committed;
    Bytes requests;
    Instant came_at;
  };

  [[nodiscard]] const Session& session() const { return log_store_.log().session(); }
  [[nodiscard]] bool leads() const { return log_store_.view().leader == context_.self; }
  void confirm();
  void learn_committed();
  void send(const Message& message) const;

  Context& context_;
  LogStore& log_store_;
  ConfirmRequest asked_;  // The latest.
  bool confirmation_owed_ = false;
  Instant offered_at_;
  std::deque<Waiting> waiting_;
  FetchServer fetches_{context_, log_store_};
};

}  // namespace tidelock::nopaxos
