#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "client/task.h"
#include "leases/write_window.h"

namespace tidelock::client {

// How much a Client may have out (rules 9 and 10 of docs/internals/protocol.md).
//
// Ordinary requests leave in batches, one at a time, so the slower the service is, the less its
// clients send. A busy client that is answered promptly streams instead, through a sliding window
// that doubles in each round trip in which requests wait for it, as in TCP's slow start. Delay,
// silence or a refusal ends the stream. Urgent requests and a little upkeep wait for neither.
class SendWindow {
 public:
  using Departure = Task::Departure;

  // The other half of the write numbers is kept for urgent requests and upkeep.
  static constexpr std::size_t kMaxBatch = leases::kMaxInFlight / 2;
  static constexpr std::size_t kMaxBesideBatch = 32;
  static constexpr std::size_t kLeastInAStream = 32;  // Out or waiting, for a client to be busy.
  static constexpr Duration kPrompt = 100ms;          // On top of the connection's margin.

  // Whether a request may leave so, beside `out` requests or unacknowledged writes. After a stream
  // has ended, its room is kept for the other two ways until the requests that took it are
  // answered.
  [[nodiscard]] bool has_room(Departure departure, std::size_t out, Instant now) const {
    if (departure == Departure::kUrgent) return out < leases::kMaxInFlight + widening_;
    if (departure == Departure::kInBatch) return out < kMaxBatch + (flows(now) ? widening_ : 0);
    return beside_batch_ < kMaxBesideBatch && out < kMaxBatch + kMaxBesideBatch + widening_;
  }
  [[nodiscard]] bool batch_takes(std::size_t work, bool batch_is_out, Instant now) const {
    return (!batch_is_out && batch_work_ < budget_) || (flows(now) && work <= kMostWorkInAStream);
  }
  [[nodiscard]] bool flows(Instant now) const { return now < flows_until_; }
  [[nodiscard]] bool has_had_batch() const { return batch_work_ > 0; }

  void note_left(Departure departure, std::size_t work) {
    if (departure == Departure::kInBatch) batch_work_ += work;
    if (departure == Departure::kBesideBatch) ++beside_batch_;
  }
  void note_landed(Departure departure) {
    if (departure == Departure::kBesideBatch) --beside_batch_;
  }
  // No batch is out. A stream's writes may still be, as urgent ones.
  void end_batch(bool next_grows, std::size_t unacknowledged, Instant now) {
    if (!flows(now) && unacknowledged <= kMaxBatch) widening_ = 0;
    budget_ = std::clamp(next_grows ? 2 * batch_work_ : 0, kLeastBudget, kMostBudget);
    batch_work_ = 0;
  }

  // For a busy client's ordinary request, which was prompt if it was answered before
  // `prompt_until`.
  void note_answer(Instant prompt_until, std::size_t out, std::size_t waiting, Instant now) {
    if (now >= paused_until_) flows_until_ = prompt_until;
    if (flows(now) && waiting > 0 && out + waiting > kMaxBatch + widening_) {
      widening_ = std::min(widening_ + 1, kMostWidening);
    }
  }
  void note_refusal(Instant at, Instant now) {
    paused_until_ = std::max(paused_until_, at + kPauseAfterRefusal);
    if (now < paused_until_) flows_until_ = Instant::min();
  }

 private:
  // A due renewal may have to wait until a rate has paid for the whole batch. So a batch has the
  // work of 128 acquires, and more only while the rate keeps up. A rate can drop at any time.
  static constexpr std::size_t kLeastBudget = 2 * kMaxBatch;
  static constexpr std::size_t kMostBudget = 4 * kLeastBudget;
  // A costlier request waits for a batch.
  static constexpr std::size_t kMostWorkInAStream = kMostBudget / kMaxBatch;
  static constexpr std::uint32_t kMostWidening = leases::kWideWindow - leases::kMaxInFlight;
  static constexpr Duration kPauseAfterRefusal = 1s;

  Instant flows_until_ = Instant::min();
  Instant paused_until_ = Instant::min();
  std::size_t batch_work_ = 0;  // Of the latest batch, unless that has ended with none waiting.
  std::size_t budget_ = 0;
  std::uint32_t widening_ = 0;  // By how much a stream has raised the limits.
  std::uint32_t beside_batch_ = 0;
};

}  // namespace tidelock::client
