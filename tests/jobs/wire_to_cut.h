#pragma once

#include <atomic>
#include <deque>
#include <thread>

#include "config/config.h"
#include "net/clock.h"
#include "net/inbox.h"
#include "net/poller.h"

namespace tidelock::server {

// Carries one client's datagrams to the sequencers and back, until it is cut.
class WireToCut {
 public:
  // Changes `config` into the one that the client must use.
  explicit WireToCut(config::Config& config) {
    for (config::Sequencer& sequencer : config.sequencers) {
      const Strand& strand = strands_.emplace_back(sequencer.client_address.resolve());
      sequencer.client_address = strand.socket.address();
      poller_.watch(strand.socket.fd());
    }
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) carry();
    });
  }

  void cut() { thread_ = {}; }
  void delay_by(Duration each_way) { delay_ = each_way; }
  void set_down(bool down) { down_ = down; }

 private:
  struct Strand {
    explicit Strand(const net::Address& address) : sequencer(address) {}

    net::Address sequencer;
    net::Address client;
    net::UdpSocket socket{net::Address::resolve("127.0.0.1:1").with_port(0)};
  };

  struct Parcel {
    Instant due;
    Strand* strand;
    net::Address to;
    Bytes bytes;
  };

  void carry() {
    poller_.wait_for(10ms);
    for (Strand& strand : strands_) {
      for (const net::Datagram& datagram : inbox_.receive(strand.socket)) {
        const bool outward = datagram.peer != strand.sequencer;
        if (outward) strand.client = datagram.peer;
        if (down_) continue;
        parcels_.push_back({net::now() + delay_.load(), &strand,
                            outward ? strand.sequencer : strand.client, Bytes(datagram.bytes)});
      }
    }
    for (; !parcels_.empty() && parcels_.front().due <= net::now(); parcels_.pop_front()) {
      parcels_.front().strand->socket.send(parcels_.front().to, parcels_.front().bytes);
    }
  }

  std::deque<Strand> strands_;
  std::deque<Parcel> parcels_;
  std::atomic<Duration> delay_{};
  std::atomic<bool> down_ = false;
  net::Poller poller_;
  net::Inbox inbox_;
  std::jthread thread_;
};

}  // namespace tidelock::server
