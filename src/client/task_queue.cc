#include "client/task_queue.h"

#include <algorithm>
#include <utility>

#include "client/record_calls.h"
#include "client/send_window.h"
#include "leases/admission/traits.h"
#include "leases/admission/upkeep.h"
#include "leases/operations/relay.h"
#include "leases/write_window.h"

namespace tidelock::client {
namespace {

Task::Line ordinary_line_of(const Task& task) {
  return leases::passes_backlog(task.request) ? Task::Line::kUpkeep : Task::Line::kFresh;
}

bool is_later_part(const Task& task) {
  return task.line != Task::Line::kUrgent && continues_a_call(task.request);
}

bool needs(const Task& task, leases::Token lease) {
  if (task.write() == nullptr || is_later_part(task)) return false;
  const leases::Operation& operation = task.write()->operation;
  const std::optional handle = leases::traits_of(operation).handle;
  const leases::Condition* condition = leases::condition_of(operation);
  return (handle && handle->token == lease) || (condition != nullptr && condition->token == lease);
}

}  // namespace

Tasks::iterator TaskQueue::add(leases::Request&& request, Priority priority, Instant safe_until,
                               Instant now) {
  const Line which = priority == Priority::kUrgent     ? Line::kUrgent
                     : leases::passes_backlog(request) ? Line::kUpkeep
                                                       : Line::kFresh;
  if (which == Line::kUpkeep) bring_forward_users_of(std::get<leases::Write>(request).operation);
  const auto task = line(which).emplace(line(which).end());
  task->request = std::move(request);
  task->priority = priority;
  task->line = which;
  task->asked_at = now;
  task->safe_until = safe_until;
  if (which == Line::kUrgent) rank_urgent(task, now);
  later_parts_ += is_later_part(*task) ? 1 : 0;
  return task;
}

// A write that needs a lease would fail if that lease's hand-off passed it. Only a batch's worth is
// searched, so that the cost does not grow with the backlog.
void TaskQueue::bring_forward_users_of(const leases::Operation& upkeep) {
  const auto [purpose, given_up] = leases::traits_of(upkeep);
  if (purpose != leases::Traits::Purpose::kGivesUp) return;
  Tasks& fresh = line(Line::kFresh);
  const auto searched = std::min<std::ptrdiff_t>(std::ssize(fresh), SendWindow::kMaxBatch);
  for (auto next = std::prev(fresh.end(), searched); next != fresh.end();) {
    const auto task = next++;
    if (!needs(*task, given_up.value_or(leases::Handle{}).token)) continue;
    task->line = Line::kUpkeep;
    line(Line::kUpkeep).splice(line(Line::kUpkeep).end(), fresh, task);
  }
}

// A request with no known deadline goes behind all that are waiting.
void TaskQueue::rank_urgent(Tasks::iterator task, Instant now) {
  const Instant last = urgent_order_.empty() ? now : urgent_order_.rbegin()->first;
  const Instant rank = task->safe_until == kNever ? last : task->safe_until;
  task->in_urgent_order = urgent_order_.emplace_hint(urgent_order_.end(), rank, task);
}

void TaskQueue::put_back(Tasks::iterator task, Tasks& from) {
  task->stage = Task::Stage::kQueued;
  task->priority = Priority::kOrdinary;
  task->line = ordinary_line_of(*task);
  later_parts_ += is_later_part(*task) ? 1 : 0;
  Tasks& to = line(task->line);
  const auto is_new = [](const Task& other) { return other.refusal != Task::Refusal::kNoRoom; };
  to.splice(std::ranges::find_if(to, is_new), from, task);
}

void TaskQueue::take(Tasks::iterator task, Tasks& into) {
  revive(task);
  later_parts_ -= is_later_part(*task) ? 1 : 0;
  if (task->line == Line::kUrgent) {
    urgent_order_.erase(task->in_urgent_order);
  } else {
    last_ordinary_ = task->line;
  }
  into.splice(into.end(), line(task->line), task);
}

Tasks TaskQueue::take_all() {
  shared_renewals_.clear();
  urgent_order_.clear();
  later_parts_ = 0;
  owner_.leave_stale_line();
  Tasks all;
  for (Tasks& each : lines_) all.splice(all.end(), each);
  return all;
}

void TaskQueue::append(Tasks::iterator release, Tasks& from) {
  release->line = Line::kFresh;
  line(Line::kFresh).splice(line(Line::kFresh).end(), from, release);
}

void TaskQueue::make_urgent(Tasks::iterator task, Instant now) {
  take(task, line(Line::kUrgent));
  task->line = Line::kUrgent;
  rank_urgent(task, now);
}

std::size_t TaskQueue::length_at(const Task& task) const {
  if (task.line != Line::kFresh) return line(task.line).size();
  if (task.write() == nullptr && is_later_part(task)) return 0;  // Its call has been admitted.
  return line(Line::kFresh).size() + line(Line::kBacklog).size() - later_parts_;
}

// No later request overtakes upkeep. Earlier ones take turns with it, so neither can starve.
Tasks::iterator TaskQueue::first_ordinary() {
  Tasks& fresh = line(Line::kFresh);
  if (!has(Line::kUpkeep)) return fresh.begin();
  const bool yields = last_ordinary_ == Line::kUpkeep && !fresh.empty() &&
                      fresh.front().asked_at < first_upkeep()->asked_at;
  return yields ? fresh.begin() : first_upkeep();
}

void TaskQueue::set_aside(Instant deadline) {
  Tasks& fresh = line(Line::kFresh);
  Tasks aside;
  for (auto next = fresh.begin(); next != fresh.end() && next->deadline < deadline;) {
    const auto task = next++;
    if (task->gives_up) continue;  // A later request must not overtake the end of a lease.
    task->line = Line::kBacklog;
    aside.splice(aside.end(), fresh, task);
  }
  if (aside.empty()) return;
  // Some may have been in the backlog before.
  const auto sooner = [](const Task& one, const Task& other) {
    return one.deadline < other.deadline;
  };
  Tasks& backlog = line(Line::kBacklog);
  if (!std::ranges::is_sorted(aside, sooner)) aside.sort(sooner);
  if (!backlog.empty() && sooner(aside.front(), backlog.back())) backlog.merge(aside, sooner);
  backlog.splice(backlog.end(), aside);
}

void TaskQueue::revive(Tasks::iterator task) {
  if (task->line != Line::kBacklog) return;
  task->line = Line::kFresh;
  line(Line::kFresh).splice(line(Line::kFresh).end(), line(Line::kBacklog), task);
  if (!has(Line::kBacklog)) owner_.leave_stale_line();
}

void TaskQueue::revive_oldest(Duration span) {
  if (!has(Line::kBacklog)) return;
  const Instant until = first_deadline(Line::kBacklog) + span;
  do {
    revive(line(Line::kBacklog).begin());
  } while (first_deadline(Line::kBacklog) < until);
}

void TaskQueue::share(Tasks::iterator renewal) {
  shared_renewals_.insert_or_assign(renewal->as<leases::Renew>()->lease.token, renewal);
}

void TaskQueue::stop_sharing(const Task& task) {
  const auto* renewal = task.as<leases::Renew>();
  if (renewal == nullptr || shared_renewals_.empty()) return;
  const auto found = shared_renewals_.find(renewal->lease.token);
  if (found != shared_renewals_.end() && &*found->second == &task) shared_renewals_.erase(found);
}

std::optional<Tasks::iterator> TaskQueue::shared_renewal_of(leases::Token lease) const {
  const auto found = shared_renewals_.find(lease);
  return found == shared_renewals_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<leases::Handle> TaskQueue::handles_since(Instant time) const {
  std::vector<leases::Handle> handles;
  for (const Line which : {Line::kUrgent, Line::kUpkeep, Line::kFresh}) {
    for (auto task = line(which).rbegin(); task != line(which).rend(); ++task) {
      if (task->write() == nullptr || task->asked_at < time) continue;
      const std::optional handle = leases::traits_of(task->write()->operation).handle;
      if (handle && handles.size() < leases::kMaxInFlight) handles.push_back(*handle);
    }
  }
  std::ranges::reverse(handles);
  return handles;
}

void TaskQueue::prefetch() const {
  for (const Tasks& tasks : lines_) {
    if (tasks.empty()) continue;
    prefetch_object(tasks.front());
    if (tasks.size() > 1) prefetch_object(tasks.back());
  }
}

}  // namespace tidelock::client
