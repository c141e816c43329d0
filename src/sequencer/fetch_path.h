#pragma once

#include <deque>
#include <optional>

#include "sequencer/frontend_links.h"
#include "sequencer/read_path.h"

namespace tidelock::nopaxos {

// The sequencer's part in streams (docs/internals/streams.md). It passes the frontends' fetches to
// one follower, and the pieces back. It repeats nothing: whoever pulls asks again for what was
// lost.
class FetchPath {
 public:
  FetchPath(const Settings& settings, SessionNumber session, Network& network, FrontendLinks& links,
            const CommitTracker& commit_tracker, const ReadPath& reads)
      : timing_(settings.timing()),
        session_(session),
        network_(network),
        links_(links),
        commit_tracker_(commit_tracker),
        reads_(reads) {}

  void submit(FrontendId from, const Fetch& fetch, const ReplicaSet& alive, Instant now);
  void receive(ReplicaIndex from, const FetchResult& result);
  void deliver();  // Sends the pieces that had to wait for a certificate.

 private:
  struct Held {
    FetchResult result;  // Without its piece.
    Bytes piece;
  };

  void choose_source(const ReplicaSet& alive, Instant now);

  Timing timing_;
  SessionNumber session_;
  Network& network_;
  FrontendLinks& links_;
  const CommitTracker& commit_tracker_;
  const ReadPath& reads_;

  ReplicaIndex source_ = 0;
  Instant unanswered_since_ = kNever;
  Slot awaited_;  // Committed by then. A source that answers from an earlier slot is behind.
  Instant failed_at_ = Instant::min();  // When a source was last left for its silence.
  std::deque<Held> held_;
};

}  // namespace tidelock::nopaxos
