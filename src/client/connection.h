// The client's side of NOPaxos, without I/O, threads or a clock. A host runs it like this:
//
//   Connection connection(topology, link, entropy);   // One for each socket.
//   Client client(connection);                        // Any number share a connection.
//   Acquirer acquirer(client);                        // For leases that are to be believed.
//
// It calls receive() for each datagram. After anything at all that it did to these objects it calls
// advance(), and again at the time which that returns. Handlers run only inside those two. They may
// start new work, but must not destroy a Connection, Client or Acquirer.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>

#include "base/entropy.h"
#include "client/observer.h"
#include "client/retry_policy.h"
#include "client/timer.h"
#include "leases/operations.h"
#include "nopaxos/client_messages.h"

namespace tidelock::client {

using SequencerIndex = std::uint8_t;

struct Topology {
  nopaxos::Group group;
  std::uint8_t sequencers = 2;
};

// Carries datagrams to the sequencers, unreliably. It never calls back into the sender.
class Link {
 public:
  virtual ~Link() = default;
  virtual void send(SequencerIndex to, ByteView datagram) = 0;
};

// Sends each call until it has an answer that is proven saved, and finds the active sequencer.
class Connection {
 public:
  using AnswerHandler = std::function<void(leases::Result&&, Instant now)>;

  // The most calls that are out at once. What the service cannot take yet waits here instead,
  // where waiting costs nothing.
  static constexpr std::size_t kWindow = 1024;

  Connection(Topology topology, Link& link, Entropy entropy, Observer* observer = nullptr);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  // For the host. `datagram` is plaintext: a concatenation of nopaxos::ToClient.
  void receive(SequencerIndex from, ByteView datagram, Instant now);
  // Runs timers, and sends all that is due in as few datagrams as it can.
  Instant advance(Instant now);
  // Sends every call afresh to `sequencer`, when there is a reason to think that it has none.
  void start_over(SequencerIndex sequencer);

  void set_sequencers(std::uint8_t count) { topology_.sequencers = count; }  // As DNS changes.

  // For the clients. `request` must fit kMaxRequestBody, as every valid one does.
  nopaxos::CallId call(const leases::Request& request, Instant now, AnswerHandler on_answer);
  void cancel(nopaxos::CallId id);  // A copy may still arrive.

  // Makes `timer` due at each notice that the turn of `place` has come.
  void await_turn(leases::Token place, Timer& timer) { waiters_[place] = &timer; }
  void forget_turn(leases::Token place) { waiters_.erase(place); }

  // Whether answers are so late that more calls would only wait somewhere else.
  [[nodiscard]] bool congested(Instant now) const;
  // When a call was last refused for exceeding the principal's rate.
  [[nodiscard]] Instant over_rate_at() const { return over_rate_at_; }
  [[nodiscard]] Schedule& schedule() { return schedule_; }
  [[nodiscard]] std::uint64_t random() const { return entropy_(); }
  [[nodiscard]] Observer* observer() const { return observer_; }

 private:
  struct Call {
    Bytes message;  // An encoded nopaxos::ToSequencer.
    AnswerHandler on_answer;
    bool urgent = false;
    Instant began = kNever;  // When it was first sent.
    Instant last_sent;
    Duration first_delay{};
    Instant retry_at;
    Instant retried_at = Instant::min();

    [[nodiscard]] bool sent() const { return began != kNever; }
  };
  class Packer;

  void on_saved(SequencerIndex from, const nopaxos::Certificate& certificate, Instant now);
  void on_answer(const nopaxos::Answer& answer, const nopaxos::Certificate& proof, Instant now);
  void hurry_if_overtaken_by(const Call& answered, Instant now);
  void on_notice(ByteView body, Instant now);
  void on_refusal(SequencerIndex from, const nopaxos::Refusal& refusal, Instant now);

  [[nodiscard]] Wait wait_of(const Call& call, Instant until) const;
  [[nodiscard]] Instant quiet_until() const;
  void send_new(Packer& packer, Instant now);
  void retry(Packer& packer, Instant now);
  void probe(Instant now);
  void send(ByteView datagram, Instant now);

  Topology topology_;
  Link& link_;
  Entropy entropy_;
  Observer* observer_;
  Schedule schedule_;
  RetryPolicy policy_;

  absl::btree_map<nopaxos::CallId, Call> calls_;
  absl::btree_map<leases::Token, Timer*> waiters_;
  nopaxos::CallId last_call_;
  nopaxos::CallId last_sent_;
  std::size_t calls_out_ = 0;  // Those in calls_ up to last_sent_.
  Instant retry_at_ = kNever;  // Nothing is sent again before this.
  Instant spoke_at_;           // Zero after news that calls for sending at once.

  SequencerIndex active_ = 0;  // The one that brought the newest slot.
  nopaxos::Slot newest_slot_;
  Instant last_heard_ = Instant::min();         // From the active sequencer, with proof.
  Instant last_sign_of_life_ = Instant::min();  // From any.
  Instant over_rate_at_ = Instant::min();
  // While nobody answers, datagrams go to every sequencer, and only one call is retried. So
  // an outage costs the same however many calls pile up.
  bool probing_ = false;
};

}  // namespace tidelock::client
