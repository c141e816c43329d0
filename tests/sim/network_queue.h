#pragma once

#include <array>
#include <deque>
#include <functional>

#include "sim/packet.h"
#include "sim/timeline.h"

namespace tidelock::sim {

// One machine's budget of datagrams a second, for sending and receiving together. It follows
// `server_datagrams_per_second` in bench/workloads/README.md: each direction waits in order, unseen
// by the process, and the two take turns while both have a backlog.
//
// It differs in passing a short burst at once. Chance alone makes queues of some tens of datagrams
// on a busy machine. A real machine passes those long before any timeout, and a simulated one, with
// a fiftieth of the budget, would not.
class NetworkQueue {
 public:
  enum Direction : std::uint8_t { kReceived, kSent };
  using Deliver = std::function<void(Direction, Packet)>;

  NetworkQueue(Timeline& timeline, double per_second, Deliver deliver)
      : timeline_(timeline), per_second_(per_second), deliver_(std::move(deliver)) {}
  NetworkQueue(const NetworkQueue&) = delete;

  // How much of the budget a packet takes.
  [[nodiscard]] static unsigned cost_of(const Packet& packet) {
    return packet.bytes->size() > kLongestCheapDatagram ? 2 : 1;
  }

  void push(Direction direction, Packet packet);
  void set_paused(bool paused);

 private:
  static constexpr int kBurst = 64;
  static constexpr std::size_t kLongestCheapDatagram = 700;
  static constexpr std::array<Duration, 2> kLongestWait{2s, 10ms};  // By direction.

  struct Entry {
    Packet packet;
    TrueTime entered;
  };

  void serve();

  Timeline& timeline_;
  double per_second_;
  Deliver deliver_;
  std::array<std::deque<Entry>, 2> waiting_;
  Direction last_served_ = kSent;
  TrueTime busy_until_{};
  bool waking_ = false;
  bool paused_ = false;
};

}  // namespace tidelock::sim
