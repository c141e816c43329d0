#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "leases/streams/streams.h"

namespace tidelock::leases {

// The receiving end of a stream, for clients and frontends. It keeps one pull out for the rest of
// the stream and one for each range that was lost, and gives the pieces back in order. Each piece
// names the range that it covers, so no loss can go unnoticed.
class Puller {
 public:
  struct Wanted {
    nopaxos::PullNumber number;
    ByteView after;
    ByteView until;  // Empty for the rest of the stream.
    std::uint32_t pieces = 0;
  };

  // Forgets all pulls and pieces, and goes on from `position`. It has no range until then.
  void start_after(ByteView position);
  void expect_round_trip(Duration time) { round_trip_ = time; }

  // Sends the pulls that are due, and returns when to call again.
  Instant advance(Instant now, absl::FunctionRef<void(const Wanted&)> send);
  // False if the piece is of no pull that is out, or is a copy.
  bool receive(const nopaxos::Pulled& pulled, Piece piece, Instant now);
  // The range of that pull is not asked for again until then. False if it has been already.
  bool postpone(nopaxos::PullNumber number, Instant until, Instant now);
  // The same, if that pull was for the rest of the stream, and has been answered in full.
  void rest(nopaxos::PullNumber number, Instant until);

  [[nodiscard]] std::optional<Piece> take();
  [[nodiscard]] const Bytes& position() const { return position_; }  // Of the last piece taken.
  [[nodiscard]] unsigned silences() const { return silences_; }      // Timeouts in a row.
  void forget_silences() { silences_ = 0; }
  [[nodiscard]] Duration timeout() const;  // For the first piece of a pull.

 private:
  static constexpr std::uint32_t kFirstWindow = 16;

  // A range that has yet to come.
  struct Gap {
    Bytes after;
    Bytes until;
    nopaxos::PullNumber number;  // Of the latest pull for it, as are the fields below.
    Instant sent_at;
    Instant due_at = Instant::min();
    bool was_rest = false;
    bool is_answered = false;  // Any pieces that are still to come are of earlier gaps.
    bool heard = true;
    bool expects_more = false;
    std::uint32_t received = 0;
  };

  void hear(Gap& gap, Instant now);

  Bytes position_;
  std::vector<Gap> gaps_;                   // In order.
  absl::btree_map<Bytes, Piece> received_;  // By their `after`.
  nopaxos::PullNumber last_pull_;
  Duration round_trip_{};
  unsigned silences_ = 0;
  std::uint32_t window_ = kFirstWindow;  // In pieces.
  bool has_overflowed_ = false;
};

}  // namespace tidelock::leases
