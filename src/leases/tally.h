#pragma once

#include <cstdint>

namespace tidelock::leases {

// How many leases have begun and ended at cluster version 2. A restore counts from zero again.
struct Tally {
  std::uint64_t grants = 0;
  std::uint64_t releases = 0;
  std::uint64_t expiries = 0;
  std::uint64_t revocations = 0;

  Tally& operator+=(const Tally& more) {
    grants += more.grants;
    releases += more.releases;
    expiries += more.expiries;
    revocations += more.revocations;
    return *this;
  }
};

// What has become of overdue leases. It is not replicated: a replica counts from its last restore.
struct OverdueTally {
  std::uint64_t renewed = 0;
  std::uint64_t yielded = 0;

  OverdueTally& operator+=(const OverdueTally& more) {
    renewed += more.renewed;
    yielded += more.yielded;
    return *this;
  }
};

}  // namespace tidelock::leases
