#include "config/members.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "config/proxy_record.h"

namespace tidelock::config {
namespace {

net::HostPort address_or_none(const Bytes& text) {
  return text.empty() ? net::HostPort() : net::HostPort::parse(text);
}

template <class Server>
void take_entries(std::vector<Server>& servers, const auto& entries, auto make) {
  servers.resize(entries.size());
  for (std::size_t place = 0; place < entries.size(); ++place) {
    const nopaxos::MemberEntry& entry = entries[place];
    if (!entry.address.empty() && !servers[place].vacant() && servers[place].id == entry.id) {
      if (servers[place].zone.empty()) servers[place].zone = entry.zone;
      continue;
    }
    servers[place] = make(entry, servers[place]);
    servers[place].id = entry.id;
    if (!entry.zone.empty()) servers[place].zone = entry.zone;
  }
}

// The log has no paths. Where replicas have machines of their own, they usually all have one path.
void name_data_directories(Config& config) {
  std::vector<Path> paths;
  for (const Replica& replica : config.replicas) {
    if (!replica.data.empty()) paths.push_back(replica.data);
  }
  const Path example = paths.empty() ? config.cluster_key : paths.front();
  for (std::size_t index = 0; index < config.replicas.size(); ++index) {
    Replica& replica = config.replicas[index];
    if (replica.vacant() || !replica.data.empty()) continue;
    replica.data = std::ranges::count(paths, example) > 1
                       ? example
                       : example.parent_path() / fmt::format("replica-{}", index);
  }
}

// Every file has the founders, so nothing logs their moves. Their entries follow the file instead.
void seed_entries(auto& logged, const auto& listed) {
  const auto is_founder = [](const nopaxos::MemberEntry& entry) {
    return entry.id == nopaxos::MemberId{} && !entry.address.empty();
  };
  for (std::size_t place = 0; place < logged.size(); ++place) {
    if (logged[place].zone.empty()) logged[place].zone = listed[place].zone;
    if (!is_founder(logged[place]) || !is_founder(listed[place])) continue;
    logged[place].address = listed[place].address;
    logged[place].client_address = listed[place].client_address;
  }
}

void drop_vacant_end(auto& servers) {
  while (!servers.empty() && servers.back().vacant()) servers.pop_back();
}

}  // namespace

nopaxos::MemberList list_members(const Config& config) {
  nopaxos::MemberList list{.group = {.version = config.members_version}};
  for (std::size_t place = 0; place < config.replicas.size(); ++place) {
    const Replica& replica = config.replicas[place];
    if (replica.vacant()) continue;
    list.group.voters[place] = true;
    list.replicas[place] = {replica.id, replica.address.text(), {}, replica.zone};
  }
  for (std::size_t place = 0; place < config.sequencers.size(); ++place) {
    const Sequencer& one = config.sequencers[place];
    if (one.vacant()) continue;
    list.sequencers[place] = {one.id, one.peer_address.text(), one.client_address.text(), one.zone};
  }
  return list;
}

nopaxos::MemberList seed_members(nopaxos::MemberList logged, const Config& config) {
  const nopaxos::MemberList listed = list_members(config);
  const ProxyRecord record(logged);
  if (!logged.group.has_changed() || logged.version() < config.members_version) {
    logged.group = listed.group;
    logged.replicas = listed.replicas;
    logged.sequencers = listed.sequencers;
    logged.removed_proxies &= ~proxy_bits(config);
  }
  seed_entries(logged.replicas, listed.replicas);
  seed_entries(logged.sequencers, listed.sequencers);
  logged.proxies |= proxy_bits(config) & ~logged.removed_proxies;
  logged.made_in = {};
  record.store_in(logged);
  return logged;
}

Config with_members(Config config, const nopaxos::MemberList& list) {
  if (list.version() <= config.members_version) return config;
  const nopaxos::MembersVersion file = std::exchange(config.members_version, list.version());
  take_entries(config.replicas, list.replicas,
               [&](const nopaxos::MemberEntry& entry, const Replica& before) {
                 const net::HostPort address = address_or_none(entry.address);
                 for (const Spare& spare : config.spares) {
                   if (spare.machine.address == address) return spare.machine;
                 }
                 return address == before.address ? before : Replica{address};
               });
  for (std::size_t index = 0; index < config.sequencers.size(); ++index) {
    const nopaxos::MemberEntry& entry = list.sequencers[index];
    if (entry.address.empty() || entry.id != config.sequencers[index].id) {
      remove_sequencer(config, index);
    }
  }
  take_entries(
      config.sequencers, list.sequencers, [](const nopaxos::MemberEntry& entry, const Sequencer&) {
        return Sequencer{address_or_none(entry.client_address), address_or_none(entry.address)};
      });
  const ProxyRecord record(list);
  for (std::size_t index = 0; index < config.proxies.size(); ++index) {
    Proxy& proxy = config.proxies[index];
    if ((list.removed_proxies >> index & 1) != 0 || record.has_removed(index, proxy, file)) {
      proxy = {};
    }
  }
  count_members(config);
  return config;
}

Config with_moves(Config config, const std::vector<Move>& moves) {
  for (const auto& [index, id, address] : moves) {
    if (index >= config.replicas.size()) continue;
    Replica& replica = config.replicas[index];
    if (!replica.vacant() && replica.id == id) replica.address = address;
  }
  if (!moves.empty()) introduce_peers(config);
  return config;
}

std::uint64_t proxy_bits(const Config& config) {
  std::uint64_t bits = 0;
  for (std::size_t index = 0; index < config.proxies.size(); ++index) {
    if (!config.proxies[index].vacant()) bits |= std::uint64_t{1} << index;
  }
  return bits;
}

void remove_sequencer(Config& config, std::uint8_t index) {
  config.sequencers.at(index) = {};
  for (Controller& controller : config.controllers) {
    if (std::erase(controller.sequencers, index) > 0 && controller.sequencers.empty()) {
      controller = {};
    }
  }
}

void count_members(Config& config) {
  name_data_directories(config);
  drop_vacant_end(config.replicas);
  drop_vacant_end(config.sequencers);
  drop_vacant_end(config.proxies);
  drop_vacant_end(config.controllers);
  std::set<std::string> hosts;
  std::size_t sequencers = 0;
  config.protocol.vacant_sequencers = {};
  for (std::size_t index = 0; index < config.sequencers.size(); ++index) {
    const Sequencer& sequencer = config.sequencers[index];
    config.protocol.vacant_sequencers[index] = sequencer.vacant();
    if (sequencer.vacant()) continue;
    hosts.insert(sequencer.client_address.host());
    ++sequencers;
  }
  config.protocol.sequencers = config.sequencers.size();
  config.protocol.sequencer_hosts = hosts.size() == sequencers ? sequencers : 1;
  config.protocol.proxies = std::ranges::count(config.proxies, false, &Proxy::vacant);
  introduce_peers(config);
}

net::HostPort::Peers peers_in(const Config& config) {
  std::vector<net::HostPort> peers;
  const auto add = [&](const net::HostPort& address) {
    if (address.host().empty() || std::ranges::count(peers, address.host(), &net::HostPort::host)) {
      return;
    }
    peers.emplace_back(address).set_peers(nullptr);
  };
  for (const Replica& replica : config.replicas) add(replica.address);
  for (const auto* frontends : {&config.sequencers, &config.proxies}) {
    for (const Sequencer& one : *frontends) {
      add(one.peer_address.host().empty() ? one.client_address : one.peer_address);
    }
  }
  // An IP address needs no name server.
  std::ranges::stable_partition(peers, [](const auto& peer) { return peer.literal().has_value(); });
  return std::make_shared<const std::vector<net::HostPort>>(std::move(peers));
}

void introduce_peers(Config& config) {
  const net::HostPort::Peers peers = peers_in(config);
  for (Replica& replica : config.replicas) replica.address.set_peers(peers);
  for (Spare& spare : config.spares) spare.machine.address.set_peers(peers);
  for (Controller& controller : config.controllers) controller.address.set_peers(peers);
  for (auto* frontends : {&config.sequencers, &config.proxies}) {
    for (Sequencer& one : *frontends) {
      one.client_address.set_peers(peers);
      one.peer_address.set_peers(peers);
    }
  }
}

}  // namespace tidelock::config
