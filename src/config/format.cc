#include <fmt/format.h>

#include <sstream>

#include "config/config.h"
#include "config/table.h"
#include "config/tuning.h"

namespace tidelock::config {
namespace {

std::string value_text(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value(text), toml::format_flags::none);
  return out.str();
}
std::string value_text(const net::HostPort& address) { return value_text(address.text()); }
std::string value_text(Duration duration) { return value_text(duration_text(duration)); }
std::string value_text(const std::vector<std::uint8_t>& indexes) {
  return fmt::format("[{}]", fmt::join(indexes, ", "));
}
template <class Number>
  requires std::is_arithmetic_v<Number>
std::string value_text(Number number) {
  return fmt::to_string(number);
}

std::string line(std::string_view key, const auto& value) {
  return fmt::format("{} = {}\n", key, value_text(value));
}

std::string id_line(nopaxos::MemberId id) { return id.value == 0 ? "" : line("id", id.value); }
std::string zone_line(const std::string& zone) { return zone.empty() ? "" : line("zone", zone); }

// One table for each server. One that follows a vacant place gives its index.
std::string tables(std::string_view name, const auto& servers, auto keys_of) {
  std::string text;
  for (std::size_t index = 0, written = 0; index < servers.size(); ++index) {
    if (servers[index].vacant()) continue;
    text += fmt::format("\n[[{}]]\n", name);
    if (written++ != index) text += line("index", index);
    text += keys_of(servers[index]);
  }
  return text;
}

// A table of the keys that differ from their defaults, or nothing if none does. A limit has another
// default in a new cluster, so one that a file has set to the old default must stay too.
std::string changes(std::string_view name, const Config& config, auto each_key) {
  const auto lines_of = [&](const Config& one) {
    std::vector<std::string> lines;
    each_key(one, [&](auto key, auto value, auto...) { lines.push_back(line(key, value)); });
    return lines;
  };
  const std::vector lines = lines_of(config);
  const std::vector defaults = lines_of({});
  const std::vector if_new = lines_of({.limits = config.first_limits});
  const std::vector new_defaults = lines_of({.limits = leases::kNewClusterLimits});
  std::string changed;
  for (std::size_t i = 0; i < lines.size(); ++i) {
    if (lines[i] != defaults[i] || if_new[i] != new_defaults[i]) changed += lines[i];
  }
  return changed.empty() ? "" : fmt::format("\n[{}]\n{}", name, changed);
}

}  // namespace

std::string format(const Config& config, const Path& file) {
  const auto relative = [folder = absolute(file).parent_path()](const Path& path) {
    const std::string inside = absolute(path).lexically_proximate(folder);
    return inside.starts_with("..") ? absolute(path).string() : inside;
  };
  std::string text = "# A Tidelock cluster. Paths are relative to this file.\n";
  text += line("cluster_id", config.cluster_id);
  text += line("cluster_key", relative(config.cluster_key));
  text += line("client_key", relative(config.client_key));
  if (config.multicast) text += line("multicast", *config.multicast);
  if (config.protocol.trust_synced_disks) text += line("trust_synced_disks", true);
  if (config.members_version != nopaxos::MembersVersion{}) {
    text +=
        "\n[members]  # Written by the commands that add and remove servers. Never change it.\n";
    text += line("version", config.members_version.value);
    text += line("founders", config.protocol.group.replicas);
  }
  const auto machine = [&](const Replica& replica) {
    const bool usual = replica.marker_directory == Replica().marker_directory;
    return id_line(replica.id) + line("address", replica.address) +
           line("data", relative(replica.data)) + zone_line(replica.zone) +
           (usual ? "" : line("marker_directory", relative(replica.marker_directory)));
  };
  text += tables("replicas", config.replicas, machine);
  const auto two_addresses = [](const Sequencer& server) {
    return id_line(server.id) + line("client_address", server.client_address) +
           line("peer_address", server.peer_address) + zone_line(server.zone);
  };
  text += tables("sequencers", config.sequencers, two_addresses);
  text += tables("proxies", config.proxies, two_addresses);
  text += tables("controllers", config.controllers, [](const Controller& controller) {
    return line("address", controller.address) + line("sequencers", controller.sequencers);
  });
  text += tables("spares", config.spares, [&](const Spare& spare) {
    return machine(spare.machine) + line("replace_after", spare.replace_after);
  });
  text += changes("limits", config, [](auto& all, auto key) { each_limit_key(all, key); });
  text += changes("tuning", config, [](auto& all, auto key) { each_tuning_key(all, key); });
  return text + format_predecessor(config);
}

std::string format_predecessor(const Config& config) {
  if (config.limits.counts_from == 0) return "";
  std::string text = "\n[predecessor]  # Written by `init` or `restore`. Never change it.\n";
  text += line("tokens_above", config.limits.counts_from);
  if (config.restored_from.empty()) return text;
  return text + line("backup", config.restored_from) +
         line("grants_after", config.limits.grants_from);
}

}  // namespace tidelock::config
