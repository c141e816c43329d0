// One sequencer's face on a real socket, with real sealing, in front of the real lease machine.
#pragma once

#include <atomic>
#include <cstring>
#include <fstream>
#include <thread>

#include "config/config.h"
#include "net/clock.h"
#include "net/inbox.h"
#include "net/poller.h"
#include "seal/gate.h"
#include "seal/key_file.h"
#include "unit/client/service.h"

namespace tidelock::testing {

class LoopbackService {
 public:
  enum Age { kCurrent, kUnfinalized, kFirstRelease };

  explicit LoopbackService(Age age = kCurrent) {
    if (age == kCurrent) service_.finalize_upgrade();
    service_.sends_members = age != kFirstRelease;
    std::filesystem::create_directories(folder);
    config::Config config = config::on_one_machine(folder, net::Address::resolve("127.0.0.1:1"));
    config.sequencers[0].client_address = socket_.address();
    std::ofstream(config_file) << config::format(config, config_file);
    seal::write_key_file(config.client_key, seal::to_text(keyring_.issue(leases::kOperator)));
    thread_ = std::jthread([this](const std::stop_token& stop) { serve(stop); });
  }
  ~LoopbackService() { std::filesystem::remove_all(folder); }

  const config::Path folder =
      std::filesystem::temp_directory_path() / ("tidelock-" + std::to_string(seal::random_word()));
  const config::Path config_file = folder / "tidelock.toml";
  std::atomic<bool> deaf = false;

 private:
  void serve(const std::stop_token& stop) {
    net::Poller poller;
    poller.watch(socket_.fd());
    net::Inbox inbox;
    while (!stop.stop_requested()) {
      poller.wait_for(5ms);
      for (const net::Datagram& datagram : inbox.receive(socket_)) {
        if (!deaf) handle(datagram);
      }
      service_.execute(net::now() - began_);
    }
  }

  void handle(const net::Datagram& datagram) {
    const ByteView source(reinterpret_cast<const char*>(datagram.peer.raw()), datagram.peer.size());
    Bytes plain;
    const auto opened = gate_.open(datagram.bytes, source, net::now(), plain);
    if (const auto* calls = std::get_if<seal::FromClient>(&opened)) {
      service_.execute(net::now() - began_, calls->caller, calls->messages);
    } else if (const auto* reply = std::get_if<seal::HelloReply>(&opened)) {
      socket_.send(datagram.peer, reply->datagram);
    } else if (const auto* dropped = std::get_if<seal::Dropped>(&opened)) {
      socket_.send(datagram.peer, dropped->rejection);
    }
  }

  void deliver(nopaxos::ConnectionId to, ByteView messages) {
    Bytes sealed;
    const auto [source, datagrams] = gate_.seal(to, messages, sealed).value();
    net::Address address;
    std::memcpy(address.raw(), source.data(), source.size());
    for (const ByteView datagram : datagrams) socket_.send(address, datagram);
  }

  const Instant began_ = net::now();
  net::UdpSocket socket_{net::Address::resolve("127.0.0.1:1").with_port(0)};
  seal::Keyring keyring_ = seal::Keyring::generate();
  seal::Gate gate_{keyring_};
  Service service_{{}, std::bind_front(&LoopbackService::deliver, this)};
  std::jthread thread_;
};

}  // namespace tidelock::testing
