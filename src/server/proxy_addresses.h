#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/entropy.h"
#include "net/address.h"
#include "protocol/group.h"
#include "seal/keys.h"

namespace tidelock::server {

// Where a sequencer answers each proxy. It is learned, so that adding one restarts no other server.
//
// A source address proves nothing: anyone can send a copy of a datagram from elsewhere, and may be
// first. So a proxy moves only when it names a new address under the seal, or while it says that it
// hears nothing. Then each heartbeat tries one source of the heartbeat before, drawn from all its
// copies, until the proxy hears a reply. The address that it names wins the draw, but only by
// turns: behind a NAT that one leads nowhere, and a copy may claim to come from it.
class ProxyAddresses {
 public:
  static constexpr std::size_t kTagSize = 4;

  // Of an authentic datagram.
  struct Origin {
    std::uint8_t proxy = 0;
    net::Address source;
    ByteView tag;     // Of the address that the proxy believes it has.
    ByteView header;  // The seal's, which only its copies share.
    seal::Epoch key = 0;
  };

  ProxyAddresses(const seal::Key& naming, Entropy entropy)
      : naming_(naming), entropy_(std::move(entropy)) {}

  [[nodiscard]] Bytes tag_of(const net::Address& address) const;
  [[nodiscard]] const net::Address* find(std::uint8_t proxy) const;  // Null if unknown.

  void on_datagram(const Origin& origin);
  void on_answered(const Origin& heartbeat);    // After on_datagram(), if it has an echo.
  void on_unanswered(const Origin& heartbeat);  // Or else.
  void on_copy(ByteView header, const net::Address& source);
  // Of the proxies that have been heard only under keys before this one. A thief may have been
  // them.
  void forget_retired(seal::Epoch oldest_key);

 private:
  static constexpr std::uint64_t kHeartbeatsPerTurn = 32;

  struct Draw {
    Bytes header, tag;
    net::Address winner;
    std::uint64_t entries = 1;
  };
  struct Proxy {
    std::optional<net::Address> address;
    std::optional<Draw> draw;
    Bytes tag;                     // The last that it sent.
    std::uint64_t unanswered = 0;  // Heartbeats in a row.
    seal::Epoch newest_key = 0;
  };

  void move(std::size_t proxy, const net::Address& to);

  seal::Key naming_;
  Entropy entropy_;
  std::array<Proxy, nopaxos::kMaxProxies> proxies_;
};

}  // namespace tidelock::server
