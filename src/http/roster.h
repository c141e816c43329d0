#pragma once

#include <boost/intrusive/list.hpp>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "base/bytes.h"
#include "base/time.h"
#include "http/message.h"

namespace tidelock::http {

// One loop's connections: which have run out of time, and which to close to admit another.
class Roster {
 public:
  // In the order in which they are displaced. Only its Budget displaces a busy connection.
  enum class Rank : std::uint8_t { kNew, kServed, kAnswering, kBusy };
  enum class Phase : std::uint8_t { kServing, kDraining, kClosed };  // Then no request begins.

  class Entry : public boost::intrusive::list_base_hook<> {
   public:
    explicit Entry(Bytes host) : host_(std::move(host)) {}
    virtual ~Entry() = default;

    virtual void close() = 0;     // It may not destroy the entry before it returns,
    virtual void time_out() = 0;  // and this may not move or remove it either.
    // Whether it awaits a request, and has for so long that none is likely to be on its way.
    [[nodiscard]] virtual bool is_unused() const = 0;

    [[nodiscard]] const Bytes& host() const { return host_; }
    void set_deadline(Instant deadline) { deadline_ = deadline; }

   private:
    friend class Roster;

    Bytes host_;
    Rank rank_ = Rank::kNew;
    std::optional<Budget::Place> place_;  // While it is busy.
    Instant deadline_ = kNever;
  };

  explicit Roster(std::size_t capacity);

  void add(Entry& entry);
  [[nodiscard]] bool reserve(Entry& entry, std::shared_ptr<Party> party,
                             Work work);  // Makes it busy.
  // A response that is being written takes nothing from a share, but a drain waits for it.
  void mark_answering(Entry& entry) { move(entry, Rank::kAnswering); }
  void mark_served(Entry& entry) { move(entry, Rank::kServed); }
  void remove(Entry& entry);  // Unless it has been displaced.
  void displace(Entry& entry);
  void time_out(Instant now);

  [[nodiscard]] Budget& large_bodies() { return large_bodies_; }

  void enter(Phase phase, Instant now) {
    phase_ = std::max(phase_, phase);
    time_out(now);
  }
  [[nodiscard]] bool is_draining() const { return phase_ >= Phase::kDraining; }
  [[nodiscard]] bool is_closed() const { return phase_ == Phase::kClosed; }
  // A drain waits for such a connection, even while it has no request.
  void begin_goodbye() { ++unfinished_; }
  void end_goodbye() { --unfinished_; }
  [[nodiscard]] bool is_idle() const { return unfinished_ == 0; }  // For any thread.

 private:
  using Entries = boost::intrusive::list<Entry>;
  struct Host {
    std::array<Entries, 4> by_rank;  // Each has its oldest first.

    Entries& of(Rank rank) { return by_rank[static_cast<std::size_t>(rank)]; }
    [[nodiscard]] std::size_t size() const;
  };

  void move(Entry& entry, Rank rank);
  void set_rank(Entry& entry, Rank rank);
  void displace_one();
  [[nodiscard]] Entry* find_unused();

  Budget any_requests_;
  Budget upkeep_only_;
  Budget large_bodies_;
  std::size_t capacity_;
  std::size_t size_ = 0;
  std::atomic<std::size_t> unfinished_ = 0;  // Entries that are busy, answering or saying goodbye.
  Phase phase_ = Phase::kServing;
  std::map<Bytes, Host> hosts_;
  std::set<std::pair<std::size_t, Host*>, std::greater<>> by_size_;
};

}  // namespace tidelock::http
