// Whether some running holders may be unheard through no fault of their own. A sequencer doubts:
//
//   - while most of the frontends that clients depend on are silent, out of service or late;
//   - while renewals are not committed, or a frontend has no way to this sequencer;
//   - while a crowd of holders has fallen silent all at once;
//   - after an outage, while clients may still search for a frontend and any backlog lasts.
//
// From cluster version 4, a false alarm keeps no name from a rival that is heard, so this need not
// be exact. Nothing here affects safety. See journal/doubt-and-rivals.md.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <cstdint>
#include <optional>

#include "nopaxos/settings.h"
#include "protocol/frontend_messages.h"
#include "sequencer/lease_time/service_clock.h"

namespace tidelock::nopaxos {

class Doubt {
 public:
  // Silent proxies, or a silent crowd, are awaited for as long as an overdue lease is kept.
  static constexpr Duration kAwaited = 60s;
  // Before cluster version 4, doubt slows the clock and so delays every waiter. Proxies then get
  // only this long, and a successor does not begin it anew.
  static constexpr Duration kAwaitedOnASlowClock = 30s;
  static constexpr Duration kLongestSearch = 2s;  // A client has then tried every address.

  // What the sequencer sees by itself.
  struct Signs {
    bool log_is_down = false;      // It hears no majority, or nothing has been committed for long.
    bool loses_batches = false;    // Some have lately become no-ops.
    bool lacks_frontends = false;  // One has no detour, or the sequencers' own are needed and fail.
    std::uint64_t renewers =
        0;                     // A bit for each connection that has renewed since the last update.
    bool slows_clock = false;  // It stamps, and its batches cannot say that they are in doubt.
  };

  explicit Doubt(const Settings& settings) : settings_(settings) {}

  void record(FrontendId frontend, const FrontendHeartbeat& heartbeat, bool is_standby,
              Instant now);
  [[nodiscard]] bool is_due(Instant now) const {
    return updated_at_ == kNever || now - updated_at_ >= settings_.heartbeat_interval;
  }
  void update(const Signs& signs, Instant now);
  void note_new_cluster();  // Nobody holds a lease yet, so servers that start now end no outage.

  [[nodiscard]] Service service() const;
  // Whether frontends keep losing calls, and none of those is like a renewal.
  [[nodiscard]] bool only_large_calls_are_lost() const { return only_large_calls_are_lost_; }
  // For a successor, while most proxies are gone and that slows the clock.
  [[nodiscard]] std::optional<Duration> awaits_proxies_for() const { return awaits_proxies_for_; }

 private:
  struct Frontend {
    Instant heard_at;
    Instant served_at = Instant::min();  // When it was last in service,
    Duration served_by{};                // and what `served_` was then.
    bool in_service = false;
    bool late = false;
    bool loses_renewals = false;
    bool loses_large_calls = false;
    bool leaving = false;
  };
  struct Roll {
    std::size_t needed = 0;      // Proxies that some clients may depend on,
    std::size_t unseen = 0;      // with those that have yet to be in service.
    std::size_t remembered = 0;  // In service a moment ago,
    std::size_t present = 0;     // and just now,
    std::size_t prompt = 0;      // and not late.
    Duration awaited_for{};      // The longest that an absent one has left.
    bool any_late = false;       // Of all frontends.
    bool any_loses_renewals = false;
    bool any_loses_large_calls = false;
  };

  [[nodiscard]] Roll call_roll(bool slows_clock, Instant now);
  [[nodiscard]] bool misses_crowd(std::uint64_t renewers, Duration elapsed, Instant now);
  void note_outage(Duration search);

  const Settings& settings_;
  absl::btree_map<FrontendId, Frontend> frontends_;
  Instant started_at_ = kNever;
  Instant updated_at_ = kNever;
  Instant client_at_ = Instant::min();  // When one last called.
  Duration served_{};                   // For how long clients have been calling and served.
  // What `served_` is when a slow clock stops waiting for the proxies that have never served us.
  Duration unseen_awaited_until_ = kAwaitedOnASlowClock;
  std::optional<Duration> awaits_proxies_for_;

  bool is_new_cluster_ = false;
  bool only_large_calls_are_lost_ = false;
  bool is_strained_ = true;
  bool is_held_up_ = false;  // By an outage, or by its backlog.
  Instant down_at_ = Instant::min();
  Duration search_after_stall_{};
  Instant proxies_fail_since_ = kNever;
  // A sequencer that starts must assume an outage, and a crowd that has yet to return.
  bool assumes_outage_ = true;
  Duration search_left_ = kLongestSearch;
  Duration backlog_left_ = SecondExtension::kYouth;
  Duration crowd_awaited_ = kAwaited;
  std::array<std::uint64_t, 2> renewers_{};  // Since `counted_at_`, and in the second before.
  Instant counted_at_;
};

}  // namespace tidelock::nopaxos
