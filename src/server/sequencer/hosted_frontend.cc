#include "server/sequencer/hosted_frontend.h"

#include <tuple>

#include "net/clock.h"

namespace tidelock::server {

// What a mailbox has no room for is lost, as if on the network.
HostedFrontend::HostedFrontend(const Setup& setup, std::uint8_t number, net::UdpSocket socket,
                               Bell& main_bell, Bell& first_threads_bell)
    : sequencers_(setup.config.protocol.listed_sequencers()),
      upstream_(main_bell),
      downstream_(first_threads_bell),
      port_(setup, number, std::move(socket),
            [this](std::uint8_t sequencer, const nopaxos::Upstream& message) {
              std::ignore = upstream_.put({sequencer, message});
              upstream_.post();  // At once, so that no request waits while replies are sealed.
            }) {}

void HostedFrontend::assign(const Crew& crew, std::deque<Bell>& bells) {
  const Crew before{first_thread_, threads_};
  if (crew == before) return;
  downstream_.set_readers_bell(bells[crew.first]);
  first_thread_ = crew.first;
  threads_ = crew.all;
  for (std::size_t thread = 0; thread < bells.size(); ++thread) {
    if (before.all[thread] || crew.all[thread]) bells[thread].waker().wake();
  }
}

Duration HostedFrontend::try_to_take_turn() {
  using enum std::memory_order;
  if (taken_.load(relaxed) || taken_.exchange(true, acquire)) return 0ns;
  const Instant began = net::now();
  take_turn(began);
  const frontend::Frontend& frontend = port_.frontend();
  last_call_at_.store(frontend.last_call_at(), relaxed);
  has_open_calls_.store(frontend.has_open_calls(), relaxed);
  is_beside_sequencer_.store(frontend.is_beside_sequencer(), relaxed);
  const Duration took = net::now() - began;
  worked_.store(time_worked() + took, relaxed);
  taken_.store(false, release);
  return took;
}

void HostedFrontend::take_turn(Instant now) {
  if (draining_.load(std::memory_order_relaxed)) port_.leave();
  port_.set_oldest_key(oldest_key_.load(std::memory_order_relaxed));
  port_.frontend().set_sequencers(sequencers_.load(std::memory_order_relaxed));
  downstream_.read([&](const Envelope<nopaxos::Downstream>& envelope) {
    port_.from_sequencer(envelope.sequencer, envelope.message, now);
  });
  port_.drain();
  old_key_used_at_.store(port_.old_key_used_at(), std::memory_order_release);
  const Instant next = port_.advance();
  port_.flush();
  if (port_.has_told_everyone()) has_told_everyone_ = true;
  deadline_.store(std::min(next, port_.deadline()), std::memory_order_release);
  if (now >= publish_at_) publish(now);
}

void HostedFrontend::publish(Instant now) {
  publish_at_ = now + kPublishInterval;
  FrontendReport report = port_.report();
  const std::scoped_lock lock(published_mutex_);
  published_keys_ = port_.keys();
  published_drops_ = port_.drops();
  published_report_ = std::move(report);
}

void HostedFrontend::add_to(SequencerReport& report) const {
  const std::scoped_lock lock(published_mutex_);
  report.process.add_part(published_keys_, published_drops_);
  report.frontend += published_report_;
  const Instant used_at = old_key_used_at_;
  Duration& unused_for = report.frontend.old_key_unused_for;
  unused_for = std::min(unused_for, net::now() - used_at);
}

}  // namespace tidelock::server
