// The `accept-loss` of release 0.2.0 suspends no key. It repeats the revocations and rotations that
// it finds in `cluster.key.revoked`. So while a cluster may go back to that release, this one's
// commands keep that record too.
#pragma once

#include <string>

#include "config/config.h"
#include "leases/operations.h"
#include "seal/keys.h"

namespace tidelock::server {

// The line for one request. The methods throw Error.
class OldKeyRecord {
 public:
  // `request` removes or rotates the principal that the caller read as `before`.
  OldKeyRecord(const config::Config& config, const seal::Keyring& keyring,
               const leases::Administer& request, const leases::Principal& before);

  void add() const { append(';'); }
  void withdraw() const { append('!'); }  // The request is known to have changed nothing.

  [[nodiscard]] static config::Path file_of(const config::Config& config);

 private:
  void append(char mark) const;

  const config::Config& config_;
  std::string numbers_;  // Empty if release 0.2.0 could not use the cluster key.
};

}  // namespace tidelock::server
