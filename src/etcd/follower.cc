#include "etcd/follower.h"

#include <algorithm>

#include "api/records.h"

namespace tidelock::etcd {
namespace {

// It polls more often while others write to the space: after an eighth of their silence.
constexpr Duration kShortestPoll = 1ms;
constexpr Duration kLongestPoll = 10ms;
// For the answers to the front's own commits, which overtake each other.
constexpr Duration kGapTimeout = 500us;
constexpr std::size_t kMostFetches = 16;

}  // namespace

void Follower::barrier(Then then) {
  barriers_.push_back(std::move(then));
  if (!is_asking_ || standing_.refusal(Standing::Need::kMirror) != nullptr) wake();
}

void Follower::reach(Revision revision, Then then) {
  space_.revision = std::max(space_.revision, revision);
  waits_.emplace(revision, Wait{std::move(then)});
  wake();
}

void Follower::note(const leases::SpaceInfo& space) {
  const leases::SpaceInfo known = std::exchange(space_, space);
  space_.revision = std::max(space.revision, known.revision);
  space_.floor = std::max(space.floor, known.floor);
  wake();
}

void Follower::step() {
  catch_up();
  end_hopeless_waits();
  if (cluster_.reader().is_closing()) return;
  const Instant now = Cluster::now();
  if (!is_asking_ && (!barriers_.empty() || now >= ask_at_)) ask_for_revision();
  timer_.set(std::min(read_on(now), is_asking_ ? kNever : ask_at_));
  if (is_loaded()) hooks_.on_step();
}

// A wait for one of our own commits adds it to the mirror, and so may end the next.
void Follower::catch_up() {
  for (mirror_.raise_floor(space_.floor, space_.quota.bytes);;) {
    if (is_loaded()) standing_.note_mirror_at(mirror_.revision());
    if (is_loaded() && !waits_.empty() && waits_.begin()->first <= mirror_.revision()) {
      waits_.extract(waits_.begin()).mapped().then(nullptr);
    } else if (!pages_.empty() && pages_.begin()->first <= mirror_.revision()) {
      const client::RecordList page = std::move(pages_.extract(pages_.begin()).mapped());
      std::vector<Row> changes;
      changes.reserve(page.records.size());
      for (const leases::Record& record : page.records) changes.push_back(row_of(record));
      mirror_.advance(changes, page.at);
    } else {
      return;
    }
  }
}

// A front that stays current ends every wait soon, so these are the only deadlines that they need.
void Follower::end_hopeless_waits() {
  const Status* refusal = standing_.refusal(Standing::Need::kMirror);
  if (is_starting_ && ((is_loaded() && refusal == nullptr) || standing_.has_given_up()))
    is_starting_ = false;
  if (refusal == nullptr) return;
  std::vector<Then> ended;
  for (auto wait = waits_.begin(); wait != waits_.end();) {
    const auto each = wait++;
    if (each->second.is_barrier || standing_.has_given_up()) {
      ended.push_back(std::move(waits_.extract(each).mapped().then));
    }
  }
  for (std::vector<Then>* barriers : {&asked_, &barriers_}) {
    std::ranges::move(std::exchange(*barriers, {}), std::back_inserter(ended));
  }
  for (const Then& then : ended) then(refusal);
}

void Follower::ask_for_revision() {
  is_asking_ = true;
  std::ranges::move(barriers_, std::back_inserter(asked_));
  barriers_.clear();
  cluster_.reader().client().read(
      leases::RecordRead{cluster_.space(), leases::RecordRead::Describe{}}, Cluster::now(),
      std::bind_front(&Follower::on_revision, this));
}

// If it has no answer, its barriers wait for the next poll.
void Follower::on_revision(const client::Reply& reply) {
  is_asking_ = false;
  ask_at_ = reply.ended + std::clamp((reply.ended - fetched_at_) / 8, kShortestPoll, kLongestPoll);
  wake();
  if (reply.outcome == client::Outcome::kDone) standing_.note_answer();
  const auto* page = reply.as<leases::Spaces>();
  if (page != nullptr && !page->spaces.empty() && page->spaces[0].name == cluster_.space()) {
    note(page->spaces[0]);
    standing_.note_space_at(page->spaces[0].revision);
    for (Then& then : std::exchange(asked_, {})) {
      waits_.emplace(page->spaces[0].revision, Wait{std::move(then), /*is_barrier=*/true});
    }
    return;
  }
  const Status* failure = page == nullptr ? cluster_.explain(reply)
                                          : cluster_.refuse(error::kSpaceIsGone, cluster_.space());
  if (failure != &error::kTimedOut) standing_.note_denial(failure);
}

// Asks for the pages that the mirror lacks, and returns when to go on.
Instant Follower::read_on(Instant now) {
  if (space_.floor == Revision{}) return kNever;  // Not yet described.
  if (now < rest_until_) return rest_until_;
  if (mirror_.revision() == Revision{}) {
    is_starting_ = true;
    loader_.restart();
  }
  loader_.step(now);
  if (loader_.is_done() && loaded_at_ == kAnyRevision) {
    loaded_at_ = space_.revision;
    return Instant::min();
  }
  const Revision reached = mirror_.revision();
  if (reached >= space_.revision || *fetching_ > 0) return kNever;
  if (reached >= gap_end_) {
    gap_end_ = space_.revision;
    fill_at_ = cluster_.is_writing() ? now + kGapTimeout : now;
  }
  if (now < fill_at_) return fill_at_;
  fetch(reached, space_.revision);
  return kNever;
}

void Follower::forget_fetches() {
  loaded_at_ = kAnyRevision;
  fetching_ = std::make_shared<std::size_t>();
  pages_.clear();
}

// Side by side, in stretches that a page is likely to hold.
void Follower::fetch(Revision after, Revision through) {
  while (after < through) {
    const bool is_last = *fetching_ + 1 >= kMostFetches || lead(through, after) <= page_width_;
    const Revision to = is_last ? through : after + page_width_;
    fetch_page(std::exchange(after, to), to);
  }
}

void Follower::fetch_page(Revision after, Revision through) {
  ++*fetching_;
  const auto on_page = [=, this, fetching = fetching_](client::RecordList page,
                                                       const client::Reply* failure) {
    if (fetching != fetching_) return;
    --*fetching_;
    note_page(failure);
    if (failure != nullptr) {
      const bool is_lost =
          failure->as<leases::HistoryGone>() != nullptr && after >= mirror_.revision();
      return is_lost ? loader_.restart() : void();
    }
    if (!page.records.empty()) fetched_at_ = Cluster::now();
    const Revision reached = page.at;
    page_width_ = reached < through ? lead(reached, after) * 3 / 4 + 1
                                    : std::min(page_width_ + page_width_ / 64 + 1, kWidestPage);
    pages_.emplace(after, std::move(page));
    fetch(reached, through);
  };
  client::await_record_changes(
      api::record_port(cluster_.reader()),
      {.space = cluster_.space(), .keys = all_keys(), .revision = after, .through = through}, {},
      /*until=*/Instant::min(), Cluster::now(), on_page);
}

void Follower::note_page(const client::Reply* failure) {
  wake();
  if (failure == nullptr) return standing_.note_answer();
  if (const auto* gone = failure->as<leases::HistoryGone>()) {
    space_.floor = std::max(space_.floor, Revision{gone->earliest.value});
    space_.revision = std::max(space_.revision, Revision{gone->newest.value});
    return;
  }
  std::ignore = cluster_.explain(*failure);
  rest_until_ = failure->ended + kLongestPoll;
}

}  // namespace tidelock::etcd
