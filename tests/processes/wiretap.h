// Someone on the path between one client and the sequencers, who has no key.
#pragma once

#include <fstream>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "config/config.h"
#include "net/inbox.h"
#include "net/poller.h"
#include "seal/packet.h"

namespace tidelock::server {

inline seal::Kind kind_of(ByteView datagram) { return seal::peek<seal::Prefix>(datagram)->kind; }

class Wiretap {
 public:
  // What to pass on in place of a datagram, in either direction.
  using Meddler = std::function<std::vector<Bytes>(const Bytes&)>;

  // A client that is given `file` as its configuration goes through the tap.
  Wiretap(
      const config::Config& cluster, config::Path file,
      Meddler meddler = [](const Bytes& datagram) { return std::vector{datagram}; })
      : file(std::move(file)), cluster_(cluster), meddler_(std::move(meddler)) {
    config::Config tapped = cluster;
    for (config::Sequencer& sequencer : tapped.sequencers) {
      const net::UdpSocket& front =
          fronts_.emplace_back(sequencer.client_address.resolve().with_port(0));
      sequencer.client_address = front.address();
      poller_.watch(front.fd());
    }
    poller_.watch(back_.fd());
    std::ofstream(this->file) << config::format(tapped, this->file);
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) relay();
    });
  }

  [[nodiscard]] std::vector<Bytes> overheard() const {
    const std::scoped_lock lock(mutex_);
    return overheard_;
  }

  // To every sequencer, from the very address that the client's datagrams came from.
  void spoof(ByteView datagram) const {
    for (const auto& sequencer : cluster_.sequencers)
      back_.send(sequencer.client_address.resolve(), datagram);
  }

  const config::Path file;

 private:
  void relay() {
    poller_.wait_for(10ms);
    for (std::size_t i = 0; i < fronts_.size(); ++i) {
      for (const net::Datagram& datagram : inbox_.receive(fronts_[i])) {
        client_ = datagram.peer;
        pass(Bytes(datagram.bytes), back_, cluster_.sequencers[i].client_address.resolve());
      }
    }
    for (const net::Datagram& datagram : inbox_.receive(back_)) {
      for (std::size_t i = 0; i < fronts_.size(); ++i) {
        if (datagram.peer != cluster_.sequencers[i].client_address.resolve()) continue;
        pass(Bytes(datagram.bytes), fronts_[i], client_);
      }
    }
  }

  void pass(const Bytes& datagram, const net::UdpSocket& through, const net::Address& to) {
    std::unique_lock lock(mutex_);
    overheard_.push_back(datagram);
    lock.unlock();
    for (const Bytes& passed : meddler_(datagram)) through.send(to, passed);
  }

  const config::Config cluster_;
  Meddler meddler_;
  std::vector<net::UdpSocket> fronts_;  // One that stands in for each sequencer.
  net::UdpSocket back_{cluster_.sequencers[0].client_address.resolve().with_port(0)};
  net::Address client_;
  net::Poller poller_;
  net::Inbox inbox_;
  mutable std::mutex mutex_;
  std::vector<Bytes> overheard_;
  std::jthread thread_;
};

}  // namespace tidelock::server
