#pragma once

#include <deque>
#include <map>
#include <memory>

#include "client/holder_copy.h"
#include "client/range_reader.h"

namespace tidelock::client {

// Keeps a copy of the holders under a prefix. It notes the newest revision, reads the holders piece
// by piece, and applies every change since that revision. Once it has passed the revision of the
// last piece, the copy is exact. If the history is gone it loads a new copy, and shows the old one
// meanwhile. Make it with make_shared, and destroy it before its Client.
class Mirror : public std::enable_shared_from_this<Mirror> {
 public:
  // It may look at the mirror, but not begin another call.
  using Handler = std::function<void(const Reply* failure)>;  // Null if there was none.

  Mirror(Client& client, RangeReader& reader, Bytes prefix);

  void start(Instant now, Handler on_loaded);
  // Ends once the copy reflects every call that has ended by now.
  void sync(Instant now, Handler on_end);
  // Ends once the copy has changed after that revision, or at `until`.
  void await_change(leases::Revision after, Instant until, Instant now, Handler on_end);
  void abandon(Instant now) {  // Ends those three calls.
    fail({.outcome = Outcome::kNotExecuted, .ended = now, .abandoned = true});
  }

  [[nodiscard]] const HolderCopy& copy() const { return copy_; }
  [[nodiscard]] leases::Revision revision() const { return revision_; }  // Of the copy.
  // The names, in order. Nothing if that is no longer known.
  [[nodiscard]] std::optional<std::vector<ByteView>> changed_after(leases::Revision after) const;

 private:
  struct Changed {
    leases::Revision revision;
    Bytes name;
  };

  // A sync that pauses until the service has made the changes that it owes.
  struct OwedSync {
    leases::Revision through;  // The newest change when it began.
    Handler on_end;
  };

  void ask_what_is_owed(OwedSync sync, Instant now);
  [[nodiscard]] ReplyHandler in_this_load(void (Mirror::*handle)(const Reply&));
  void step(Instant now);
  void load_anew(Instant when);
  void on_changes(const Reply& reply);
  void scan(Instant now);
  void on_holders(const Reply& reply);
  void apply_some();
  void answer(Instant now);
  void fail(const Reply& reply);

  Client& client_;
  RangeReader& reader_;
  Bytes prefix_;
  Timer timer_{client_.connection().schedule(), [this](Instant now) { step(now); }};

  HolderCopy copy_;
  leases::Revision revision_;
  leases::Revision recent_after_;
  std::deque<Changed> recent_;

  std::uint64_t loads_ = 0;
  unsigned failed_loads_ = 0;          // In a row.
  std::optional<HolderCopy> loading_;  // Until it is exact.
  Bytes scanned_;                      // The position that it has reached.
  leases::Revision exact_from_;

  Bytes followed_;                   // The position of the changes that have come,
  std::deque<leases::Piece> queue_;  // of which these are yet to be applied,
  std::size_t applied_bytes_ = 0;    // but for this much of the first.
  leases::Revision applied_;
  std::optional<nopaxos::StreamId> following_;
  Instant follow_at_;

  std::multimap<Instant, OwedSync> owed_syncs_;
  std::multimap<leases::Revision, Handler> syncs_;
  std::multimap<Instant, std::pair<leases::Revision, Handler>> waits_;
};

}  // namespace tidelock::client
