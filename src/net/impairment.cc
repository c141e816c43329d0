#include "net/impairment.h"

#include <algorithm>

namespace tidelock::net {

void Impairment::pass(Station from, Station to, const Datagram& datagram, Instant now,
                      Deliver deliver) {
  if (!board_) return deliver(datagram);
  if (board_->blocked(from, to)) return;

  const Weather weather = board_->weather();
  if (weather.mtu != 0 && datagram.bytes.size() + wire::kIpv6AndUdpHeaders > weather.mtu) return;
  const Duration delay = weather.delay + board_->zone_delay(from, to, datagram.peer);
  if (weather.spares_clients && (from == kClientStation || to == kClientStation)) {
    return deliver_after(delay, datagram, now, deliver);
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
      held_.emplace(now + delay + hold, OwnedDatagram{datagram.peer, Bytes(datagram.bytes)});
    } else {
      deliver_after(delay, datagram, now, deliver);
    }
  }
}

void Impairment::deliver_after(Duration delay, const Datagram& datagram, Instant now,
                               Deliver deliver) {
  if (delay == 0ns) return deliver(datagram);
  auto line = std::ranges::find(delayed_, delay, &Line::delay);
  if (line == delayed_.end()) line = delayed_.insert(line, {delay});
  if (line->datagrams.size() == kMaxDelayed) return;
  line->datagrams.push(now + delay, datagram);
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
  for (Instant next = next_release(); next <= now; next = next_release()) {
    const auto line = std::ranges::find_if(
        delayed_, [&](const Line& each) { return each.datagrams.next_due() == next; });
    if (line == delayed_.end()) {
      deliver(held_.extract(held_.begin()).mapped().view());
    } else {
      deliver(line->datagrams.pop());
    }
  }
}

Instant Impairment::next_release() const {
  Instant next = held_.empty() ? kNever : held_.begin()->first;
  for (const Line& line : delayed_) next = std::min(next, line.datagrams.next_due());
  return next;
}

double Impairment::draw() { return static_cast<double>(random_() >> 11) * 0x1p-53; }

}  // namespace tidelock::net
