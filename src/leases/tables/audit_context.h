#pragma once

#include <array>
#include <optional>
#include <utility>

#include "leases/operations/actor.h"
#include "leases/tables/claim.h"
#include "leases/tally.h"
#include "protocol/cluster_config.h"

namespace tidelock::leases {

class PrincipalTable;

struct AuditState {
  WallTime date;
  Tally tally;
};

// Knows who is acting and the date, and makes the Actor of each claim and change. At cluster
// version 1 it records nothing. See journal/who-and-when.md.
class AuditContext {
 public:
  AuditContext(const PrincipalTable& principals, const nopaxos::ClusterVersion& version)
      : principals_(principals), version_(version) {}

  void set_date(WallTime date) {
    if (version_ >= nopaxos::kVersion2) state_.date = date;
  }
  // While one of these lives, changes are made by that principal at that host.
  class Acting {
   public:
    Acting(AuditContext& audit, std::optional<PrincipalId> principal, PackedHost host)
        : audit_(audit),
          principal_(std::exchange(audit.principal_, principal)),
          host_(std::exchange(audit.host_, std::move(host))) {}
    Acting(const Acting&) = delete;
    Acting& operator=(const Acting&) = delete;
    ~Acting() {
      audit_.principal_ = principal_;
      audit_.host_ = std::move(host_);
    }

   private:
    AuditContext& audit_;
    std::optional<PrincipalId> principal_;  // These two acted before.
    PackedHost host_;
  };

  // The same for a change that was put off, which also has the date of the request that caused it.
  class Reenacting {
   public:
    Reenacting(AuditContext& audit, std::optional<PrincipalId> principal, ByteView host,
               WallTime date)
        : acting_(audit, principal, PackedHost(host)),
          audit_(audit),
          date_(std::exchange(audit.state_.date, date)) {}
    Reenacting(const Reenacting&) = delete;
    Reenacting& operator=(const Reenacting&) = delete;
    ~Reenacting() { audit_.state_.date = date_; }

   private:
    Acting acting_;
    AuditContext& audit_;
    WallTime date_;  // The true one.
  };

  [[nodiscard]] std::optional<PrincipalId> principal() const { return principal_; }
  [[nodiscard]] ByteView host() const { return host_.view(); }
  [[nodiscard]] bool names_actors() const { return version_ >= nopaxos::kVersion2; }
  [[nodiscard]] WallTime date() const { return state_.date; }
  [[nodiscard]] Provenance provenance() const;  // Of a claim that is made now.
  [[nodiscard]] Actor actor() const;            // Of the present write, or else the operator.

  // These give an encoded Actor, which lasts until the next call of either. The first is whoever
  // made the claim. The second is whoever made the change, or the holder if the lease expired. It
  // also counts the change.
  [[nodiscard]] ByteView describe(const Claim& claim) const;
  ByteView note_change(Change::Kind kind, const Claim& claim, Token replaces);

  [[nodiscard]] AuditState& state() { return state_; }  // For snapshots.

 private:
  [[nodiscard]] ByteView name_of(PrincipalId id) const;
  [[nodiscard]] ByteView encode(ByteView principal, ByteView host, WallTime time, bool in_gang,
                                bool value_only = false) const;

  const PrincipalTable& principals_;
  const nopaxos::ClusterVersion& version_;
  AuditState state_;
  std::optional<PrincipalId> principal_;
  PackedHost host_;
  mutable Bytes removed_name_;
  mutable std::array<char, 2 * kMaxActor> encoded_{};
};

}  // namespace tidelock::leases
