#include "bench/load/enrolment.h"

#include <algorithm>

#include "base/error.h"
#include "net/clock.h"

namespace tidelock::bench {
namespace {

bool is_registered(const Member& member) {
  return (member.row != nullptr ? member.row->identity : (*member.actor)->client().identity()) !=
         leases::ClientId{};
}

void enrol(const Member& member, Instant now) {
  member.row != nullptr ? member.row->roster->enrol(*member.row, now)
                        : (*member.actor)->client().enrol(now);
}

}  // namespace

bool Enrolment::go_on() {
  constexpr std::size_t kHandshakesAtOnce = 64;
  constexpr std::size_t kRegistrationsAtOnce = 256;  // Of members that share their sockets.
  constexpr Duration kTimeout = 30s;                 // For any one client.

  const Instant now = net::now();
  for (; enrolled_ < asked_ && is_registered(members_[enrolled_]); ++enrolled_) {
    last_enrolled_ = now;
  }
  if (enrolled_ == members_.size()) return true;
  if (enrolled_ == asked_) last_enrolled_ = now;
  const Household& awaited = *members_[enrolled_].household;
  if (now > last_enrolled_ + kTimeout) {
    throw Error("cannot register the clients: {}",
                awaited.endpoint.channel().complaint()
                    ? "the sequencer rejects their key"
                    : "the cluster does not answer, or is full; see `tidelock status`");
  }
  const std::size_t window = awaited.is_lone() ? kHandshakesAtOnce : kRegistrationsAtOnce;
  for (; asked_ < std::min(enrolled_ + window, members_.size()); ++asked_) {
    enrol(members_[asked_], now);
    crowd_.attend(*members_[asked_].household);
  }
  return false;
}

}  // namespace tidelock::bench
