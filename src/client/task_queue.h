#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <cstddef>
#include <optional>
#include <vector>

#include "client/task.h"
#include "client/turns.h"

namespace tidelock::client {

// The requests that wait in a Client, and the order in which they leave. There are four lines:
//
//   urgent   in the order in which their leases stop being safe;
//   upkeep   ordinary writes without which something lapses (leases/admission/upkeep.h), in order;
//   fresh    all other ordinary requests, in order;
//   backlog  fresh ones that were set aside. They return when there is spare capacity.
class TaskQueue {
 public:
  using Line = Task::Line;
  using Priority = nopaxos::Priority;

  // `owner` leaves its connection's line of backlogs when this backlog ends.
  explicit TaskQueue(Applicant& owner) : owner_(owner) {}

  Tasks::iterator add(leases::Request&& request, Priority priority, Instant safe_until,
                      Instant now);
  // For a write that has lost its number. It is ordinary again, and ahead of all later requests.
  void put_back(Tasks::iterator task, Tasks& from);
  void take(Tasks::iterator task, Tasks& into);
  [[nodiscard]] Tasks take_all();
  void append(Tasks::iterator release, Tasks& from);  // One that take_all() gave.
  void make_urgent(Tasks::iterator task, Instant now);

  [[nodiscard]] bool empty() const { return std::ranges::all_of(lines_, &Tasks::empty); }
  [[nodiscard]] bool has(Line which) const { return !line(which).empty(); }
  // These two leave out the backlog.
  [[nodiscard]] bool has(Priority priority) const {
    return priority == Priority::kUrgent ? has(Line::kUrgent) : ordinary() > 0;
  }
  [[nodiscard]] std::size_t ordinary() const {
    return line(Line::kUpkeep).size() + line(Line::kFresh).size();
  }
  // How many requests share a limit with this one. A commit's parts count as one, and a page's
  // later slices as none.
  [[nodiscard]] std::size_t length_at(const Task& task) const;

  // Each of these four needs one to be waiting.
  [[nodiscard]] Tasks::iterator first_urgent() { return urgent_order_.begin()->second; }
  [[nodiscard]] Instant first_safe_until() const { return urgent_order_.begin()->first; }
  [[nodiscard]] Tasks::iterator first_upkeep() { return line(Line::kUpkeep).begin(); }
  [[nodiscard]] Tasks::iterator first_ordinary();

  // The fresh requests that time out before `deadline` join the backlog.
  void set_aside(Instant deadline);
  void revive(Tasks::iterator task);  // If it is in the backlog, it is fresh again.
  void revive_oldest(Duration span);  // The first, and those that time out within `span` of it.
  [[nodiscard]] Instant first_deadline(Line which) const {
    return has(which) ? line(which).front().deadline : kNever;
  }

  // A renewal can be shared from share() until stop_sharing(), even after it has left the queue.
  void share(Tasks::iterator renewal);
  void stop_sharing(const Task& task);
  [[nodiscard]] std::optional<Tasks::iterator> shared_renewal_of(leases::Token lease) const;

  // The newest few handles of the writes that were asked for at `time` or later, oldest first.
  [[nodiscard]] std::vector<leases::Handle> handles_since(Instant time) const;
  void prefetch() const;

 private:
  [[nodiscard]] Tasks& line(Line which) { return lines_[static_cast<std::size_t>(which)]; }
  [[nodiscard]] const Tasks& line(Line which) const {
    return lines_[static_cast<std::size_t>(which)];
  }
  void bring_forward_users_of(const leases::Operation& upkeep);
  void rank_urgent(Tasks::iterator task, Instant now);

  Applicant& owner_;
  std::array<Tasks, 4> lines_;
  UrgentOrder urgent_order_;
  absl::btree_map<leases::Token, Tasks::iterator> shared_renewals_;  // Of each lease, the latest.
  std::uint32_t later_parts_ = 0;  // Those of a commit or a page, after its first, that wait here.
  Line last_ordinary_ = Line::kFresh;
};

}  // namespace tidelock::client
