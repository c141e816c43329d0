#pragma once

#include <array>
#include <cstddef>
#include <functional>
#include <optional>
#include <vector>

#include "leases/machine/crew.h"
#include "leases/machine/merger.h"
#include "leases/machine/spanning.h"
#include "leases/machine/state.h"
#include "leases/machine/tasks.h"
#include "leases/tables/outbox.h"

namespace tidelock::leases {

// What the side lanes add to a Census.
struct SideTotals {
  std::size_t names = 0;
  std::size_t claims = 0;
  std::size_t waiters = 0;
  Tally tally;
  OverdueTally overdue;
};

// Gives tasks to their lanes, and the replies to the Merger.
//
// Usually each task runs at once. In a batch that is deferred, only the home lane's do. The side
// lanes' tasks collect in runs. The Crew does each as one round, while the router fills later runs
// and merges earlier ones.
//
// The results are the same either way. See journal/lanes.md.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): it keeps threads apart.
class Dispatcher {
 public:
  // The state must be between two slots. With no crew, no batch can be deferred. `at_rest` is
  // called with the lanes at rest: after each batch that is not deferred, and each meeting.
  Dispatcher(State& state, Scrubber& scrubber, Crew* crew, std::function<void()> at_rest);
  Dispatcher(const Dispatcher&) = delete;
  Dispatcher& operator=(const Dispatcher&) = delete;
  ~Dispatcher();

  [[nodiscard]] bool can_defer(const nopaxos::OutputSink& out) const {
    return crew_ != nullptr && state_.tables.is_spread() && out.may_be_held();
  }
  // A batch is a slot, or some unlogged reads.
  void begin_batch(nopaxos::OutputSink& out, bool defers);
  void end_batch(std::optional<LeaseTime> now);

  void open_lanes(LeaseTime before, std::size_t requests);  // That was the time of the last slot.
  void close_lanes();
  void collect_home_garbage(std::size_t steps);

  // Each request begins with the first of these, and ends with one of the others.
  void begin_request(const nopaxos::Request& request) {
    out_->begin_request(*(request_ = &request));
  }
  void write(const ShortWrite& write, const Account& account, Client& client);
  void span_lanes(const Write& write, const Account& account, Client& client);
  void store(const Write& write, Client& client, const Result& result);  // It used no lane.
  // It must be valid. The two rows are guesses, or null.
  void keep_alive(const KeepAlive& request, const Policy& policy, const Client* client,
                  const SeatGroup* group);
  void read(const Request& read, ByteView name, bool may_repeat);
  void send(ByteView reply, bool is_hashed);

  // Brings the lanes to rest. The second also finishes all that they have been given.
  void pause();
  [[nodiscard]] bool is_at_rest() const { return handed_over_ == 0; }
  void settle() {
    if (!is_settled()) finish_all();
  }

  [[nodiscard]] std::size_t seats_visited() const { return seats_visited_; }  // In the last batch.
  [[nodiscard]] SideTotals side_totals() const;  // They may be a few slots old.

 private:
  struct Step {
    LaneNumber lane = kHomeLane;  // Whose outbox has the reply.
    Merger::Use use;
  };
  struct Share {
    alignas(kCacheLine) TaskQueue tasks;
    Outbox outbox;
  };
  struct Run {
    std::array<Share, kLanes> shares;
    alignas(kCacheLine) std::optional<SpanningTask> last;  // It follows the others.
    Crew::Work work;
    alignas(kCacheLine) std::vector<Step> steps;  // Only the router reads these two.
    std::vector<SeatVisit> visits;
  };

  [[nodiscard]] bool is_settled() const { return handed_over_ == 0 && open_->steps.empty(); }
  template <class AnyTask>
  void dispatch(LaneNumber lane, AnyTask&& task, const auto& use);
  void run_now(const auto& use, const auto& run);
  void write_after_counting(LaneNumber lane, WriteTask& task, const Merger::Store& use);
  void visit_seats(SeatGroup& group, const Policy& policy, const KeepAlive& request);
  void finish_all();
  void hand_over();
  void merge_all_but(std::size_t runs);
  void merge(Run& run);
  static void do_part(const Lanes& lanes, Run& run, std::size_t part);
  [[nodiscard]] SideTotals count_sides() const;

  State& state_;
  Crew* crew_;
  std::function<void()> at_rest_;
  Merger merger_;
  nopaxos::OutputSink* out_ = nullptr;  // These four are of the present batch.
  const nopaxos::Request* request_ = nullptr;
  bool defers_ = false;
  std::size_t seats_visited_ = 0;
  Bytes reply_;
  std::array<Run, Crew::kMostRounds + 1> runs_;  // A ring.
  Run* open_ = runs_.data();
  std::size_t handed_over_ = 0;      // So many before that one are yet to be merged.
  std::vector<SeatVisit> visits_;    // Of the present KeepAlive,
  std::vector<LaneNumber> visited_;  // and their lanes.
  SideTotals last_at_rest_;
};

}  // namespace tidelock::leases
