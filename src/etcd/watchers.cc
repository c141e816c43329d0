#include "etcd/watchers.h"

#include <algorithm>

#include "client/record_calls.h"

namespace tidelock::etcd {
namespace {

constexpr std::size_t kOldChangesAtOnce = 4096;

Bytes stem_of(const KeyRange& range) {
  const leases::RecordRead::Keys keys = client::keys_around(range);
  return keys.from.substr(0, keys.prefix.value_or(keys.from.size()));
}

}  // namespace

void Watchers::add(const Pointer& watcher) {
  watcher->state_ = Watcher::State::kCurrent;
  const auto [stem, is_new] = by_stem_.try_emplace(stem_of(watcher->keys_));
  if (is_new) ++stems_by_length_[stem->first.size()];
  stem->second.insert(watcher);
  if (watcher->next_ <= shown_) fall_behind(watcher, watcher->next_);
}

void Watchers::remove(const Pointer& watcher) {
  const Watcher::State was = std::exchange(watcher->state_, Watcher::State::kRemoved);
  if (was == Watcher::State::kNew || was == Watcher::State::kRemoved) return;
  const auto stem = by_stem_.find(stem_of(watcher->keys_));
  stem->second.erase(watcher);
  if (!stem->second.empty()) return;
  if (--stems_by_length_[stem->first.size()] == 0) stems_by_length_.erase(stem->first.size());
  by_stem_.erase(stem);
}

void Watchers::fall_behind(const Pointer& watcher, Revision next) {
  if (watcher->state_ == Watcher::State::kRemoved) return;
  watcher->next_ = next;
  if (std::exchange(watcher->state_, Watcher::State::kBehind) == Watcher::State::kCurrent) {
    behind_.push_back(watcher);
  }
}

void Watchers::show_news() {
  if (shown_ < mirror_.kept_from()) {  // The mirror was loaded again.
    for (const auto& [stem, watchers] : by_stem_) {
      for (const Pointer& watcher : watchers) {
        if (watcher->state_ == Watcher::State::kBehind) continue;
        fall_behind(watcher, std::max(watcher->next_, shown_.next()));
      }
    }
  }
  const Revision from = std::exchange(shown_, mirror_.revision()).next();
  if (!by_stem_.empty()) std::ignore = gather(Watcher::State::kCurrent, from, SIZE_MAX);
  deliver();
}

bool Watchers::help_laggards() {
  const auto can_go_on = [](const Pointer& each) {
    return each->state_ == Watcher::State::kBehind && each->has_room();
  };
  for (const Pointer& watcher : behind_) {
    if (watcher->state_ == Watcher::State::kBehind && watcher->next_ <= mirror_.kept_from()) {
      remove(watcher);
      watcher->on_compacted();
    }
    if (!watcher->keys_.end && can_go_on(watcher)) gather_versions(watcher);
  }
  const auto first = std::ranges::find_if(
      behind_, [&](const Pointer& each) { return can_go_on(each) && each->next_ <= shown_; });
  if (first != behind_.end()) {  // One pass serves every watcher whose place it reaches.
    const Revision from = (*first)->next_;
    behind_.splice(behind_.end(), behind_, first);
    const Revision next = gather(Watcher::State::kBehind, from, kOldChangesAtOnce);
    for (const Pointer& watcher : behind_) {
      if (watcher->next_ >= from) watcher->next_ = std::max(watcher->next_, next);
    }
  }
  deliver();
  std::erase_if(behind_, [&](const Pointer& each) {
    if (each->state_ == Watcher::State::kBehind && each->next_ > shown_) {
      each->state_ = Watcher::State::kCurrent;
    }
    return each->state_ != Watcher::State::kBehind;
  });
  return std::ranges::any_of(behind_, can_go_on);
}

// A watcher of one key needs no pass over the history.
void Watchers::gather_versions(const Pointer& watcher) {
  const Revision from = std::exchange(watcher->next_, std::max(watcher->next_, shown_.next()));
  const leases::RecordKey* key = mirror_.index().find(watcher->keys_.from);
  if (key == nullptr) return;
  const Watcher::Changes all = key->versions();
  watcher->news_.assign(std::ranges::lower_bound(all, from, {}, &Version::revision), all.end());
  if (!watcher->news_.empty()) with_news_.push_back(watcher);
}

// Returns the first revision that it has not looked at.
Revision Watchers::gather(Watcher::State state, Revision from, std::size_t most) {
  const leases::SpaceIndex& index = mirror_.index();
  const Revision least = state == Watcher::State::kBehind ? from : Revision{};
  Revision last;
  for (auto each = index.history_after(from.previous()); each != index.history().end(); ++each) {
    const Version& change = *each->second;
    if (most == 0 && change.revision > last) return change.revision;
    most -= most > 0 ? 1 : 0;
    last = change.revision;
    const ByteView key = change.key->text();
    for (const auto& [length, count] : stems_by_length_) {
      if (length > key.size()) break;
      const auto stem = by_stem_.find(absl::string_view(key.data(), length));
      if (stem == by_stem_.end()) continue;
      for (const Pointer& watcher : stem->second) {
        if (watcher->state_ != state || watcher->next_ < least || watcher->next_ > last ||
            !watcher->keys_.contains(key)) {
          continue;
        }
        if (watcher->news_.empty()) with_news_.push_back(watcher);
        watcher->news_.push_back(&change);
      }
    }
  }
  return shown_.next();
}

void Watchers::deliver() {
  for (const Pointer& watcher : std::exchange(with_news_, {})) {
    const std::vector news = std::exchange(watcher->news_, {});
    if (watcher->state_ == Watcher::State::kRemoved) continue;
    const std::size_t taken = watcher->has_room() ? watcher->take(news) : 0;
    if (taken < news.size()) fall_behind(watcher, news[taken]->revision);
  }
}

}  // namespace tidelock::etcd
