#include "frontend/old_clients.h"

#include <algorithm>
#include <concepts>

#include "leases/events.h"
#include "wire/codec.h"

namespace tidelock::frontend {

void OldClients::on_datagram(const nopaxos::Caller& caller, const Host& host, Instant now) {
  if (clients_.size() >= most_ && !clients_.contains(caller.connection)) return;
  Client& client = clients_[caller.connection];
  client.principal = leases::principal_of(caller.credential);
  client.host = host;
  client.connected_until = std::max(client.connected_until, now + kSilence);
}

void OldClients::on_answer(nopaxos::ConnectionId connection, ByteView result, Instant now) {
  const auto found = clients_.find(connection);
  if (found == clients_.end()) return;
  const std::optional decoded = wire::decode<leases::Result>(result);
  if (!decoded) return;
  Client& client = found->second;
  client.said_goodbye = std::holds_alternative<leases::Farewell>(*decoded);
  if (client.said_goodbye) client.connected_until = now + kSilence;
  const auto time_held = [](const auto& one) -> leases::Millis {
    constexpr auto kLongest = std::chrono::ceil<leases::Millis>(kHoldersSilence);
    if constexpr (requires { one.ttl; }) return std::min(one.ttl, kLongest);
    // That is the answer to a keepalive.
    return std::same_as<decltype(one), const leases::NotExecuted&> ? kLongest : 0ms;
  };
  client.connected_until = std::max(client.connected_until, now + std::visit(time_held, *decoded));
}

void OldClients::forget_departed(Instant now) {
  if (now < forget_at_) return;
  forget_at_ = now + kSilence;
  absl::erase_if(clients_, [&](const auto& each) { return each.second.connected_until <= now; });
}

void OldClients::add_to(Stats& stats, Instant now) const {
  for (const auto& [connection, client] : clients_) {
    if (client.said_goodbye || client.connected_until <= now) continue;
    ++stats.old_clients;
    rank(stats.old_client_hosts, {client.principal, client.host, 1});
  }
}

Bytes result_for_old_client(ByteView result) {
  std::optional decoded = wire::decode<leases::Result>(result);
  auto* page = decoded ? std::get_if<leases::Changes>(&*decoded) : nullptr;
  if (page == nullptr) return Bytes(result);
  for (leases::Change& change : page->changes) change.replaces = leases::replaced_by(change);
  return wire::encode(*decoded);
}

}  // namespace tidelock::frontend
