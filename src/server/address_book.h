#pragma once

#include <future>

#include "base/strong.h"
#include "config/config.h"

namespace tidelock::server {

using AddressesDigest = Opaque<struct AddressesDigestTag>;
[[nodiscard]] AddressesDigest digest_addresses(const config::Config& config);  // The replicas'.

// Where a server sends to. Replicas can move while it runs. No promise depends on this: servers
// that disagree about an address only keep a replica from voting.
class AddressBook {
 public:
  AddressBook(config::Config config, config::Path file)
      : config_(std::move(config)), file_(std::move(file)) {}

  [[nodiscard]] const config::Config& config() const { return config_; }
  // Reads the file on another thread, since a name server may be slow. A later call takes the
  // replicas' addresses from it, and nothing else.
  void read_again();

 private:
  void adopt(const config::Config& latest);

  config::Config config_;
  config::Path file_;
  std::future<config::Config> reading_;
  std::string problem_;  // Logged already.
};

}  // namespace tidelock::server
