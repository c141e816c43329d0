#include "bench/load/open_offers.h"

#include "base/overloaded.h"
#include "bench/load/trail.h"

namespace tidelock::bench {
namespace {

Ending ending_of(const leases::Failed& failed) {
  using Reason = leases::Failed::Reason;
  if (failed.reason == Reason::kGone) return Ending::kGone;
  if (failed.reason == Reason::kInvalid) return Ending::kInvalid;
  if (failed.reason == Reason::kRevoked) return Ending::kRevoked;
  if (failed.reason == Reason::kFull) return Ending::kFull;
  if (failed.reason == Reason::kDenied) return Ending::kDenied;
  return Ending::kOtherError;
}

Ending ending_of(const client::Reply& reply) {
  using enum Ending;
  if (reply.outcome == client::Outcome::kUnknown) return kUnknown;
  if (reply.outcome == client::Outcome::kNotExecuted) return kNotExecuted;
  return std::visit(Overloaded{[](const leases::Granted&) { return kGranted; },
                               [](const leases::GrantedAll&) { return kGranted; },
                               [](const leases::Queued&) { return kQueued; },
                               [](const leases::Busy&) { return kBusy; },
                               [](const leases::Renewed&) { return kRenewed; },
                               [](const leases::Released&) { return kReleased; },
                               [](const leases::Lease&) { return kRead; },
                               [](const leases::Failed& failed) { return ending_of(failed); },
                               [](const auto&) { return kOtherError; }},
                    *reply.result);
}

}  // namespace

OpenOffers::Stub OpenOffers::open(Instant due, Instant began, Carrier carrier) {
  if (free_ == entries_.size()) entries_.push_back({.next_free = free_ + 1});
  Entry& entry = entries_[free_];
  entry.offer = {.due = due, .began = began, .carrier = carrier};
  present_trail.add(footprint_of(entry));
  if (entry.next_free < entries_.size()) prefetch_object(entries_[entry.next_free]);
  return {std::exchange(free_, entry.next_free), ++entry.generation};
}

void OpenOffers::end(Stub stub, const client::Reply& reply) {
  if (!is_open(stub)) return;
  Offer& offer = entries_[stub.index].offer;
  offer.ending = ending_of(reply);
  if (offer.urgent_wait == Duration::max()) offer.urgent_wait = reply.ended - offer.began;
  if (reply.outcome != client::Outcome::kDone) return;

  if (completes(offer.ending)) offer.completed = reply.ended;
  const std::pair write(reply.client, reply.number);
  const bool kept_alive = reply.number == leases::RequestNumber{};  // The recorder counts those.
  offer.executed = reply.client == leases::ClientId{} ||
                   (!kept_alive && std::exchange(last_write_, write) != write);
  file(stub.index);
}

void OpenOffers::give_up() {
  for (std::uint32_t index = 0; index < entries_.size(); ++index) {
    if (entries_[index].generation % 2 == 1) file(index);
  }
}

void OpenOffers::file(std::uint32_t index) {
  Entry& entry = entries_[index];
  // This is still the offer that was opened next. Those of one keep-alive end in that order too.
  if (entry.next_free < entries_.size()) prefetch_object(entries_[entry.next_free]);
  filed_(entry.offer);
  ++entry.generation;
  entry.next_free = std::exchange(free_, index);
}

}  // namespace tidelock::bench
