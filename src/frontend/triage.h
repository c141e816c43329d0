#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace tidelock::frontend {

// Keeps room for urgent calls in a frontend's socket. A full socket drops keep-alives like anything
// else, so from half full the host has the kernel drop the datagrams that may wait: first hellos,
// and those of clients that have no urgent call open. See journal/overload-ends-by-itself.md.
//
// If strangers help to fill the socket, the host also has the kernel screen out all of theirs for a
// while, so that they cost no client a datagram. See journal/bugs/a-flood-with-no-key.md.
class Triage {
 public:
  // The socket holds about this many datagrams.
  explicit Triage(std::size_t socketful) : socketful_(static_cast<double>(socketful)) {}

  void note_read(bool may_wait, bool from_stranger = false) {
    strangers_ += ((from_stranger ? 1 : 0) - strangers_) / socketful_;
    if (!from_stranger) share_ += ((may_wait ? 1 : 0) - share_) / socketful_;
  }
  // Before each read. The fill may be given as zero if the last read emptied the socket.
  void note_fill(double fill, Instant now) {
    const Duration elapsed = now - std::min(std::exchange(noted_at_, now), now);
    time_ += elapsed;
    if (fill >= 0.99) time_full_ += elapsed;
    // Anyone can make a datagram look urgent, so the others keep a third of the reads.
    sheds_ = fill >= (sheds_ ? 0.375 : 0.5) && share_ >= 1.0 / 3;
    if (fill >= 0.5 && strangers_ >= 1.0 / 32) screens_until_ = now + 1s;
    screens_ = now < screens_until_;
    has_shed_ |= sheds_ || screens_;
  }
  [[nodiscard]] bool screens() const { return screens_; }
  [[nodiscard]] bool sheds() const { return sheds_; }

  // The datagrams that were `dropped` since the last call, or zero if shedding has let four in five
  // of the urgent ones in.
  [[nodiscard]] std::uint64_t blindly(std::uint64_t dropped) {
    const bool had_room = 5 * std::exchange(time_full_, 0ns) <= std::exchange(time_, 0ns);
    return std::exchange(has_shed_, sheds_ || screens_) && had_room ? 0 : dropped;
  }

 private:
  double socketful_;
  double share_ = 0.5;    // That could have waited, of about the last socketful.
  double strangers_ = 0;  // Their share, likewise.
  Instant screens_until_ = Instant::min();
  bool screens_ = false;
  bool sheds_ = false;
  bool has_shed_ = false;
  Instant noted_at_ = kNever;
  Duration time_{};  // Since the last blindly().
  Duration time_full_{};
};

}  // namespace tidelock::frontend
