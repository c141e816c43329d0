#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <vector>

#include "nopaxos/agenda.h"
#include "nopaxos/settings.h"
#include "protocol/messages.h"

namespace tidelock::nopaxos {

// The most that one request asks for, and so the longest burst that it can cause.
inline constexpr std::size_t kMostPerRequest = 32;
// A larger state raises the pace of catching up, and the buffer of stamps, by at most this factor.
inline constexpr double kMostCatchUpScale = 4;

// Decides when to ask for each missing item of a sequence (stamps, results, entries or chunks), and
// when to ask again. Many are open at once, and the pace is bounded.
class Asks {
 public:
  struct Request {
    unsigned attempt = 0;  // From zero.
    Runs items;
  };

  // `haste` multiplies the pace.
  explicit Asks(const Settings& settings, int haste = 1);
  void set_scale(double scale);  // See SnapshotStore::scale_for().
  // One request a turn cannot keep up a high pace, since a busy turn takes hundreds of
  // microseconds.
  void set_requests_per_turn(std::size_t count) { most_per_turn_ = count * kMostPerRequest; }

  // What to ask for now among the items from `first` to `last`. Earlier ones are forgotten.
  [[nodiscard]] std::vector<Request> due(std::uint64_t first, std::uint64_t last,
                                         absl::FunctionRef<bool(std::uint64_t)> have,
                                         Agenda& agenda);
  // Twice what the sequence has grown comes on top of the pace, so that no load outruns a laggard.
  // Only for one that does not want it to its end: `due` does this with `last`.
  void keep_up_with(std::uint64_t newest);
  // These return whether it had been asked for. Only the first takes it as a measure of distance.
  bool arrived(std::uint64_t item, std::size_t bytes, Instant now);
  bool close(std::uint64_t item, std::size_t bytes);
  // Call it first if the item came as an answer, and not because it was on its way already.
  void note_repair(std::uint64_t item, Instant now);
  // Whether `attempts` requests for it have all had time to be answered.
  [[nodiscard]] bool in_vain(std::uint64_t item, unsigned attempts, Instant now) const;
  [[nodiscard]] bool awaits_answers() const { return !open_.empty(); }
  // Whether thousands of items were left when it last asked.
  [[nodiscard]] bool is_far() const { return is_far_; }
  void clear() { open_.clear(); }

 private:
  struct Ask {
    Instant first_at;
    Instant again_at;
    unsigned attempts = 0;
  };

  void forget_before(std::uint64_t first, Instant now);
  [[nodiscard]] Duration wait_after(Duration waited) const;

  std::size_t window_;
  Duration min_retry_;
  Duration max_retry_;
  Duration unscaled_pace_;
  Duration pace_ =
      unscaled_pace_;  // For a full datagram. What an item leaves unused is given back.
  std::uint64_t most_stretch_;
  std::size_t most_per_turn_ = kMostPerRequest;
  bool is_far_ = false;
  std::uint64_t looked_until_ = 0;
  Instant review_at_;  // When to look at the items before that again.
  Instant paid_until_;
  std::uint64_t newest_ = 0;
  Duration round_trip_{};   // Items that were merely late shorten it, which only costs retries.
  Duration repair_time_{};  // From the first ask until anyone answers.
  Instant prompt_answer_at_ = Instant::min();
  absl::btree_map<std::uint64_t, Ask> open_;
};

// Visits the items of someone else's request, however many it claims, up to kMostPerRequest.
void for_each_item(const Runs& runs, absl::FunctionRef<void(std::uint64_t)> visit);

[[nodiscard]] std::size_t count_items(const Runs& runs);

}  // namespace tidelock::nopaxos
