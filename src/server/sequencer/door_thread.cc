#include "server/sequencer/door_thread.h"

#include <pthread.h>

#include "net/clock.h"

namespace tidelock::server {

DoorThread::DoorThread(const Setup& setup, std::size_t number, net::UdpSocket socket,
                       Bell& cores_bell, Throttle& throttle)
    : station_(station_of(setup.self())),
      socket_(std::move(socket)),
      requests_(cores_bell),
      intake_(setup.faults(), station_, 1 + number, [](auto&) { return kClientStation; }),
      way_out_(setup.faults(), ~(number * net::kMaxStations + station_)),
      keys_(setup.keys),
      door_(keys_.key(), throttle, *this) {
  socket_.enlarge_buffers();
  socket_.limit_backlog(kMaxBacklog);
  poller_.watch(socket_.fd(), kClients);
  poller_.watch(bell_.waker().fd(), kBell);
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

DoorThread::~DoorThread() {
  thread_.request_stop();
  bell_.waker().wake();
}

void DoorThread::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "door");
  while (!stop.stop_requested()) {
    wait();
    now_ = net::now();
    if (keys_.poll(now_)) door_.rekey(keys_.key());
    letters_.read([&](const ToDoor& letter) { door_.from_core(letter, now_); });
    intake_.drain(socket_, kMaxDrained, [&](const net::Datagram& datagram, Instant now) {
      door_.from_client(datagram, now);
    });
    if (intake_.caught_up()) door_.caught_up(now_);
    requests_.post();

    door_.flush();
    way_out_.release(now_, [&](const net::Datagram& held) { outbox_.add(held.peer, held.bytes); });
    outbox_.flush();

    const std::scoped_lock lock(published_mutex_);
    published_drops_ = door_.drops();
    published_counts_ = door_.counts();
    published_old_key_use_ = door_.old_key_used_at();
  }
}

void DoorThread::wait() {
  bell_.listen();
  if (!letters_.has_letters() && !door_.has_more_to_flush()) {
    for (const auto ready : poller_.wait_until(
             std::min({intake_.deadline(), way_out_.next_release(), outbox_.deadline()}))) {
      if (ready.token == kBell) bell_.waker().clear();
    }
  }
  bell_.stop_listening();
}

bool DoorThread::to_core(const nopaxos::Request& request) {
  poller_.expect(now_);
  return requests_.put(request);
}

void DoorThread::to_client(const net::Datagram& datagram) {
  poller_.expect_nothing();
  way_out_.pass(station_, kClientStation, datagram, now_,
                [&](const net::Datagram& passed) { outbox_.add(passed.peer, passed.bytes); });
}

void DoorThread::add_counts_to(SequencerReport& report) const {
  const std::scoped_lock lock(published_mutex_);
  report.process.drops += published_drops_;
  report.doors.connections += published_counts_.connections;
  report.doors.retries_held_back += published_counts_.retries_held_back;
  report.doors.retries_answered += published_counts_.retries_answered;
  report.doors.calls_over_rate += published_counts_.calls_over_rate;
  report.doors.latencies += published_counts_.latencies;
  if (!published_old_key_use_) return;
  report.doors.old_key_unused_for =
      std::min(report.doors.old_key_unused_for, net::now() - *published_old_key_use_);
}

}  // namespace tidelock::server
