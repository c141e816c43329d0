// The client's side of streams. docs/internals/streams.md has the design, and
// docs/internals/protocol.md the rules.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>
#include <optional>

#include "client/client.h"
#include "leases/streams/puller.h"

namespace tidelock::client {

// Reads ranges of changes and of names. A caller keeps only its position. A stream whose caller has
// been answered is kept for a moment, for a call that goes on from there. It pulls only while a
// call waits, so a slow caller fills no queue.
//
// A reply is a Piece, which may join many, or a failure. A Connection has one RangeReader at most.
// Destroy it only together with its Client.
class RangeReader {
 public:
  struct Timeout {
    Instant until = kNever;
    // Whether a call that finds no record by then makes a read, and so reflects every earlier call.
    bool ends_with_read = true;
    Duration interval = 100ms;  // Between reads, while no stream is to be had.
    // Holders that were read ahead for another caller serve only if they are at least this new.
    leases::Revision not_before{};
  };

  explicit RangeReader(Client& client);
  RangeReader(const RangeReader&) = delete;
  RangeReader& operator=(const RangeReader&) = delete;
  ~RangeReader();

  // Ends with the next records of `range`, which has no `until`, or when its timeout is over.
  nopaxos::StreamId next(leases::ReadRange range, const Timeout& timeout, Instant now,
                         ReplyHandler on_reply);
  void hurry(nopaxos::StreamId call, Instant now);  // Ends the timeout of a call that is waiting.
  void stop_waiting(Instant now);                   // Of every call.

  // One page of names: one read, at one moment.
  void list(const leases::List& list, Instant now, ReplyHandler on_reply);

 private:
  struct Stream {
    leases::ReadRange range;  // What its caller has yet to be given.
    leases::Piece ready;      // What has come of that.
    leases::Puller puller;
    std::optional<nopaxos::Slot> floor;  // Of its last read. Until there is one, it does not pull.
    leases::Revision floor_revision;
    std::uint64_t arrivals = 0;  // Counts the pieces that had records.
    bool refused = false;
    bool was_heard = false;  // A pull has had some answer since the last read.
    bool reading = false;
    Instant read_at = Instant::min();  // The earliest time for a read that is not the last.
    Duration pause{};                  // The frontend's latest, between the pulls of a quiet watch.
    std::optional<Timer> timer;

    ReplyHandler on_reply;  // Empty while it is idle.
    Timeout timeout;
    bool confirmed = false;  // By a read that began when the timeout was over.
  };
  struct Listing {
    leases::ReadRange range;
    nopaxos::Slot floor;
    nopaxos::PullNumber pull;
    Reply first;  // Of the ordinary read. It serves if the pull fails.
    leases::Piece page;
    nopaxos::Slot slot;  // Of the state that the page shows.
    std::uint32_t pieces = 0;
    bool pulls_again = true;
    ReplyHandler on_reply;
    std::optional<Timer> timer;
  };

  void on_pulled(const nopaxos::Pulled& pulled, Instant now);
  void pull(nopaxos::PullId id, std::uint32_t pieces, nopaxos::Slot floor, leases::ReadRange range);

  [[nodiscard]] Stream* find(nopaxos::StreamId id);
  [[nodiscard]] bool may_go_on(nopaxos::StreamId id, const Timeout& timeout) const;
  void add_scan(nopaxos::StreamId id, const Bytes& prefix, bool may_be_new);
  void forget(nopaxos::StreamId id);
  void step(nopaxos::StreamId id, Instant now);
  void read(nopaxos::StreamId id, Stream& stream, Instant now);
  void take_in(Stream& stream, const leases::Piece& piece, const Reply& reply);
  void deliver(nopaxos::StreamId id, Stream& stream, Instant now);

  void on_page(nopaxos::StreamId id, Listing& listing, const nopaxos::Pulled& pulled, Instant now);
  void step_listing(nopaxos::StreamId id, Instant now);

  Client& client_;
  nopaxos::StreamId last_stream_;
  std::map<nopaxos::StreamId, Stream> streams_;
  absl::btree_multimap<Bytes, nopaxos::StreamId> idle_;  // By their encoded ranges.
  // The streams of names that are no older than any scan of their prefix.
  absl::btree_set<std::pair<Bytes, nopaxos::StreamId>> fresh_scans_;
  std::map<nopaxos::StreamId, Listing> listings_;
  std::uint32_t page_pieces_ = 64;  // For the pages of a list after its first.
};

}  // namespace tidelock::client
