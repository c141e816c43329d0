#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "base/check.h"
#include "leases/operations.h"
#include "leases/tables/short_write.h"
#include "protocol/batch.h"
#include "wire/cursor.h"

namespace tidelock::leases {

struct State;
class Lookahead;

// The batches that the machine will execute next, decoded. Each link of the Lookahead waits once
// for memory, however few requests it has, so it takes all of these together.
// See journal/looking-across-slots.md.
class Agenda {
 public:
  struct Batch {
    std::span<const nopaxos::Request> requests;
    bool is_heard = true;  // If not, its reads are left out.
  };

  [[nodiscard]] bool empty() const { return taken_.batches == batches_.size(); }
  [[nodiscard]] bool is_untouched() const { return taken_.batches == 0; }
  void clear();

  // The cluster version must not change until the batch has been taken.
  void add(Batch batch, const State& state, bool has_short_path);
  void fetch_all(Lookahead& lookahead);

  // Calls one of the two with each request of the next batch, which must have these requests.
  void take(std::span<const nopaxos::Request> requests, const auto& use_write,
            const auto& use_other) {
    check(batches_[taken_.batches].requests.data() == requests.data(), "batches come as expected");
    each_in_next(taken_, use_write, use_other);
    if (empty()) clear();
  }

 private:
  struct Place {
    std::size_t batches = 0;
    std::size_t writes = 0;
    std::size_t others = 0;
  };

  void each_in_next(Place& place, const auto& use_write, const auto& use_other) {
    ShortWrite* write = writes_.data() + place.writes;
    const std::span requests = batches_[place.batches++].requests;
    place.writes += requests.size();
    for (const nopaxos::Request& request : requests) {
      write->kind != ShortWrite::Kind::kNone ? use_write(request, *write)
                                             : use_other(request, others_[place.others++]);
      ++write;
    }
  }
  // Gives `write` a kind only if `request` is exactly one well-formed ShortWrite.
  void decode(const nopaxos::Request& request, const State& state, ShortWrite& write);
  void decode_keep_alive(wire::Cursor& in, ShortWrite& write);

  std::vector<Batch> batches_;
  std::vector<ShortWrite> writes_;  // One for each request, and then room.
  std::size_t requests_ = 0;
  std::vector<std::optional<Request>> others_;  // For the requests that are no ShortWrite.
  std::deque<KeepAlive> keep_alives_;           // Those in use, and then room.
  std::size_t keep_alives_used_ = 0;
  Place taken_;
  std::optional<nopaxos::Credential> credential_;  // Of the last renewal,
  bool checks_names_ = false;                      // and whether it may hold only some names.
};

}  // namespace tidelock::leases
