// Imitates a machine with one network queue, for the bench. See bench/workloads/README.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <deque>
#include <mutex>
#include <span>
#include <vector>

#include "base/time.h"
#include "net/inbox.h"

namespace tidelock::net {

class FaultBoard;

enum class Direction : std::uint8_t { kReceived, kSent };

// One budget of datagrams a second for all the sockets and threads of a process. Each direction
// waits in order, and the two take turns while both have a backlog. This class only decides what
// passes and when; each thread keeps its own datagrams in a QueueLane.
class NetworkQueue {
 public:
  static constexpr std::size_t kLongestCheapDatagram = 700;         // A longer one counts twice.
  static constexpr std::array<Duration, 2> kLongestWait{2s, 10ms};  // By direction.

  enum class Verdict : std::uint8_t { kPassed, kDropped };
  struct Entry {
    std::uint32_t lane = 0;
    std::uint32_t cost = 1;
    Instant entered;
  };

  [[nodiscard]] std::uint32_t add_lane();
  void set_longest_sending_wait(Duration wait);  // Zero is the default.

  // Queues `entries`, and hands over the verdicts on the lane's oldest entries that are known by
  // `now`. Returns a time before which there will be no further verdict.
  Instant exchange(std::uint32_t lane, Direction direction, std::span<const Entry> entries,
                   double per_second, Instant now, std::vector<Verdict>& verdicts);

 private:
  void serve_until(Instant now, double per_second);

  std::mutex mutex_;  // Guards all below.
  std::array<std::deque<Entry>, 2> waiting_;
  std::vector<std::vector<Verdict>> verdicts_;  // By lane.
  std::array<Duration, 2> longest_wait_ = kLongestWait;
  Instant busy_until_;
  std::size_t next_direction_ = 0;
};

// The datagrams of one thread and one direction, on their way through the process's NetworkQueue.
class QueueLane {
 public:
  using Deliver = absl::FunctionRef<void(const Datagram&)>;

  QueueLane() = default;  // Everything passes at once, as it does while the board sets no budget.
  QueueLane(const FaultBoard* board, Direction direction);

  // Delivers `datagram` at once, or keeps a copy for release().
  void pass(const Datagram& datagram, Instant now, Deliver deliver);
  // The two halves of pass(), for a caller that would rather not read the clock.
  [[nodiscard]] bool delays() const;
  void hold(const Datagram& datagram, Instant now);
  // Delivers those that have had their turn. Call it after each batch of pass().
  void release(Instant now, Deliver deliver);
  [[nodiscard]] Instant next_release() const { return next_release_; }

 private:
  // A thread with a backlog collects several datagrams at each wake-up.
  static constexpr Duration kLeastWait = 25us;

  const FaultBoard* board_ = nullptr;
  Direction direction_ = Direction::kReceived;
  std::uint32_t number_ = 0;
  std::deque<OwnedDatagram> held_;
  std::vector<NetworkQueue::Entry> new_entries_;
  std::vector<NetworkQueue::Verdict> verdicts_;
  Instant next_release_ = kNever;
};

}  // namespace tidelock::net
