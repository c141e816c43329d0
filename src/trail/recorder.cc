#include "trail/recorder.h"

#include <algorithm>

#include "base/error.h"

namespace tidelock::trail {
namespace {

constexpr Millis kSyncInterval = 5s;

}  // namespace

Recorder::Recorder(Source& source, const Path& directory, const std::string& prefix,
                   Retention retention)
    : source_(source), retention_(retention), files_(directory), progress_{prefix} {
  resume();
  if (progress_.prefix == prefix) return;
  throw Error("the files in {} follow the prefix \"{}\"; give that, or use another directory",
              directory.string(), progress_.prefix);
}

// Every file begins with a mark, so the last one is enough. The next file goes on from its end, so
// that must be on the disk first.
void Recorder::resume() {
  for (auto numbers = file_numbers(files_.directory()); !has_begun_ && !numbers.empty();
       numbers.pop_back()) {
    const Path file = file_path(files_.directory(), numbers.back());
    sync_inherited(file);
    std::string last_change;
    const std::uint64_t torn = read_lines(file, [&](const std::string& line) {
      if (line.starts_with(kMarkLine)) {
        progress_ = progress_in(Json::parse(line));
        has_begun_ = true;
        last_change.clear();
      } else if (!has_begun_) {
        throw Error("{} was not written by `tidelock audit`; move it away", file.string());
      } else if (line.starts_with(kActionLine)) {
        const Json action = Json::parse(line);
        progress_.action = action.at("number");
        progress_.action_time = time_in(action);
      } else if (line.starts_with(kChangeLine)) {
        last_change = line;
      }
    });
    if (const Json change = Json::parse(last_change, nullptr, false); change.is_object()) {
      progress_.revision = change.value("revision", progress_.revision);
    }
    std::error_code error;
    if (!has_begun_) remove(file, error);
    if (has_begun_ && torn > 0) resize_file(file, file_size(file) - torn, error);
    if (error) throw Error("cannot mend {}: {}", file.string(), error.message());
    if (torn > 0) sync_inherited(file);
  }
}

std::optional<Failure> Recorder::step() {
  std::optional<Failure> failure = read_all();
  if (files_.number() == 0) return failure;
  flush();
  if (files_.size() >= retention_.file_bytes) begin_file();
  if (abs(progress_.time - synced_at_) >= kSyncInterval) finish();
  return failure;
}

void Recorder::finish() {
  if (files_.number() == 0) return;
  mark(kProgress);
  flush();
  files_.sync();
  synced_at_ = progress_.time;
  check_listing();
}

std::optional<Failure> Recorder::read_all() {
  const bool was_idle = std::exchange(caught_up_, false);
  // It reads the last action again, to see that the cluster goes on from there.
  Result<leases::Actions> page = source_.actions(std::max<std::uint64_t>(progress_.action, 1) - 1);
  // The next one may be too long to share a page with it.
  if (page && page->more && page->actions.size() == 1 &&
      page->actions.front().number == progress_.action &&
      page->actions.front().by.time == progress_.action_time) {
    page = source_.actions(progress_.action);
  }
  if (!page) return page.failure();
  Result<Missed> missed = read_missed(page.value());
  if (!missed) return missed.failure();
  if (!std::exchange(has_begun_, true)) {
    progress_.revision = page->revision.value;
    progress_.time = page->date;
  }
  progress_.read_at = page->date;
  if (files_.number() == 0) begin_file();
  const std::uint64_t gaps = gaps_;
  if (missed->follows_a_gap) mark_gap_in_actions();
  add_actions(missed->older.empty() ? page->actions : missed->older);
  if (auto failure = read_changes(page.value(), was_idle)) return failure;
  if (listing_ && listing_->has_all) {
    end_listing_after(page->revision.value);
  } else if (auto failure = listing_due_ || listing_ ? read_names() : std::nullopt) {
    return failure;
  }
  caught_up_ = !page->more && missed->older.empty() && !listing_ && gaps == gaps_ &&
               progress_.revision >= page->revision.value;
  return std::nullopt;
}

Result<Recorder::Missed> Recorder::read_missed(const leases::Actions& page) {
  Missed missed;
  if (page.actions.empty() || page.actions.front().number <= progress_.action + 1) return missed;
  const std::uint64_t first = page.actions.front().number;
  Result<leases::Actions> older = source_.older_actions(progress_.action);
  if (!older) return older.failure();
  missed.older = std::move(older->actions);
  std::erase_if(missed.older, [&](const leases::Action& action) { return action.number >= first; });
  if (!has_begun_ || progress_.action > 0) return missed;
  // With no number to go by, it may have missed some if the cluster has no room for more.
  Result<leases::Actions> last = source_.actions(first + leases::kMaxActions - 2);
  if (!last) return last.failure();
  missed.follows_a_gap = !last->actions.empty();
  return missed;
}

void Recorder::add_actions(const std::vector<leases::Action>& actions) {
  const std::uint64_t last = progress_.action;
  const bool is_another_history =
      actions.empty() ||
      (actions.front().number == last && actions.front().by.time != progress_.action_time);
  if (last > 0 && is_another_history) {
    progress_.action = 0;  // So the next step begins with the oldest that the cluster has.
    return mark_gap_in_actions();
  }
  for (const leases::Action& action : actions) {
    if (action.number == last) continue;
    if (progress_.action > 0 && action.number > progress_.action + 1) mark_gap_in_actions();
    add_action(lines_, action);
    progress_.action = action.number;
    progress_.action_time = action.by.time;
  }
}

void Recorder::mark_gap_in_actions() {
  ++gaps_;
  mark(kGapInActions, progress_.action_time);
}

std::optional<Failure> Recorder::read_changes(const leases::Actions& present, bool may_wait) {
  Result<Changes> news = source_.changes(progress_.revision, may_wait);
  if (!news && news.failure().code != Failure::Code::kHistoryGone) return news.failure();
  if (!news) {
    ++gaps_;
    progress_.revision = present.revision.value;
    progress_.listed_from = progress_.listed_to = 0;
    listing_.reset();
    milestone_.reset();
    listing_due_ = true;
    mark(kGapInChanges, std::exchange(progress_.time, present.date));
    return std::nullopt;
  }
  for (const Change& change : news->changes) {
    add_change(lines_, change);
    progress_.read_at = std::max(progress_.read_at, change.by.time);
  }
  progress_.revision = news->through;
  const Change* last = news->changes.empty() ? nullptr : &news->changes.back();
  const Revision dated = present.revision.value;
  if (news->through >= dated && (last == nullptr || last->revision <= dated))
    return advance_time(present.date);
  return last != nullptr ? advance_time(std::max(last->by.time, progress_.time)) : pass_milestone();
}

std::optional<Failure> Recorder::advance_time(WallTime read_up_to) {
  if (auto failure = pass_milestone(); failure || milestone_) return failure;
  milestone_ = {read_up_to, progress_.revision};
  return pass_milestone();
}

std::optional<Failure> Recorder::pass_milestone() {
  if (!milestone_) return std::nullopt;
  auto& [time, through, covered_by] = *milestone_;
  if (!covered_by) {
    Result<std::optional<Revision>> answer = source_.revision_covering(through);
    if (!answer) return answer.failure();
    covered_by = answer.value();
  }
  if (!covered_by || progress_.revision < covered_by) return std::nullopt;
  progress_.time = time;
  milestone_.reset();
  return std::nullopt;
}

std::optional<Failure> Recorder::read_names() {
  listing_due_ = false;
  if (!listing_) {
    listing_ = {files_.number()};
    mark(kListingBegins);
  }
  Result<Page> page = source_.names(listing_->after);
  if (!page) return page.failure();
  for (const NameInfo& info : page->names) {
    for (const Holder& holder : info.holders) add_holder(lines_, info.name, holder);
  }
  listing_->after = page->after.value_or("");
  listing_->has_all = !page->after;
  return std::nullopt;
}

// A listing tells of earlier times only with all the changes up to its last page.
void Recorder::end_listing_after(Revision newest) {
  if (!listing_) return;
  listing_->ends_at = std::min(listing_->ends_at, newest);
  if (progress_.revision < listing_->ends_at) return;
  listing_due_ = false;
  progress_.listed_from = listing_->first_file;
  progress_.listed_to = files_.number();
  listing_.reset();
  mark(kListingEnds);
}

void Recorder::mark(std::string_view kind, WallTime gap_from) {
  add_mark(lines_, kind, progress_, gap_from);
}

void Recorder::begin_file() {
  mark(kFileBegins);
  files_.begin_file(std::exchange(lines_, {}));
  // With no whole listing, as after a gap, any earlier file may go.
  const std::uint64_t unfinished = listing_ ? listing_->first_file : files_.number();
  files_.trim(retention_.total_bytes,
              progress_.listed_from > 0 ? progress_.listed_from : unfinished);
  check_listing();
}

// A listing counts only with every file since, and an operator may move any of them at any time.
void Recorder::check_listing() {
  std::uint64_t since_listing = 0;
  std::uint64_t whole_before = progress_.listed_from;
  for (const std::uint64_t number : file_numbers(files_.directory())) {
    std::error_code moved;
    const std::uint64_t size = file_size(file_path(files_.directory(), number), moved);
    if (number > progress_.listed_to && !moved) since_listing += size;
    if (number == whole_before) ++whole_before;
  }
  listing_due_ = whole_before <= files_.number() || since_listing >= retention_.total_bytes / 2;
}

void Recorder::flush() {
  files_.append(lines_);
  lines_.clear();
}

}  // namespace tidelock::trail
