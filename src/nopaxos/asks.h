#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <vector>

#include "nopaxos/agenda.h"
#include "nopaxos/pace.h"
#include "nopaxos/settings.h"

namespace tidelock::nopaxos {

// Decides when to ask for the recent stamps or results that are missing, and when to ask again.
// Clients wait for these, so it retries early and yields to nothing. For a bulk, see Fetcher.
class Asks {
 public:
  explicit Asks(const Settings& settings);

  // What to ask for now among the items from `first` to `last`. Earlier ones are forgotten.
  [[nodiscard]] std::vector<ItemRequest> due(std::uint64_t first, std::uint64_t last,
                                             absl::FunctionRef<bool(std::uint64_t)> have,
                                             Agenda& agenda);
  // These return whether it had been asked for. Only the first takes it as a measure of distance.
  bool arrived(std::uint64_t item, std::size_t bytes, Instant now);
  bool close(std::uint64_t item, std::size_t bytes);
  // Call it first if the item came as an answer, and not because it was on its way already.
  void note_repair(std::uint64_t item, Instant now);
  // Whether `attempts` requests for it have all had time to be answered.
  [[nodiscard]] bool in_vain(std::uint64_t item, unsigned attempts, Instant now) const;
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
  Pace pace_;
  Duration round_trip_{};   // Items that were merely late shorten it, which only costs retries.
  Duration repair_time_{};  // From the first ask until anyone answers.
  Instant prompt_answer_at_ = Instant::min();
  absl::btree_map<std::uint64_t, Ask> open_;
};

}  // namespace tidelock::nopaxos
