#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include "protocol/batch_writer.h"
#include "protocol/priority.h"
#include "sequencer/confinement.h"

namespace tidelock::nopaxos {

using RequestCounts = ByPriority<std::uint64_t>;

// Requests that wait for a stamp. Urgent requests overtake ordinary ones, and each priority is
// first come, first served. The frontends' windows bound the queue's length.
class RequestQueue {
 public:
  // Any client can mark its calls as urgent, so one batch in `ordinary_first_every` takes ordinary
  // requests first.
  explicit RequestQueue(std::uint32_t ordinary_first_every)
      : ordinary_first_every_(ordinary_first_every) {}

  // `requests` is a concatenation of Requests. False if it is malformed or refused, or the queue is
  // full; then any or all of them may have been dropped.
  [[nodiscard]] bool push(Priority priority, ByteView requests, Confinement confinement = {});
  // Moves into `batch` the next requests that fit it, and counts them.
  RequestCounts pop(BatchWriter& batch);
  // Adds the same requests to `batch`, but keeps them.
  RequestCounts peek(BatchWriter& batch) const;

  [[nodiscard]] const RequestCounts& pushed() const { return pushed_; }  // Since the start.
  [[nodiscard]] bool empty() const { return count() == 0; }
  [[nodiscard]] std::size_t bytes() const {
    return lanes_.urgent.waiting().size() + lanes_.ordinary.waiting().size();
  }
  [[nodiscard]] std::size_t count() const {
    return lanes_.urgent.sizes.size() + lanes_.ordinary.sizes.size();
  }

 private:
  static constexpr std::size_t kMaxLaneBytes = 40 << 20;  // More than all the windows together.

  struct Lane {
    Bytes requests;
    std::size_t popped_bytes = 0;  // At the start of `requests`.
    std::deque<std::uint16_t> sizes;

    [[nodiscard]] ByteView waiting() const { return ByteView(requests).substr(popped_bytes); }
  };

  std::uint32_t ordinary_first_every_;
  ByPriority<Lane> lanes_;
  RequestCounts pushed_;
  std::uint64_t batches_ = 0;
};

}  // namespace tidelock::nopaxos
