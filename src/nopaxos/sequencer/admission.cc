#include "nopaxos/sequencer/admission.h"

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kLongBacklogShare = 128;  // Of the bound: by default, some 10 ms of work.
constexpr unsigned kMostPassedOver = 7;  // So what stepped aside gets an eighth of the stamps.

}  // namespace

Admission::Admission(std::size_t max_queued_bytes) : max_bytes_(max_queued_bytes) {}

bool Admission::admit(const Request& request, UrgencyTest is_urgent, bool held_up) {
  const bool overloaded = !aside_.empty() || ahead_.bytes() > max_bytes_ / kLongBacklogShare;
  RequestQueue& queue = overloaded && !is_urgent(request.body) ? aside_ : ahead_;
  if (queue.bytes() >= 2 * max_bytes_) return false;
  if (queue.bytes() >= max_bytes_ && !queue.claim_reserved_place(request.caller.connection)) {
    return false;
  }
  queue.push(request, held_up);
  return true;
}

RequestQueue::Pack Admission::pop() {
  if (aside_.empty() || (!ahead_.empty() && ++passed_over_ <= kMostPassedOver)) return ahead_.pop();
  passed_over_ = 0;
  return aside_.pop();
}

}  // namespace tidelock::nopaxos
