// A proxy's process: one frontend and both of its sockets, on one thread. More load takes more
// proxies, on the same machine or on others.
#include "net/clock.h"
#include "server/frontend/client_port.h"
#include "server/old_cluster_check.h"
#include "server/peer_port.h"
#include "server/process/change_log.h"
#include "server/process/departure.h"
#include "server/process/warm_heap.h"
#include "server/proxy/patience.h"

namespace tidelock::server {
namespace {

class ProxyServer final : PeerPort::Listener {
 public:
  explicit ProxyServer(const Setup& setup)
      : setup_(setup),
        peers_(setup, node_of(setup.self()), poller_, 0),
        clients_(setup, 0, net::UdpSocket(setup.client_address),
                 [this](std::uint8_t sequencer, const nopaxos::Upstream& message) {
                   peers_.send(nopaxos::sequencer_node(sequencer), message);
                 }) {
    poller_.watch(clients_.fd());
    log::info("listening", {{"address", setup.client_address.text()}});
  }

  void run() {
    for (Instant next = net::now();;) {
      wait_until(std::min({next, peers_.deadline(), clients_.deadline()}));
      peers_.drain(*this);
      // A retirement does not wait for a proxy that is neither listed nor heard at the time.
      clients_.set_oldest_key(peers_.oldest_key());
      clients_.drain();
      next = clients_.advance();
      peers_.flush();
      clients_.flush();

      const Instant now = net::now();
      heap_.keep_ahead(now);
      log_.observe(now, [&] { return log::Fields{{"state", clients_.report().state()}}; });
      if (!departure_.requested(now)) continue;
      clients_.leave();
      if (has_drained(now)) return;
    }
  }

 private:
  // An answer from another process takes too long to be worth spinning for.
  void wait_until(Instant deadline) {
    const Instant called_at = clients_.frontend().last_call_at();
    if (std::exchange(called_at_, called_at) != called_at) poller_.expect(called_at);
    poller_.expect_nothing();
    poller_.doze_until(std::min(deadline, called_at + patience_), peers_.fd());
    poller_.wait_until(deadline);
  }

  [[nodiscard]] bool has_drained(Instant now) {
    const frontend::Frontend& frontend = clients_.frontend();
    const bool quiet = frontend.last_call_at() < now - setup_.config.protocol.frontend_timeout();
    return (quiet && !frontend.has_open_calls() && clients_.has_told_everyone()) ||
           departure_.overdue(now);
  }

  void on_message(nopaxos::Node from, const nopaxos::Message& message, Instant now) override {
    const auto* downstream = std::get_if<nopaxos::Downstream>(&message);
    if (downstream == nullptr || from.role != nopaxos::Role::kSequencer) return;
    if (refuses_version_1(now)) return;
    const auto* reply = std::get_if<nopaxos::HeartbeatReply>(&downstream->body);
    if (reply != nullptr && reply->stamping) patience_ = patience_for(reply->linger);
    clients_.from_sequencer(from.index, *downstream, now);
  }

  // A proxy's key cannot ask for reports, but at version 1 no sequencer sends the identity.
  bool refuses_version_1(Instant now) {
    if (peers_.keyring().began_at_version_3() || peers_.config_fingerprint().is_identity())
      return false;
    if (refusals_.admit({.per_second = 1, .burst = 1}, now)) {
      log::error("the sequencers know of no cluster version that this release serves",
                 {{"advice", kOldClusterRemedy}});
    }
    return true;
  }

  void on_members(const nopaxos::MemberNews& /*news*/, const config::Config& config) override {
    clients_.frontend().set_sequencers(config.protocol.listed_sequencers());
  }

  Report on_order(const Order& /*order*/, Instant /*now*/) override {
    ProxyReport report{peers_.report(), clients_.report(), peers_.report_peers()};
    report.process.add_part(clients_.keys(), clients_.drops());
    return report;
  }

  const Setup& setup_;
  WarmHeap heap_;
  net::Poller poller_;
  PeerPort peers_;
  ClientPort clients_;
  Instant called_at_ = Instant::min();  // As of the last wait.
  Duration patience_{};
  RateLimit refusals_;
  ChangeLog log_;
  Departure departure_;
};

}  // namespace

void run_proxy(const Setup& setup) { ProxyServer(setup).run(); }

}  // namespace tidelock::server
