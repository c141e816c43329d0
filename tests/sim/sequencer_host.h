#pragma once

#include <memory>

#include "sequencer/sequencer.h"
#include "sim/frontend_host.h"

namespace tidelock::sim {

// A machine that runs the real sequencer, with one frontend inside it.
class SequencerHost final : public FrontendHost {
 public:
  SequencerHost(World& world, std::uint8_t index);

  void start() override;
  void crash() override;
  // Lost if it is not running.
  void take_over(nopaxos::SessionNumber replaces,
                 nopaxos::Reason reason = nopaxos::Reason::kFailover);
  void retire();
  void drain() override { retire(); }
  // From its next start, its configuration has only so many sequencers, or proxies.
  void list_sequencers(std::uint8_t count) { listed_ = count; }
  void list_proxies(std::uint8_t count) { listed_proxies_ = count; }

  [[nodiscard]] bool up() const override { return sequencer_ != nullptr; }
  [[nodiscard]] bool active() const { return up() && status().active; }
  [[nodiscard]] nopaxos::SequencerStatus status() const { return sequencer_->status(); }

 private:
  void receive(const Packet& packet, Instant now) override;
  Instant advance(Instant now) override;
  void on_sending(const nopaxos::Message& message) override;
  void send(nopaxos::Node to, const nopaxos::Message& message) override;

  std::optional<std::uint8_t> listed_;
  std::optional<std::uint8_t> listed_proxies_;
  std::unique_ptr<nopaxos::Sequencer> sequencer_;
  std::vector<Packet> mailbox_;  // Messages between the sequencer and its own frontend.
  nopaxos::Relays relays_{};     // In the last plan that it sent.
};

}  // namespace tidelock::sim
