// A configuration file with every key, as the release writes it.
#include "config/config.h"

#include "config/tuning.h"
#include "golden/golden.h"
#include "golden/samples.h"
#include "server/config_fingerprint.h"

namespace tidelock::config {
namespace {

const Path kGoldenFile = "/etc/tidelock/tidelock.toml";

Bytes file_with_every_key() {
  Config config = parse(R"(
    cluster_id = "golden"
    cluster_key = "cluster.key"
    client_key = "/keys/client.key"
    multicast = "239.1.1.1:7400"
    trust_synced_disks = true
    members = { version = 90, founders = 5 }
    predecessor = { tokens_above = 91, backup = "0123456789abcdef", grants_after = "92s" }
    replicas = [
      { address = "10.0.0.1:7400", data = "data", zone = "a", marker_directory = "/run/markers" },
      { address = "10.0.0.2:7400", data = "/var/data", zone = "b" },
      { address = "10.0.0.3:7400", data = "data", zone = "c", index = 6, id = 89 }]
    sequencers = [
      { client_address = "10.0.1.1:1", peer_address = "10.0.1.1:2", zone = "a", index = 1, id = 88 }]
    proxies = [{ client_address = "10.0.2.1:1", peer_address = "10.0.2.1:2", zone = "b", index = 63 }]
    controllers = [{ address = "10.0.1.1:3", sequencers = [1] }]
    spares = [{ address = "10.0.3.1:7400", data = "data", zone = "c", replace_after = "93s" }]
  )",
                        kGoldenFile);
  // A file leaves out a key that has its default, so each is doubled or halved.
  const auto change = []<class T>(auto /*key*/, T& value, auto /*least*/, auto most) {
    const T step = value == T{} ? T{1} : value;
    value = value + step <= most ? value + step : value / 2;
  };
  each_limit_key(config, change);
  each_tuning_key(config, change);
  return format(config, kGoldenFile);
}

TEST(Golden, AConfigurationFileWithEveryKey) {
  const Bytes text = golden::recorded("tidelock.toml", file_with_every_key);
  const Config config = parse(text, kGoldenFile);
  // The release refuses a key that it does not know, so a file that is saved must gain none.
  EXPECT_EQ(format(config, kGoldenFile), text);

  golden::Listing out("identity.txt");
  out.add("charter", server::config_fingerprint_of(config));
  out.add("identity", server::identity_of(config));
  out.add("disk_owner", server::owner_of(config, golden::sample_keyring(), 6).identity);
}

}  // namespace
}  // namespace tidelock::config
