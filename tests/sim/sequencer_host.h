#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "nopaxos/sequencer/sequencer.h"
#include "sim/process.h"

namespace tidelock::sim {

// A machine that runs the real sequencer. Clients reach it in plaintext.
class SequencerHost final : public Server, private nopaxos::Courier {
 public:
  SequencerHost(World& world, std::uint8_t index);

  void start() override;
  void crash() override;
  // Lost if it is not running.
  void take_over(nopaxos::SessionNumber replaces);
  void retire();

  [[nodiscard]] bool up() const override { return sequencer_ != nullptr; }
  [[nodiscard]] bool active() const { return up() && status().active; }
  [[nodiscard]] nopaxos::SequencerStatus status() const { return sequencer_->status(); }

 private:
  void receive(const Packet& packet, Instant now) override;
  Instant advance(Instant now) override { return sequencer_->advance(now); }
  void on_sending(const nopaxos::Message& message) override;
  void deliver(const nopaxos::Certificate& certificate, ByteView outputs) override;

  std::unique_ptr<nopaxos::Sequencer> sequencer_;
  absl::flat_hash_map<nopaxos::ConnectionId, Address> clients_;  // Those that it has heard from.
};

}  // namespace tidelock::sim
