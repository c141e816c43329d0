#pragma once

#include <algorithm>

#include "api/client_socket.h"
#include "config/endpoints.h"
#include "seal/probe.h"

namespace tidelock::gateway {

// Whether any frontend can be reached. An idle gateway finds out with a probe.
class Reachability {
 public:
  static constexpr Duration kProbeInterval = 50ms;

  [[nodiscard]] bool is_reachable(Instant now) const { return now < heard_at_ + kNewsLasts; }
  [[nodiscard]] std::uint64_t probe_id() const { return id_; }

  void hear(Instant now) {
    heard_at_ = now;
    fan_out_ = 1;
  }

  // Frontends ration their rejections. So one is asked at first, and more after a silence.
  void probe(api::ClientSocket& socket, Instant now) {
    if (now < probed_at_ + kProbeInterval) return;
    probed_at_ = now;
    const client::KnownFrontends known = socket.frontends();
    std::vector frontends = known.proxies;
    frontends.insert(frontends.end(), known.sequencers.begin(), known.sequencers.end());
    frontends.insert(frontends.end(), known.learned.begin(), known.learned.end());
    const seal::Hello probe = seal::probe_with(id_);
    const std::size_t count = std::min(fan_out_, frontends.size());
    for (std::size_t i = 0; i < count; ++i) {
      const net::Address to = config::address_of(frontends[next_++ % frontends.size()]);
      socket.seek_working_port(
          to, [&] { return Bytes(seal::bytes_of(probe)); }, now);
      socket.send(to, seal::bytes_of(probe));
    }
    fan_out_ = 2 * count + 1;
  }

 private:
  static constexpr Duration kNewsLasts = 2s;

  std::uint64_t id_ = seal::random_word();
  std::size_t next_ = id_;
  std::size_t fan_out_ = 1;
  Instant heard_at_ = Instant::min();
  Instant probed_at_ = Instant::min();
};

}  // namespace tidelock::gateway
