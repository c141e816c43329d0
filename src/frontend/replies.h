#pragma once

#include <array>
#include <vector>

#include "frontend/call.h"
#include "frontend/outlet.h"

namespace tidelock::frontend {

// Packs the messages for each connection into datagrams, and begins each datagram with the Advice
// and, if the client needs one, a Route. Messages wait for flush().
class Replies {
 public:
  Replies(Outlet& outlet, nopaxos::Endpoint self) : outlet_(outlet), self_(std::move(self)) {}

  // For the datagrams from now on. `in_backlog` is added, unless their own calls have waited
  // longer.
  void set_advice(Duration wait, Duration in_backlog, Instant now);
  void set_in_service(const nopaxos::InService& in_service) { in_service_ = in_service; }
  [[nodiscard]] nopaxos::RouteDigest route_digest() const { return in_service_.digest; }

  // The answers and notices from now on come from this slot.
  void certify(const nopaxos::Certificate& certificate);
  // Also keeps the reply in the call, for repeat_answer().
  void answer(Call& call, ByteView result);
  void repeat_answer(const Call& call);
  void notify(nopaxos::ConnectionId connection, ByteView notice);
  void defer(const Call& call, nopaxos::Deferral::Reason reason, Duration delay);
  void refuse(const CallKey& key, const Arrival& arrival, nopaxos::Deferral::Reason reason,
              Duration delay);
  void flush();

 private:
  // The messages that wait for one connection.
  struct Buffer {
    nopaxos::ConnectionId connection;
    std::optional<Arrival> arrival;
    Duration time_in_backlog{};  // The longest of its calls. It adds to the advised wait.
    Bytes messages;
    std::uint64_t certified = 0;  // The number of the certificate that covers the next Answer.
  };

  [[nodiscard]] Buffer& buffer_for(nopaxos::ConnectionId connection, std::size_t room);
  Buffer& add_deferral(const CallKey& key, nopaxos::Deferral::Reason reason, Duration delay);
  void note_call(Buffer& buffer, const Call& call) const;
  void add_certified(Buffer& buffer, ByteView answer);
  void send(Buffer& buffer);
  [[nodiscard]] nopaxos::Route route_for(nopaxos::ConnectionId connection) const;

  Outlet& outlet_;
  nopaxos::Endpoint self_;
  Instant now_;
  Duration wait_{};
  Duration in_backlog_{};
  nopaxos::InService in_service_;

  Bytes certified_;  // An encoded Certified.
  std::uint64_t certificates_ = 0;
  std::array<Buffer, 256> buffers_;  // By connection. A collision sends the earlier datagram.
  std::vector<Buffer*> used_;
  Bytes encoded_, datagram_;  // Kept for their capacity.
};

}  // namespace tidelock::frontend
