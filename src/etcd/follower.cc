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

const KeyRange& all_keys() {
  static const KeyRange all{"", ""};
  return all;
}

}  // namespace

void Follower::barrier(Then then) {
  barriers_.push_back(std::move(then));
  if (!is_asking_) wake();
}

void Follower::reach(Revision revision, Then then) {
  space_.revision = std::max(space_.revision, revision);
  waits_.emplace(revision, std::move(then));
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
  if (cluster_.reader().is_closing()) return;
  const Instant now = Cluster::now();
  if (!is_asking_ && (!barriers_.empty() || now >= ask_at_)) ask_for_revision();
  timer_.set(std::min(fill_gap(now), is_asking_ ? kNever : ask_at_));
  hooks_.on_step();
}

// A wait for one of our own commits adds it to the mirror, and so may end the next.
void Follower::catch_up() {
  for (mirror_.raise_floor(space_.floor);;) {
    if (!waits_.empty() && waits_.begin()->first <= mirror_.revision()) {
      waits_.extract(waits_.begin()).mapped()(nullptr);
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

void Follower::ask_for_revision() {
  is_asking_ = true;
  const auto on_reply = [this](std::vector<Then>& barriers, const client::Reply& reply) {
    is_asking_ = false;
    ask_at_ =
        reply.ended + std::clamp((reply.ended - fetched_at_) / 8, kShortestPoll, kLongestPoll);
    wake();
    const auto* page = reply.as<leases::Spaces>();
    if (page != nullptr && !page->spaces.empty() && page->spaces[0].name == cluster_.space()) {
      note(page->spaces[0]);
      for (Then& then : barriers) waits_.emplace(page->spaces[0].revision, std::move(then));
      return;
    }
    const Status* failure = page == nullptr
                                ? cluster_.explain(reply)
                                : cluster_.refuse(error::kSpaceIsGone, cluster_.space());
    for (const Then& then : barriers) then(failure);
    hooks_.on_outage(failure);
  };
  cluster_.reader().client().read(
      leases::RecordRead{cluster_.space(), leases::RecordRead::Describe{}}, Cluster::now(),
      std::bind_front(on_reply, std::exchange(barriers_, {})));
}

Instant Follower::fill_gap(Instant now) {
  if (space_.floor == Revision{}) return kNever;  // Not yet described.
  const Revision reached = mirror_.revision();
  if (reached >= space_.revision && reached != Revision{}) loads_ = 0;
  if (reached >= space_.revision || fetching_ > 0) return kNever;
  if (reached >= gap_end_) {
    gap_end_ = space_.revision;
    fill_at_ = cluster_.is_writing() ? now + kGapTimeout : now;
  }
  if (now < fill_at_) return fill_at_;
  reached < space_.floor ? load() : fetch(reached, space_.revision);
  return kNever;
}

// The floor of a busy space overtakes a load that begins there. So each try takes half as much of
// the history as the last.
void Follower::load() {
  const std::uint64_t history = lead(space_.revision, space_.floor) >> std::min(loads_++, 63U);
  loaded_at_ = space_.revision;
  ++fetching_;
  client::list_records(api::record_port(cluster_.reader()),
                       {cluster_.space(), all_keys(), {space_.revision.value - history}}, 0,
                       Cluster::now(), [this](const auto& list, const client::Reply* failure) {
                         if (has_failed(failure) || list.at <= mirror_.revision()) return;
                         mirror_.load(list.records, list.at);
                       });
}

// Side by side, in stretches that a page is likely to hold.
void Follower::fetch(Revision after, Revision through) {
  while (after < through) {
    const bool is_last = fetching_ + 1 >= kMostFetches || lead(through, after) <= page_width_;
    const Revision to = is_last ? through : after + page_width_;
    fetch_page(std::exchange(after, to), to);
  }
}

void Follower::fetch_page(Revision after, Revision through) {
  ++fetching_;
  const auto on_page = [=, this](client::RecordList page, const client::Reply* failure) {
    if (has_failed(failure)) return;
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

// For the end of each load or fetch.
bool Follower::has_failed(const client::Reply* failure) {
  --fetching_;
  wake();
  if (failure == nullptr) return false;
  if (const auto* gone = failure->as<leases::HistoryGone>()) {
    space_.floor = std::max(space_.floor, Revision{gone->earliest.value});
    space_.revision = std::max(space_.revision, Revision{gone->newest.value});
    return true;
  }
  const Status* status = cluster_.explain(*failure);
  gap_end_ = space_.revision;
  fill_at_ = failure->ended + kLongestPoll;
  for (const auto& [revision, then] : std::exchange(waits_, {})) then(status);
  hooks_.on_outage(status);
  return true;
}

}  // namespace tidelock::etcd
