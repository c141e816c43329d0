#include "client/watcher.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tidelock::client {
namespace {

// Moves the bookmark past the reply, and says whether that is worth reporting.
bool take_in(Bookmark& bookmark, const Reply& reply) {
  bookmark.read_at = reply.ended + bookmark.interval;
  if (const auto* lease = reply.as<leases::Lease>()) {
    const leases::Holder* leader = leader_of(*lease);
    std::pair<leases::Token, Bytes> seen;
    if (leader != nullptr) seen = {leader->token, leader->value};
    return std::exchange(bookmark.leader, seen) != seen;
  }
  return true;
}

}  // namespace

const leases::Holder* leader_of(const leases::Lease& lease) {
  const auto holder = std::ranges::find(lease.holders, leases::kExclusive, &leases::Holder::limit);
  return holder != lease.holders.end() && !holder->in_transfer ? &*holder : nullptr;
}

void Watcher::next(std::shared_ptr<Bookmark> bookmark, Instant until, ReplyHandler on_reply) {
  check(!std::exchange(bookmark->in_use, true), "a bookmark has one wait at a time");
  const auto wait = waits_.emplace(waits_.end());
  wait->bookmark = std::move(bookmark);
  wait->until = until;
  wait->on_reply = std::move(on_reply);
  pause(wait);
}

void Watcher::stop_waiting(Instant now) {
  for (auto wait = waits_.begin(); wait != waits_.end(); ++wait) {
    wait->until = now;
    if (wait->pause) read(wait, now);
  }
}

void Watcher::pause(Waits::iterator wait) {
  wait->pause.emplace(client_.connection().schedule(),
                      [this, wait](Instant now) { read(wait, now); });
  wait->pause->set(std::min(wait->bookmark->read_at, wait->until));
}

void Watcher::read(Waits::iterator wait, Instant now) {
  wait->pause.reset();
  client_.read(wait->bookmark->request, now,
               [this, wait](const Reply& reply) { on_reply(wait, reply); });
}

void Watcher::on_reply(Waits::iterator wait, const Reply& reply) {
  if (!take_in(*wait->bookmark, reply) && reply.ended < wait->until) return pause(wait);
  wait->bookmark->in_use = false;
  const ReplyHandler tell = std::move(wait->on_reply);
  waits_.erase(wait);
  tell(reply);
}

}  // namespace tidelock::client
