#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <variant>
#include <vector>

#include "leases/machine/scrubber.h"
#include "leases/machine/seating.h"
#include "leases/machine/tasks.h"
#include "leases/tables/client_table.h"
#include "leases/tables/history.h"
#include "nopaxos/state_machine.h"

namespace tidelock::leases {

// Takes the lanes' replies in the log's order, and stores, hashes and sends them.
class Merger {
 public:
  // Each of these says what to do with one reply.
  struct BeginBatch {
    nopaxos::OutputSink* out = nullptr;
  };
  struct Ignore {};
  struct Send {
    const nopaxos::Request* request = nullptr;
    bool is_hashed = false;  // Every replica gives it, even one that answers no client.
  };
  struct Store {
    const nopaxos::Request* request = nullptr;
    Client* row = nullptr;
    ClientId client;
    RequestNumber number;
  };
  struct Report {
    const nopaxos::Request* request = nullptr;
    SeatGroup* group = nullptr;
    const std::vector<SeatVisit>* visits = nullptr;  // It is on `count` of these.
    std::uint32_t first = 0;
    std::uint32_t count = 0;
    std::uint32_t waiters_at_home = 0;
    bool is_last = false;  // Of its KeepAlive.
  };
  struct Notify {
    LaneNumber lane = kHomeLane;
  };
  struct EndBatch {
    std::optional<LeaseTime> now;  // If the history is to note it.
    bool was_held = false;
  };
  using Use = std::variant<BeginBatch, Ignore, Send, Store, Report, Notify, EndBatch>;

  // The lanes must be at rest, between two slots.
  Merger(const ClaimTables& tables, History& history, Scrubber& scrubber);

  void take(BeginBatch use, ByteView /*reply*/) {
    out_ = use.out;
    is_heard_ = out_->listens();
  }
  void take(Ignore /*use*/, ByteView /*reply*/) {}
  void take(Send use, ByteView reply) {
    if (use.is_hashed) scrubber_.note_result(reply);
    if (is_heard_) out_->emit({use.request->caller.connection, use.request->call, reply});
  }
  void take(const Store& use, ByteView reply) {
    ClientTable::finish_write(*use.row, use.client, use.number, reply);
    take(Send{use.request, /*is_hashed=*/true}, reply);
  }
  void take(const Report& use, ByteView reply);
  void take(Notify use, ByteView reply);
  void take(const EndBatch& use, ByteView reply);

 private:
  History& history_;
  Scrubber& scrubber_;
  nopaxos::OutputSink* out_ = nullptr;
  bool is_heard_ = false;
  Millis pause_{};                             // Of the present KeepAlive, so far.
  std::array<std::size_t, kLanes> waiters_{};  // In each side lane, as the last slot ended.
};

}  // namespace tidelock::leases
