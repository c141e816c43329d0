#pragma once

#include <atomic>
#include <mutex>

#include "server/frontend/client_port.h"
#include "server/sequencer/mailbox.h"

namespace tidelock::server {

// A message between a sequencer's frontend and a sequencer, which may be the one in this process.
template <class Message>
struct Envelope {
  std::uint8_t sequencer = 0;
  Message message;
};

// One of a sequencer's frontends, with a socket of its own. One FrontendThread runs it at a time,
// and the main thread may ask for another.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): it keeps threads' cache lines apart.
class HostedFrontend {
 public:
  using ThreadNumber = std::uint8_t;

  // The first thread runs it at first.
  HostedFrontend(const Setup& setup, std::uint8_t number, net::UdpSocket socket, Bell& main_bell,
                 Bell& first_threads_bell);

  // ---- For the main thread

  [[nodiscard]] Mailbox<Envelope<nopaxos::Upstream>>& upstream() { return upstream_; }
  [[nodiscard]] Mailbox<Envelope<nopaxos::Downstream>>& downstream() { return downstream_; }
  void drain() { draining_ = true; }
  [[nodiscard]] bool has_told_everyone() const { return has_told_everyone_; }
  void set_oldest_key(seal::Epoch epoch) { oldest_key_ = epoch; }
  void set_sequencers(const nopaxos::SequencerSet& listed) { sequencers_ = listed; }
  void add_to(SequencerReport& report) const;
  [[nodiscard]] Duration time_worked() const { return worked_.load(std::memory_order_relaxed); }
  void assign(ThreadNumber thread, Bell& its_bell);  // Then wake the thread that had it.

  // ---- For any FrontendThread

  [[nodiscard]] ThreadNumber assigned() const { return assigned_; }
  [[nodiscard]] bool try_to_take() { return !taken_.exchange(true); }

  // ---- For the thread that has taken it

  void let_go() { taken_ = false; }
  [[nodiscard]] ClientPort& port() { return port_; }
  [[nodiscard]] Instant deadline() const { return deadline_; }
  void take_turn(Instant now);

 private:
  static constexpr Duration kPublishInterval = 2ms;

  void publish(Instant now);

  // Every thread reads these at each turn. The mailboxes begin in another cache line.
  std::atomic<ThreadNumber> assigned_ = 0;
  std::atomic<bool> taken_ = false;
  std::atomic<bool> draining_ = false;
  std::atomic<bool> has_told_everyone_ = false;
  std::atomic<seal::Epoch> oldest_key_ = 0;
  std::atomic<nopaxos::SequencerSet> sequencers_;

  Mailbox<Envelope<nopaxos::Upstream>> upstream_;
  Mailbox<Envelope<nopaxos::Downstream>> downstream_;
  ClientPort port_;
  Instant deadline_;
  Instant publish_at_;
  std::atomic<Duration> worked_{};
  // The published report lags, but a retirement must know of each call that has been answered.
  std::atomic<Instant> old_key_used_at_ = port_.old_key_used_at();

  mutable std::mutex published_mutex_;  // Contended only when a report is asked for.
  seal::Fingerprint published_keys_ = port_.keys();
  Drops published_drops_;
  FrontendReport published_report_;
};

}  // namespace tidelock::server
