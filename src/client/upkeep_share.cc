#include "client/upkeep_share.h"

#include <utility>

#include "protocol/client_messages.h"

namespace tidelock::client {

UpkeepShare::Place::Place(UpkeepShare& share, Schedule& schedule, Instant due, Promote promote)
    : share_(share),
      promote_(std::move(promote)),
      timer_(schedule, [this](Instant now) { on_timer(now); }) {
  timer_.set(due);
}

UpkeepShare::Place::~Place() {
  unlink();
  share_.work_ -= work_.value_or(0);
  wake_next();
}

void UpkeepShare::Place::on_timer(Instant now) {
  if (!is_linked()) share_.line_.push_back(*this);
  if (share_.work_ >= kMostWork || &share_.line_.front() != this) return;
  unlink();
  work_ = promote_(now);
  if (work_) {
    share_.work_ += *work_;
  } else {
    timer_.set(now + nopaxos::kMaxDeferral);
  }
  wake_next();
}

void UpkeepShare::Place::wake_next() const {
  if (share_.work_ < kMostWork && !share_.line_.empty()) {
    share_.line_.front().timer_.set(Instant::min());
  }
}

}  // namespace tidelock::client
