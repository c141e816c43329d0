#include "net/impairment.h"

namespace tidelock::net {

void Impairment::pass(Station from, Station to, const Datagram& datagram, Instant now,
                      Deliver deliver) {
  if (!board_) return deliver(datagram);
  if (board_->blocked(from, to)) return;

  const Weather weather = board_->weather();
  if (weather.spares_clients && (from == kClientStation || to == kClientStation)) {
    return deliver_after(weather.delay, datagram, now, deliver);
  }
  if (seed_ != weather.seed) {
    seed_ = weather.seed;
    std::seed_seq sequence{weather.seed, weather.seed >> 32, stream_};
    random_.seed(sequence);
  }
  if (loses(runs_[(from + to) % kMaxStations], weather, now)) return;
  for (int copies = draw() * 100 < weather.duplicate_percent ? 2 : 1; copies > 0; --copies) {
    if (draw() * 100 < weather.reorder_percent && held_.size() < kMaxHeld) {
      const auto hold = std::chrono::ceil<Duration>(kLongestHold * draw());
      held_.emplace(now + weather.delay + hold,
                    OwnedDatagram{datagram.peer, Bytes(datagram.bytes)});
    } else {
      deliver_after(weather.delay, datagram, now, deliver);
    }
  }
}

void Impairment::deliver_after(Duration delay, const Datagram& datagram, Instant now,
                               Deliver deliver) {
  if (delay == 0ns) return deliver(datagram);
  if (delayed_.size() == kMaxDelayed) return;
  delayed_.emplace_back(now + delay, OwnedDatagram{datagram.peer, Bytes(datagram.bytes)});
}

bool Impairment::loses(LossRun& run, const Weather& weather, Instant now) {
  const double loss = weather.loss_percent / 100;
  if (weather.loss_run <= 1 || loss >= 1) return draw() < loss;

  if (now < run.ends_by && draw() * weather.loss_run >= 1) {
    ++run.length;
    return true;
  }
  // Each run is paid for by a quiet spell in proportion to it, so the total is right even on a slow
  // link, where time cuts most runs short.
  run.ends_by = {};
  if (draw() >= loss / (loss + run.length * (1 - loss))) return false;
  run = {.ends_by = now + kLongestLossRun};
  return true;
}

void Impairment::release(Instant now, Deliver deliver) {
  while (next_release() <= now) {
    if (!held_.empty() && held_.begin()->first == next_release()) {
      deliver(held_.extract(held_.begin()).mapped().view());
    } else {
      deliver(delayed_.front().second.view());
      delayed_.pop_front();
    }
  }
}

Instant Impairment::next_release() const {
  return std::min(held_.empty() ? kNever : held_.begin()->first,
                  delayed_.empty() ? kNever : delayed_.front().first);
}

double Impairment::draw() { return std::uniform_real_distribution<double>()(random_); }

}  // namespace tidelock::net
