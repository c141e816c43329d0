#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "server/frontend/client_port.h"
#include "server/sequencer/mailbox.h"
#include "server/sequencer/placement.h"

namespace tidelock::server {

// A message between a sequencer's frontend and a sequencer, which may be the one in this process.
template <class Message>
struct Envelope {
  std::uint8_t sequencer = 0;
  Message message;
};

// One of a sequencer's frontends, with a socket of its own. The main thread says which
// FrontendThreads run it, and they take turns.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): it keeps threads' cache lines apart.
class HostedFrontend {
 public:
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
  // Wakes the threads that this concerns. There is a bell for each thread.
  void assign(const Crew& crew, std::deque<Bell>& bells);
  [[nodiscard]] ClientPort& port() { return port_; }  // Only before any thread runs it.

  // ---- For any FrontendThread

  [[nodiscard]] bool is_assigned_to(std::uint8_t thread) const { return threads_.load()[thread]; }
  [[nodiscard]] std::uint8_t first_thread() const { return first_thread_; }
  [[nodiscard]] int fd() const { return port_.fd(); }
  // Returns how long the turn took. It does nothing while another thread has its turn.
  Duration try_to_take_turn();
  // These four are as of the last turn.
  [[nodiscard]] Instant deadline() const { return deadline_; }
  [[nodiscard]] Instant last_call_at() const { return last_call_at_; }
  [[nodiscard]] bool has_open_calls() const { return has_open_calls_; }
  [[nodiscard]] bool is_beside_sequencer() const { return is_beside_sequencer_; }

 private:
  static constexpr Duration kPublishInterval = 2ms;

  void take_turn(Instant now);
  void publish(Instant now);

  // Every thread reads these at each turn. The mailboxes begin in another cache line.
  std::atomic<Crew::Threads> threads_ = Crew().all;
  std::atomic<std::uint8_t> first_thread_ = Crew().first;
  std::atomic<bool> draining_ = false;
  std::atomic<bool> has_told_everyone_ = false;
  std::atomic<seal::Epoch> oldest_key_ = 0;
  std::atomic<nopaxos::SequencerSet> sequencers_;

  Mailbox<Envelope<nopaxos::Upstream>> upstream_;
  Mailbox<Envelope<nopaxos::Downstream>> downstream_;
  ClientPort port_;
  Instant publish_at_;
  alignas(64) std::atomic<bool> taken_ = false;
  std::atomic<Instant> deadline_{};
  std::atomic<Instant> last_call_at_ = Instant::min();
  std::atomic<bool> has_open_calls_ = false;
  std::atomic<bool> is_beside_sequencer_ = false;
  std::atomic<Duration> worked_{};
  // The published report lags, but a retirement must know of each call that has been answered.
  std::atomic<Instant> old_key_used_at_ = port_.old_key_used_at();

  mutable std::mutex published_mutex_;  // Contended only when a report is asked for.
  seal::Fingerprint published_keys_ = port_.keys();
  Drops published_drops_;
  FrontendReport published_report_;
};

}  // namespace tidelock::server
