#include "client/mirror.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace tidelock::client {
namespace {

constexpr std::size_t kChangesPerStep = 2048;  // Then the client's renewals have their turn.
constexpr std::size_t kMostRecentChanges = 100'000;
constexpr Duration kOwedChangesPause = 20ms;
constexpr unsigned kLoadsBeforeAFailure = 5;

Duration pause_after(const Reply& failure) {
  return failure.outcome == Outcome::kDone || failure.abandoned ? Duration(1s) : 50ms;
}

}  // namespace

Mirror::Mirror(Client& client, RangeReader& reader, Bytes prefix)
    : client_(client), reader_(reader), prefix_(std::move(prefix)) {}

void Mirror::start(Instant now, Handler on_loaded) {
  syncs_.emplace(leases::Revision{}, std::move(on_loaded));
  load_anew(now);
}

void Mirror::sync(Instant now, Handler on_end) {
  ask_what_is_owed({{std::numeric_limits<std::uint64_t>::max()}, std::move(on_end)}, now);
}

// Later requests do not count, so a sync ends however busy the gangs are.
void Mirror::ask_what_is_owed(OwedSync sync, Instant now) {
  const leases::ReadRange owed{
      leases::Subject::kChanges, prefix_, {}, leases::position_of(sync.through)};
  client_.read(owed, now, [self = shared_from_this(), sync = std::move(sync)](const Reply& reply) {
    const auto* piece = reply.as<leases::Piece>();
    if (piece == nullptr) return sync.on_end(&reply);
    if (piece->more) {
      self->owed_syncs_.emplace(reply.ended + kOwedChangesPause,
                                OwedSync{std::min(sync.through, piece->newest), sync.on_end});
    } else {
      self->syncs_.emplace(piece->newest, sync.on_end);
    }
    self->timer_.set(self->follow_at_ = reply.ended);
  });
}

void Mirror::await_change(leases::Revision after, Instant until, Instant now, Handler on_end) {
  waits_.emplace(until, std::pair(after, std::move(on_end)));
  timer_.set(now);
}

std::optional<std::vector<ByteView>> Mirror::changed_after(leases::Revision after) const {
  if (after < recent_after_) return std::nullopt;
  std::vector<ByteView> names;
  for (auto each = std::ranges::upper_bound(recent_, after, {}, &Changed::revision);
       each != recent_.end(); ++each) {
    names.push_back(each->name);
  }
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  return names;
}

ReplyHandler Mirror::in_this_load(void (Mirror::*handle)(const Reply&)) {
  return [weak = weak_from_this(), handle, load = loads_](const Reply& reply) {
    if (const auto self = weak.lock(); self && self->loads_ == load) (*self.*handle)(reply);
  };
}

void Mirror::load_anew(Instant when) {
  ++loads_;
  loading_.emplace();
  scanned_.clear();
  followed_.clear();
  queue_.clear();
  applied_bytes_ = 0;
  applied_ = exact_from_ = {};
  following_.reset();
  timer_.set(follow_at_ = when);
}

void Mirror::step(Instant now) {
  const auto self = shared_from_this();  // A handler may drop the last other.
  const bool scans = scanned_ != leases::kAfterAllNames;
  if (!scans) apply_some();
  if (loading_ && !scans && applied_ >= exact_from_) {
    copy_ = *std::exchange(loading_, std::nullopt);
    recent_.clear();
    recent_after_ = applied_;
    failed_loads_ = 0;
  }
  if (!loading_) revision_ = applied_;

  // A quiet prefix hears of new revisions only now and then, so a read fetches those that it needs.
  const bool needs_more = loading_ || (!syncs_.empty() && syncs_.rbegin()->first > applied_);
  const bool hurries = followed_.empty() || (!scans && queue_.empty() && needs_more);
  Instant next = scans || queue_.empty() ? kNever : now + 1us;
  if (following_) {
    if (hurries) reader_.hurry(*following_, now);
  } else if (now < follow_at_) {
    next = std::min(next, follow_at_);
  } else if (scans || queue_.empty()) {
    following_ = reader_.next({leases::Subject::kChanges, prefix_, followed_},
                              {.until = hurries ? now : now + 1s, .ends_with_read = hurries}, now,
                              in_this_load(&Mirror::on_changes));
  }

  while (!owed_syncs_.empty() && owed_syncs_.begin()->first <= now)
    ask_what_is_owed(std::move(owed_syncs_.extract(owed_syncs_.begin()).mapped()), now);
  if (!owed_syncs_.empty()) next = std::min(next, owed_syncs_.begin()->first);

  answer(now);
  timer_.set(waits_.empty() ? next : std::min(next, waits_.begin()->first));
}

void Mirror::answer(Instant now) {
  const leases::Revision changed = recent_.empty() ? recent_after_ : recent_.back().revision;
  for (auto wait = waits_.begin(); wait != waits_.end();) {
    const auto each = wait++;
    if (each->first <= now || each->second.first < changed) {
      waits_.extract(each).mapped().second(nullptr);
    }
  }
  while (!loading_ && !syncs_.empty() && syncs_.begin()->first <= revision_) {
    syncs_.extract(syncs_.begin()).mapped()(nullptr);
  }
}

void Mirror::on_changes(const Reply& reply) {
  following_.reset();
  timer_.set(reply.ended);
  if (const auto* piece = reply.as<leases::Piece>()) {
    if (std::exchange(followed_, piece->through).empty()) scan(reply.ended);
    queue_.push_back(*piece);
  } else if (reply.as<leases::HistoryGone>() == nullptr) {
    follow_at_ = reply.ended + pause_after(reply);
    fail(reply);
  } else if (++failed_loads_ <= kLoadsBeforeAFailure) {
    load_anew(reply.ended);
  } else {
    load_anew(reply.ended + pause_after(reply));
    fail(reply);
  }
}

void Mirror::scan(Instant now) {
  reader_.next({leases::Subject::kHolders, prefix_, scanned_}, {}, now,
               in_this_load(&Mirror::on_holders));
}

void Mirror::on_holders(const Reply& reply) {
  const auto* piece = reply.as<leases::Piece>();
  if (piece == nullptr) {
    load_anew(reply.ended + pause_after(reply));
    return fail(reply);
  }
  loading_->append(piece->records);
  exact_from_ = std::max(exact_from_, piece->newest);
  scanned_ = piece->through;
  scanned_ == leases::kAfterAllNames ? timer_.set(reply.ended) : scan(reply.ended);
}

void Mirror::apply_some() {
  HolderCopy& copy = loading_ ? *loading_ : copy_;
  for (std::size_t left = kChangesPerStep; !queue_.empty(); queue_.pop_front()) {
    const leases::Piece& piece = queue_.front();
    for (wire::Cursor in(ByteView(piece.records).substr(applied_bytes_)); !in.rest().empty();) {
      if (left-- == 0) return;
      const std::optional record = leases::decode_change(in.take(in.varint()));
      applied_bytes_ = piece.records.size() - in.rest().size();
      if (!record || record->change.token == leases::Token{}) continue;
      copy.apply(*record);
      applied_ = record->change.revision;
      if (!loading_) recent_.push_back({applied_, Bytes(record->change.name)});
      if (recent_.size() <= kMostRecentChanges) continue;
      recent_after_ = recent_.front().revision;
      recent_.pop_front();
    }
    applied_ = leases::revision_at(piece.through);
    applied_bytes_ = 0;
  }
}

void Mirror::fail(const Reply& reply) {
  for (const auto& [until, wait] : std::exchange(waits_, {})) wait.second(&reply);
  for (const auto& [when, sync] : std::exchange(owed_syncs_, {})) sync.on_end(&reply);
  for (const auto& [revision, on_end] : std::exchange(syncs_, {})) on_end(&reply);
}

}  // namespace tidelock::client
