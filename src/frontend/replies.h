#pragma once

#include <array>
#include <functional>
#include <vector>

#include "frontend/call.h"
#include "frontend/outlet.h"
#include "frontend/zone_map.h"

namespace tidelock::frontend {

// Packs the messages for each connection into datagrams, and begins each datagram with the Advice
// and, if the client needs one, a Route. In an overload it ends each with the Credit. Messages wait
// for flush().
class Replies {
 public:
  using CreditOf = std::function<nopaxos::Credit(const Account*)>;

  Replies(Outlet& outlet, nopaxos::Endpoint self, std::size_t route_length, CreditOf credit_of)
      : outlet_(outlet),
        self_(std::move(self)),
        route_length_(route_length),
        credit_of_(std::move(credit_of)) {}

  void set_advice(Duration wait, bool crowded, Instant now);  // For the datagrams from now on.
  void set_in_service(const nopaxos::InService& in_service);
  void set_sequencers(std::vector<nopaxos::Endpoint> sequencers);  // For the Fallbacks.
  void set_zones(ZoneMap zones) { zones_ = std::move(zones); }
  [[nodiscard]] nopaxos::RouteDigest route_digest() const { return in_service_.digest; }

  // The answers and notices from now on come from this slot, and have the votes of these members.
  void set_members(const nopaxos::Members& members);  // Then certify() again.
  void certify(const nopaxos::Certificate& certificate);
  Reply answer(const Call& call, ByteView result);  // Valid until the next message.
  // Returns the number of bytes that it added.
  std::size_t repeat_answer(nopaxos::ConnectionId to, const Arrival& arrival, const Reply& reply);
  void notify(nopaxos::ConnectionId connection, ByteView notice);
  void defer(const CallKey& key, const Arrival& arrival, nopaxos::Deferral::Reason reason,
             Duration delay);
  // Sends an Advice at once, and a Route if the Preamble had another digest.
  void advise(nopaxos::ConnectionId connection, const Arrival& arrival);
  void flush();

 private:
  // The messages that wait for one connection.
  struct Buffer {
    nopaxos::ConnectionId connection;
    std::optional<Arrival> arrival;
    Bytes messages;
    std::uint64_t certified = 0;  // The number of the certificate that covers the next Answer.
  };

  [[nodiscard]] Buffer& buffer_for(nopaxos::ConnectionId connection, std::size_t room);
  [[nodiscard]] ByteView certified() const { return ByteView(proof_).substr(members_size_); }
  void send(Buffer& buffer);
  void add_credit(const Arrival& arrival, Bytes& messages) const;
  void add_advice(const Arrival& arrival);
  void add_route(nopaxos::ConnectionId connection, const Arrival& arrival,
                 const std::vector<nopaxos::Endpoint>& frontends);

  Outlet& outlet_;
  nopaxos::Endpoint self_;
  std::size_t route_length_;
  CreditOf credit_of_;
  Instant now_;
  nopaxos::Micros wait_{};
  bool crowded_ = false;
  nopaxos::InService in_service_;
  std::vector<nopaxos::Endpoint> last_in_service_;  // The last such list that was not empty.
  std::vector<nopaxos::Endpoint> sequencers_;
  std::uint16_t sequencers_digest_ = 0;
  ZoneMap zones_;

  Bytes proof_;  // An encoded Members, and then a Certified.
  std::size_t members_size_ = 0;
  std::uint64_t certificates_ = 0;
  // A connection has one of two. If both are taken, an earlier datagram is sent.
  std::array<Buffer, 256> buffers_;
  std::vector<Buffer*> used_;
  Bytes encoded_, datagram_;  // Kept for their capacity.
};

}  // namespace tidelock::frontend
