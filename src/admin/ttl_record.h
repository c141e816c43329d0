// A backup or a replica's disk may be older than a raise of max_ttl, so it cannot say how long a
// recovery must wait. This record can. A cluster has at most one, of which no copy counts, and no
// raise goes ahead without it. See journal/the-longest-ttl.md.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "config/config.h"
#include "seal/keys.h"

namespace tidelock::server {

// What a cluster's key and its backups both say of which cluster it is.
struct Lineage {
  std::vector<seal::KeyId> keys;   // A restored cluster has its predecessor's among them,
  std::uint64_t tokens_above = 0;  // but differs in this.
};
[[nodiscard]] Lineage lineage_of(const config::Config& config);

// The record beside a configuration's cluster key. Everything here throws Error if it fails.
class TtlRecord {
 public:
  explicit TtlRecord(const config::Config& config);

  [[nodiscard]] const config::Path& file() const { return file_; }
  [[nodiscard]] bool is_writable() const;
  // Nothing unless this is that cluster's own record.
  [[nodiscard]] std::optional<leases::Millis> longest_ttl(const Lineage& cluster) const;
  // That of whichever clusters this is the record of, for a successor that has none of their keys.
  [[nodiscard]] std::optional<leases::Millis> longest_ttl() const;
  // Makes this the record of a cluster that has none elsewhere. Its TTL never falls.
  void cover(const Lineage& cluster, leases::Millis ttl) const;
  // Earlier clusters in this place are then without a record.
  void erase() const;

 private:
  config::Path file_;
};

// The limits with which a replica would found its cluster. Its file may have been edited since
// `init` checked and recorded max_ttl. A higher value counts only if the record is here to take it,
// and a lower one does not shorten the first wait.
[[nodiscard]] leases::Limits record_first_limits(const config::Config& config);

// The longest TTL that a recovery waits out, given what its backup, disks and files have `seen`.
// Without the record, that is the longest that any cluster allows, until `shorten-wait` cuts it.
[[nodiscard]] leases::Millis ttl_to_outlast(leases::Millis seen, const config::Config& config,
                                            const Lineage& cluster);
// Whether that is why a recovery chose this wait.
[[nodiscard]] bool awaits_the_operator(leases::Millis wait);

}  // namespace tidelock::server
