#include "etcd/loader.h"

#include <algorithm>

#include "api/records.h"

namespace tidelock::etcd {
namespace {

constexpr std::size_t kMostListings = 16;
constexpr Duration kWaitForFloor = 250ms;

}  // namespace

void Loader::restart() {
  is_done() ? void(margin_ = 0) : widen_margin(mirror_.revision());
  begin();
}

void Loader::begin() {
  base_ = above_floor();
  mirror_.restart_at(base_);
  unlisted_ = {all_keys()};
  listed_.clear();
  listing_ = std::make_shared<std::size_t>();
  hooks_.on_restart();
}

Revision Loader::above_floor() const { return std::min(space_.floor + margin_, space_.revision); }

void Loader::widen_margin(Revision overtaken) {
  margin_ =
      std::min(2 * margin_ + lead(space_.floor, overtaken), lead(space_.revision, space_.floor));
}

void Loader::step(Instant now) {
  if (is_done()) return;
  if (unlisted_.empty() && *listing_ == 0) return await_floor(now);
  // The changes come first, since the load must begin again if the floor overtakes them.
  const Revision reached = mirror_.revision();
  if (lead(reached, space_.floor) < lead(space_.revision, reached)) return;
  for (; !unlisted_.empty() && *listing_ < kMostListings; unlisted_.pop_back()) {
    list_a_page_of(unlisted_.back());
  }
}

void Loader::await_floor(Instant now) {
  std::erase_if(listed_, [&](const auto& page) { return page.second <= space_.floor; });
  if (listed_.empty()) {
    listing_ = nullptr;
    return mirror_.note_whole_from(space_.floor);
  }
  if (now < listed_at_ + kWaitForFloor) return;
  margin_ = 0;
  if (base_ > space_.floor) return begin();
  for (auto& [keys, at] : std::exchange(listed_, {})) unlisted_.push_back(std::move(keys));
}

// The pin keeps the deletion of a record in that page from being forgotten before the page comes.
void Loader::list_a_page_of(const KeyRange& keys) {
  const Revision at = std::max(base_, above_floor());
  ++*listing_;
  auto on_list = [this, keys, at, margin = margin_, listing = listing_, pin = mirror_.pin()](
                     const client::RecordList& page, const client::Reply* failure) {
    if (listing != listing_) return;
    --*listing_;
    hooks_.on_page(failure);
    if (failure == nullptr) return take(page, keys);
    unlisted_.push_back(keys);
    if (at < space_.floor && margin_ <= margin) widen_margin(at);
  };
  client::list_records(api::record_port(cluster_.reader()),
                       {cluster_.space(), keys, at, /*enough_bytes=*/1}, 0, Cluster::now(),
                       std::move(on_list));
}

void Loader::take(const client::RecordList& page, KeyRange keys) {
  mirror_.add_older(page.records, base_);
  margin_ -= margin_ / (4 * kMostListings);
  if (page.more) {
    const Bytes next = page.records.back().key + '\0';
    KeyRange rest{next, std::exchange(keys.end, next)};
    if (*listing_ + unlisted_.size() + 1 < kMostListings) split_off_half_of(rest);
    unlisted_.push_back(std::move(rest));
  }
  listed_at_ = Cluster::now();
  listed_.emplace_back(std::move(keys), page.at);
}

// The changes have shown some of the keys to come, so their pages can be listed side by side.
void Loader::split_off_half_of(KeyRange& keys) {
  constexpr std::size_t kFewest = 16;
  constexpr std::size_t kMost = 4096;
  const leases::SpaceIndex::Live& known = mirror_.index().live();
  const auto first = known.upper_bound(ByteView(keys.from));
  std::size_t count = 0;
  for (auto key = first; key != known.end() && count < kMost && keys.contains((*key)->text());
       ++key)
    ++count;
  if (count < kFewest) return;
  const Bytes middle((*std::next(first, static_cast<std::ptrdiff_t>(count / 2)))->text());
  unlisted_.push_back({middle, std::exchange(keys.end, middle)});
}

}  // namespace tidelock::etcd
