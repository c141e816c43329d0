#pragma once

#include <thread>

#include "net/clock.h"
#include "net/outbox.h"
#include "nopaxos/direct.h"
#include "seal/gate.h"
#include "server/mailbox.h"
#include "server/setup.h"

namespace tidelock::server {

// Seals and sends a share of a replica's direct replies. One thread could not send them all.
class ReplyThread {
 public:
  ReplyThread(const Setup& setup, std::size_t number)
      : station_(station_of(setup.self())),
        socket_(setup.address.with_port(0)),
        way_out_(setup.faults(), ~(number * net::kMaxStations + station_)),
        gate_(setup.keys.key()) {
    socket_.enlarge_buffers();
    poller_.watch(bell_.waker().fd());
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }
  ~ReplyThread() {
    thread_.request_stop();
    bell_.waker().wake();
  }

  Mailbox<nopaxos::DirectLetter>& letters() { return letters_; }

 private:
  void run(const std::stop_token& stop) {
    const auto add = [&](const net::Datagram& passed) { outbox_.add(passed.peer, passed.bytes); };
    Bytes plain;
    Bytes sealed;
    while (!stop.stop_requested()) {
      bell_.listen();
      if (!letters_.has_letters() && !poller_.wait_until(way_out_.next_release()).empty()) {
        bell_.waker().clear();
      }
      bell_.stop_listening();
      const Instant now = net::now();
      letters_.read([&](const nopaxos::DirectLetter& letter) {
        net::Address client;
        client.raw()->sa_family = AF_INET;
        letter.return_address.copy(client.raw()->sa_data, nopaxos::kReturnAddress);
        plain.clear();
        sealed.clear();
        wire::put(plain, nopaxos::ToClient(letter.reply));
        gate_.seal_unasked(letter.caller, client.bytes(), plain, sealed);
        way_out_.pass(station_, kClientStation, {client, sealed}, now, add);
      });
      way_out_.release(now, add);
      outbox_.flush();
    }
  }

  const net::Station station_;
  net::UdpSocket socket_;
  net::Poller poller_;
  Bell bell_;
  Mailbox<nopaxos::DirectLetter> letters_{bell_};
  net::Impairment way_out_;
  net::Outbox outbox_{socket_};
  seal::Gate gate_;
  std::jthread thread_;
};

}  // namespace tidelock::server
