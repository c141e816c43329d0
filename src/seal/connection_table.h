#pragma once

#include <boost/container/deque.hpp>

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/prefetch.h"
#include "base/rate_limit.h"
#include "base/time.h"
#include "protocol/batch.h"
#include "seal/keys.h"
#include "seal/replay_window.h"

namespace tidelock::seal {

// Where a datagram came from: any bytes that are the same for one address at every sequencer.
class Source {
 public:
  static constexpr std::size_t kMaxSize = 28;  // A sockaddr_in6.

  Source() = default;
  explicit Source(ByteView bytes) : size_(bytes.copy(bytes_.data(), kMaxSize)) {}
  [[nodiscard]] ByteView view() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, kMaxSize> bytes_{};
  std::uint32_t size_ = 0;
};

struct Connection {
  nopaxos::ConnectionId id;
  Key key{};
  std::uint64_t credential = 0;
  Epoch epoch = 0;  // Zero if it has no key.
  Source source;
  ReplayWindow<256> window;
  Instant heard_at = Instant::min();
  RateLimit pace;
  Instant clock_origin = kNever;  // When the client's timestamps were zero, if that is known.
};

// A cache of connections: all but the replay window can be derived again from a client's next
// datagram. It is set-associative, and grows by a few sets at a time (linear hashing), so it never
// pauses. At its largest it has two million places, and takes 340 MB.
class ConnectionTable {
 public:
  void prefetch(Prefetch step, nopaxos::ConnectionId id) const;
  Connection* find(nopaxos::ConnectionId id);
  // For an id that is absent. If its set is full, it replaces the one that was silent longest.
  Connection& add(nopaxos::ConnectionId id);

  void note_heard(Connection& connection, Instant now);
  void forget_keys(Epoch epoch);  // Their connections keep their replay windows.

  [[nodiscard]] std::size_t size() const { return connections_.size(); }
  [[nodiscard]] const Connection& at(std::size_t position) const { return connections_[position]; }
  // Clients leave without a word, so this counts those heard in this period or the one before.
  [[nodiscard]] std::size_t recent(Instant now) const;

 private:
  static constexpr Duration kPeriod = 10s;
  // Clients leave without a word. So beyond this size, only those heard lately make it grow.
  static constexpr std::size_t kUsualSets = 1 << 16;
  static constexpr std::size_t kMaxSets = 1 << 18;
  static constexpr std::size_t kWays = 8;

  struct Way {
    std::uint32_t hint = 0;      // Part of the id, which saves a look at the other connections.
    std::uint32_t position = 0;  // In connections_, from 1. Zero if the way is free.
  };
  struct alignas(64) Set {
    std::array<Way, kWays> ways;
  };

  template <class T>
  using Blocks =
      boost::container::deque<T, std::allocator<T>,
                              boost::container::deque_options_t<boost::container::block_size<512>>>;

  // Ids are pseudorandom and no client can choose one. The lowest 32 bits pick the frontend.
  static std::uint32_t hint_of(nopaxos::ConnectionId id) { return id.low >> 32; }
  [[nodiscard]] std::size_t set_for(std::uint32_t hint) const;
  void grow_for(std::uint32_t hint);
  void split_some_sets();

  Blocks<Set> sets_ = Blocks<Set>(512);
  Blocks<Connection> connections_;

  // Each connection counts in the period in which it was last heard.
  Instant period_start_;
  std::size_t heard_in_period_ = 0;
  std::size_t heard_in_period_before_ = 0;
};

}  // namespace tidelock::seal
