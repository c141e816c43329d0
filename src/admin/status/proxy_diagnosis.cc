#include "admin/status/proxy_diagnosis.h"

#include <fmt/format.h>

namespace tidelock::server {
namespace {

using Indexes = std::vector<std::uint8_t>;

std::string proxies_are(const Indexes& indexes, std::string_view what) {
  return fmt::format("{} {} {}", names_of(Member::Role::kProxy, indexes),
                     indexes.size() == 1 ? "is" : "are", what);
}

Finding silence_of(const Indexes& silent, const config::Config& config) {
  if (silent.size() > 1) {
    return {proxies_are(silent, "silent"),
            "if they are not running, start each on its machine: tidelock proxy N"};
  }
  const Member proxy = proxy_member(silent.front());
  return {fmt::format("{} at {} is silent", proxy.name(), address_of(proxy, config).text()),
          fmt::format("if it is not running, start it there: tidelock {}", proxy.name())};
}

}  // namespace

std::vector<Finding> diagnose_proxies(const ClusterStatus& status, const config::Config& config) {
  Indexes silent;
  Indexes draining;
  Indexes stalled;
  for (const std::uint8_t index : status.indexes(Member::Role::kProxy)) {
    const FrontendReport* frontend = status.frontend(proxy_member(index));
    if (frontend == nullptr) {
      silent.push_back(index);
    } else if (frontend->stats.draining) {
      draining.push_back(index);
    } else if (!frontend->stats.in_service && status.answers_requests()) {
      stalled.push_back(index);  // In an outage all are stalled, which is no news.
    }
  }
  const std::set unlisted = status.unlisted_proxies();

  std::vector<Finding> findings;
  if (!silent.empty()) findings.push_back(silence_of(silent, config));
  if (!stalled.empty()) {
    findings.push_back({proxies_are(stalled, "stalled, with no answers from the sequencer"),
                        "if this lasts, check the proxy's configuration and cluster key, and that "
                        "datagrams of 1500 bytes pass between it and each sequencer, both ways"});
  }
  if (!draining.empty()) {
    findings.push_back({proxies_are(draining, "draining"),
                        "after SIGTERM a proxy sends its clients to the others, and then exits"});
  }
  if (status.serving() && !status.proxies.empty() && status.proxies_in_service() == 0) {
    findings.push_back(
        {"no proxy of this configuration is in service",
         "clients fall back on the sequencers, which carry less; bring proxies back"});
  }
  if (!unlisted.empty()) {
    findings.push_back(
        {proxies_are({unlisted.begin(), unlisted.end()}, "running, but not in this configuration"),
         "copy the newest configuration here; or stop the proxy, whose address the sequencers "
         "log"});
  }
  return findings;
}

}  // namespace tidelock::server
