// A sequencer's process. This thread, the core, stamps requests and collects votes. Talking to the
// clients costs several times as much, and is spread over the doors.
#include <map>

#include "net/clock.h"
#include "net/entropy.h"
#include "nopaxos/sequencer/sequencer.h"
#include "server/peer_port.h"
#include "server/process/change_log.h"
#include "server/process/departure.h"
#include "server/process/nameplate.h"
#include "server/process/warm_heap.h"
#include "server/sequencer/doors.h"

namespace tidelock::server {
namespace {

log::Fields describe(const nopaxos::SequencerStatus& status) {
  return {{"state", status.active ? "stamping" : "standby"},
          {"session", status.session.number.value}};
}

class SequencerServer final : PeerPort::Listener {
 public:
  explicit SequencerServer(const Setup& setup)
      : setup_(setup),
        port_(setup, node_of(setup.self()), poller_, kPeers),
        nameplate_(address_of(setup.self(), setup.config)),
        doors_(setup, bell_),
        sequencer_(setup.config.protocol, port_, doors_, net::system_entropy) {
    poller_.watch(bell_.waker().fd(), kBell);
    log::info("listening",
              {{"address", setup.config.sequencers[setup.self().index].client_address.text()},
               {"doors", doors_.size()}});
  }

  void run() {
    Instant next = net::now();
    for (bool busy = false;;) {
      wait_until(std::min(next, port_.deadline()), busy);
      port_.drain(*this);
      busy = doors_.pass_requests_to(sequencer_);
      const Instant now = net::now();  // Only now: no stamp's time may precede its requests.
      if (departure_.requested(now) && is_ready_to_leave(now)) return;
      next = sequencer_.advance(now);
      port_.flush();
      heap_.keep_ahead(now);
      if (busy) poller_.expect(now);
      note_status(now);
      doors_.post();
    }
  }

 private:
  enum Token : std::uint8_t { kPeers, kBell };

  struct Visit {
    ControllerReport controller;
    Instant at;
  };

  // Nothing is stamped while the sequencer lingers, so then the doors need not wake us.
  void wait_until(Instant deadline, bool busy) {
    if (busy) {
      deadline = std::min(deadline, net::now() + setup_.config.protocol.linger);
    } else {
      bell_.listen();
      if (doors_.have_requests()) deadline = {};
    }
    for (const net::Ready ready : poller_.wait_until(deadline)) {
      if (ready.token == kBell) bell_.waker().clear();
    }
    bell_.stop_listening();
  }

  // It stays a while after its session, to tell clients to look elsewhere, and until the replicas
  // have forgotten that it stood by.
  bool is_ready_to_leave(Instant now) {
    sequencer_.retire();
    if (!idle_since_ || sequencer_.status().active) idle_since_ = now;
    return now - *idle_since_ > setup_.config.protocol.failure_timeout || departure_.overdue(now);
  }

  void note_status(Instant now) {
    const nopaxos::SequencerStatus status = sequencer_.status();
    if (std::exchange(session_, status.session) != status.session) {
      doors_.announce_session_change(status);
    }
    if (status.requests_in_flight == 0) poller_.expect_nothing();
    log_.observe(now, [&] { return describe(status); });
  }

  void on_message(nopaxos::Node from, const nopaxos::Message& message, Instant now) override {
    sequencer_.receive(from, message, now);
  }

  Report on_order(const Order& order, Instant now) override {
    if (const auto* take_over = std::get_if<TakeOver>(&order)) {
      sequencer_.take_over(take_over->replaces);
    }
    const auto* inquire = std::get_if<Inquire>(&order);
    if (inquire && inquire->from && inquire->from->index < config::kMaxControllers) {
      visits_[inquire->from->index] = {*inquire->from, now};
    }

    SequencerReport report{port_.report(), sequencer_.status()};
    doors_.add_counts_to(report);
    for (const auto& [index, visit] : visits_) {
      const bool recent = now - visit.at < 4 * setup_.config.protocol.failure_timeout;
      if (recent) report.controllers.push_back(visit.controller);
    }
    return report;
  }

  const Setup& setup_;
  WarmHeap heap_;
  net::Poller poller_{net::Poller::Idling::kSpinWhenBusy};
  Bell bell_;
  PeerPort port_;
  Nameplate nameplate_;
  Doors doors_;
  nopaxos::Sequencer sequencer_;
  nopaxos::Session session_;
  std::map<std::uint8_t, Visit> visits_;  // The latest from each controller.
  ChangeLog log_;
  Departure departure_;
  std::optional<Instant> idle_since_;
};

}  // namespace

void run_sequencer(const Setup& setup) { SequencerServer(setup).run(); }

}  // namespace tidelock::server
