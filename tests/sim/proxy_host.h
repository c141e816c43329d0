#pragma once

#include "sim/frontend_host.h"

namespace tidelock::sim {

class ProxyHost final : public FrontendHost {
 public:
  ProxyHost(World& world, std::uint8_t index);

  void start() override;
  void crash() override;
  void drain() override;

  [[nodiscard]] bool up() const override { return has_frontend(); }

 private:
  void receive(const Packet& packet, Instant now) override;
  Instant advance(Instant now) override { return advance_frontend(now); }
};

}  // namespace tidelock::sim
