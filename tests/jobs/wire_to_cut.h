#pragma once

#include <deque>
#include <thread>

#include "config/config.h"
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

 private:
  struct Strand {
    explicit Strand(const net::Address& address) : sequencer(address) {}

    net::Address sequencer;
    net::Address client;
    net::UdpSocket socket{net::Address::resolve("127.0.0.1:1").with_port(0)};
  };

  void carry() {
    poller_.wait_for(10ms);
    for (Strand& strand : strands_) {
      for (const net::Datagram& datagram : inbox_.receive(strand.socket)) {
        const bool outward = datagram.peer != strand.sequencer;
        if (outward) strand.client = datagram.peer;
        strand.socket.send(outward ? strand.sequencer : strand.client, datagram.bytes);
      }
    }
  }

  std::deque<Strand> strands_;
  net::Poller poller_;
  net::Inbox inbox_;
  std::jthread thread_;
};

}  // namespace tidelock::server
