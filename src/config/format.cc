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

// A table of the keys that differ from their defaults, or nothing if none does.
std::string changes(std::string_view name, const Config& config, auto each_key) {
  const Config defaults;
  std::string unchanged = "\n";
  each_key(defaults, [&](auto key, auto value, auto...) { unchanged += line(key, value); });
  std::string changed;
  each_key(config, [&](auto key, auto value, auto...) {
    if (unchanged.find('\n' + line(key, value)) == std::string::npos) changed += line(key, value);
  });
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
  for (const Replica& replica : config.replicas) {
    text += "\n[[replicas]]\n" + line("address", replica.address);
    text += line("data", relative(replica.data));
    if (replica.marker_directory == Replica().marker_directory) continue;
    text += line("marker_directory", relative(replica.marker_directory));
  }
  for (const Sequencer& sequencer : config.sequencers) {
    text += "\n[[sequencers]]\n" + line("client_address", sequencer.client_address);
    text += line("peer_address", sequencer.peer_address);
  }
  for (const Proxy& proxy : config.proxies) {
    text += "\n[[proxies]]\n" + line("client_address", proxy.client_address);
    text += line("peer_address", proxy.peer_address);
  }
  for (const Controller& controller : config.controllers) {
    text += "\n[[controllers]]\n" + line("address", controller.address);
    text += line("sequencers", controller.sequencers);
  }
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
