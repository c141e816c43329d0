#include "server/proxy_addresses.h"

#include <algorithm>

#include "server/process/log.h"

namespace tidelock::server {

// Keyed, so that nobody can search for another address with the same tag.
Bytes ProxyAddresses::tag_of(const net::Address& address) const {
  const seal::Key hash = seal::derive(naming_, "address", {address.text()});
  return Bytes(seal::bytes_of(hash).substr(0, kTagSize));
}

const net::Address* ProxyAddresses::find(std::uint8_t proxy) const {
  const std::optional<net::Address>& address = proxies_.at(proxy).address;
  return address ? &*address : nullptr;
}

void ProxyAddresses::on_datagram(const Origin& origin) {
  Proxy& proxy = proxies_.at(origin.proxy);
  proxy.newest_key = std::max(proxy.newest_key, origin.key);
  if (proxy.tag == origin.tag) return;
  if (!proxy.address || tag_of(origin.source) == origin.tag) move(origin.proxy, origin.source);
  proxy.tag = origin.tag;
  proxy.unanswered = 0;
}

void ProxyAddresses::on_answered(const Origin& heartbeat) {
  proxies_.at(heartbeat.proxy).unanswered = 0;
}

void ProxyAddresses::on_unanswered(const Origin& heartbeat) {
  Proxy& proxy = proxies_.at(heartbeat.proxy);
  const std::optional<Draw> last = std::exchange(proxy.draw, std::nullopt);
  const Bytes favoured(proxy.unanswered++ / kHeartbeatsPerTurn % 2 == 0 ? heartbeat.tag : "");
  if (tag_of(heartbeat.source) == favoured) return move(heartbeat.proxy, heartbeat.source);
  if (proxy.address && tag_of(*proxy.address) == favoured) return;
  if (last) move(heartbeat.proxy, last->winner);
  proxy.draw = Draw{Bytes(heartbeat.header), favoured, heartbeat.source};
}

void ProxyAddresses::on_copy(ByteView header, const net::Address& source) {
  for (std::size_t index = 0; index < proxies_.size(); ++index) {
    std::optional<Draw>& draw = proxies_[index].draw;
    if (!draw || draw->header != header) continue;
    if (tag_of(source) == draw->tag) {
      move(index, source);
      draw.reset();
    } else if (entropy_() % ++draw->entries == 0) {
      draw->winner = source;
    }
  }
}

void ProxyAddresses::forget_retired(seal::Epoch oldest_key) {
  for (Proxy& proxy : proxies_) {
    if (proxy.newest_key < oldest_key) proxy = {};
  }
}

void ProxyAddresses::move(std::size_t proxy, const net::Address& to) {
  if (std::exchange(proxies_[proxy].address, to) == to) return;
  log::info("proxy found", {{"proxy", proxy}, {"address", to.text()}});
}

}  // namespace tidelock::server
