#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "nopaxos/congestion_window.h"
#include "nopaxos/pace.h"
#include "nopaxos/settings.h"
#include "nopaxos/urgency.h"

namespace tidelock::nopaxos {

// A larger state raises the limit on catching up, and the buffer of stamps, by at most this factor.
inline constexpr double kMostCatchUpScale = 4;

// Decides what a bulk transfer asks its donor for, and when: stamps, entries or a snapshot's
// chunks. It goes as fast as the path allows, and yields to all other traffic. The donor only
// answers, so it can be of any release.
class Fetcher {
 public:
  using Have = absl::FunctionRef<bool(std::uint64_t)>;

  // `haste` and the scale multiply Settings::catch_up_bytes_per_second.
  explicit Fetcher(const Settings& settings, int haste = 1);
  void set_scale(double scale);  // See SnapshotStore::scale_for().
  void set_urgency(const Urgency& urgency) { urgency_ = urgency; }

  // What to ask for now among the items from `first` to `last`. Earlier ones are forgotten.
  [[nodiscard]] std::vector<ItemRequest> due(std::uint64_t first, std::uint64_t last, Have have,
                                             Agenda& agenda);
  // See Pace. Only for a transfer that does not want the sequence to its end.
  void keep_up_with(std::uint64_t newest) { limit_.keep_up_with(newest); }
  // These return whether it had been asked for. The second is for one that came some other way.
  bool arrived(std::uint64_t item, std::size_t bytes, Instant now);
  bool close(std::uint64_t item, std::size_t bytes);

  [[nodiscard]] bool awaits_answers() const { return !open_.empty(); }
  // Whether the donor has let an answer become overdue, and has given none since.
  [[nodiscard]] bool is_unanswered() const { return path_.probes > 0; }
  void clear();  // Forgets what it has asked for.
  // Forgets the path as well, for a new donor.
  void change_donor();

 private:
  struct Ask {
    Instant first_at;
    Instant at;
    unsigned attempts = 0;
    bool ambiguous = false;  // An earlier ask for it is not known to be lost.
  };
  struct Sent {
    std::uint64_t item = 0;
    Instant at;
  };
  // What has been learnt of the way to one donor.
  struct Path {
    CongestionWindow window;
    Duration smoothed_round_trip{};
    Duration last_round_trip{};
    // The latest ask that has been answered for certain, and the latest that may have been.
    Instant answered_ask_at = Instant::min();
    Instant perhaps_answered_ask_at = Instant::min();
    Instant heard_at = Instant::min();
    Duration silence{};  // The longest, among those that the latest answer has waited through.
    Instant silence_ended_at = Instant::min();
    Instant probed_at = Instant::min();
    unsigned probes = 0;  // Since the last answer.
  };

  void forget_outside(std::uint64_t first, std::uint64_t last);
  void find_losses(Agenda& agenda);
  void probe_if_silent(std::vector<ItemRequest>& requests, Agenda& agenda);
  void fill_window(std::vector<ItemRequest>& requests, std::uint64_t end, Have have,
                   Agenda& agenda);
  void ask(std::vector<ItemRequest>& requests, std::uint64_t item, Instant now);
  [[nodiscard]] Duration note_silence(Instant asked_at, Instant now);
  [[nodiscard]] bool is_on_its_way(const Sent& sent) const;
  [[nodiscard]] Duration round_trip() const;

  std::size_t least_reach_;
  Duration min_retry_;
  Duration heartbeat_;
  double unscaled_limit_;
  Pace limit_;
  Pace spread_;  // Over the round trip, so that a long path does not get its window in one burst.
  Path path_;
  Urgency urgency_;
  double mean_bytes_ = wire::kMaxMessage;     // Of an item.
  absl::btree_map<std::uint64_t, Ask> open_;  // On their way, or lost.
  absl::btree_set<std::uint64_t> lost_;
  std::deque<Sent> sent_;  // In order. It has some that are no longer on their way.
  std::pair<std::uint64_t, std::uint64_t> forgotten_{1,
                                                     0};  // The first and last that clear() forgot.
  std::uint64_t next_ = 0;                                // No later item has been looked at.
};

}  // namespace tidelock::nopaxos
