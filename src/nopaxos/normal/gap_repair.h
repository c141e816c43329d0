#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "base/spare_buffers.h"
#include "nopaxos/asks.h"
#include "nopaxos/fetcher.h"
#include "nopaxos/normal/relay.h"
#include "nopaxos/state/context.h"
#include "nopaxos/state/log.h"

namespace tidelock::nopaxos {

// Holds the stamps that cannot be appended yet, and asks for the ones missing between them. The
// paper stops at each gap; asking for all at once lets their round trips overlap.
class GapRepair {
 public:
  GapRepair(Context& context, const Log& log);

  void add(Node from, const Stamp& stamp);
  void receive(const RelayPlan& plan);
  // The session is known to have stamped every slot up to `slot`.
  void note_stamped(SessionNumber session, Slot slot);

  [[nodiscard]] Slot stamped() const { return latest_.horizon; }  // The newest that it knows of.

  // The batch for the slot after the log, if it is here. It lasts until the next call.
  [[nodiscard]] std::optional<ByteView> take_next();
  // Whether that batch has been asked for often enough to give up on it.
  [[nodiscard]] bool next_is_hopeless() const;
  void ask(ReplicaIndex leader);
  // Answers a peer. It gives stamps only: a no-op counts only in the view that decided it.
  void answer(Node to, const GapRequest& request) const;

  // If the buffer overflows before a snapshot arrives, it is the oldest stamps that are not needed.
  void expect_snapshot(bool expected) { snapshot_expected_ = expected; }
  void set_scale(double scale);  // See SnapshotStore::scale_for().
  // Until the next set_scale().
  void buffer_at_most(std::size_t bytes) { max_bytes_ = std::min(max_bytes_, bytes); }

 private:
  using Buffer = absl::btree_map<Slot, Bytes>;

  // What has been heard of one session's stamps.
  struct Stamps {
    explicit Stamps(const Settings& settings) : asks(settings), bulk(settings) {}
    void start_over(SessionNumber number);
    Bytes remove(Buffer::iterator stamp);

    SessionNumber session;
    Slot horizon;    // What is missing up to here is a gap.
    Slot announced;  // Stamps up to here may still be on their way through a relay,
    std::optional<Instant> relay_due_at;  // unless it has brought none by then.
    Buffer buffer;
    std::size_t bytes = 0;
    Asks asks;
    Fetcher bulk;  // In place of `asks`, for a follower that lacks old stamps or a long run.
    std::optional<Node> donor;  // Whom `bulk` asks first.
  };

  // Null if that session's stamps are not kept.
  [[nodiscard]] const Stamps* find(SessionNumber session) const;
  [[nodiscard]] Stamps* find(SessionNumber session);
  [[nodiscard]] Stamps* keep(SessionNumber session);  // Likewise, but it may begin to keep them.
  [[nodiscard]] bool lacks_a_bulk(const Stamps& stamps) const;
  // Returns whether `bulk` had asked for it. If `asks` had too, it may be the answer to that.
  bool note_bulk(Stamps& stamps, Node from, const Stamp& stamp, bool asked_before);
  void fetch_bulk(Stamps& stamps, ReplicaIndex leader);
  void ask_half_of_the_peers(unsigned turn, ReplicaIndex leader, const Message& request) const;
  [[nodiscard]] bool is_recent(const Stamps& stamps, Slot slot) const;

  Context& context_;
  const Log& log_;
  Relay relay_{context_};
  Stamps latest_;  // Of the highest session that has stamped. Only a committed session can have.
  // Of the log's session, if that is lower. The log may never get to the other, which can be of
  // another set of disks.
  Stamps earlier_;
  SpareBuffers<Bytes> spares_;
  bool snapshot_expected_ = false;
  std::size_t max_bytes_ = context_.settings.max_buffered_bytes;  // For each session.
  std::optional<ReplicaIndex>
      helper_;  // The peer that gives the old stamps, until it falls silent.
};

}  // namespace tidelock::nopaxos
