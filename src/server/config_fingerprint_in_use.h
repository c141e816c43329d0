#pragma once

#include "server/config_fingerprint.h"

namespace tidelock::server {

// Chooses between config_fingerprint_of() and identity_of() for a server's messages. It accepts
// both.
//
// State of cluster version 1 is right only under the limits in the config fingerprint. So a replica
// that holds any sends the config fingerprint, and only servers with the same limits hear it. Once
// it holds none, it sends the identity. Servers without a log follow the first that they hear do
// so.
//
// A sequencer runs no request, so such a replica sends it the identity from the start. One of
// release 0.2.0 ignores that, and so never gets a session.
class ConfigFingerprintInUse {
 public:
  explicit ConfigFingerprintInUse(const config::Config& config)
      : config_fingerprint_(config_fingerprint_of(config)), identity_(identity_of(config)) {}

  // For a replica, whenever its log may have changed.
  void follow_log(bool holds_version_1_state, bool has_committed_config) {
    holds_version_1_state_ = holds_version_1_state;
    config_is_logged_ = config_is_logged_ || has_committed_config;
  }

  // Whether to accept a message that carries `theirs`.
  [[nodiscard]] bool hear(ConfigFingerprint theirs) {
    config_is_logged_ = config_is_logged_ || theirs == identity_;
    return theirs == identity_ || theirs == config_fingerprint_;
  }

  [[nodiscard]] bool is_identity() const { return config_is_logged_ && !holds_version_1_state_; }
  [[nodiscard]] ConfigFingerprint get() const {
    return is_identity() ? identity_ : config_fingerprint_;
  }
  [[nodiscard]] ConfigFingerprint for_peer(nopaxos::Role role) const {
    return holds_version_1_state_ && role != nopaxos::Role::kReplica ? identity_ : get();
  }

 private:
  ConfigFingerprint config_fingerprint_;
  ConfigFingerprint identity_;
  bool holds_version_1_state_ = false;
  bool config_is_logged_ = false;
};

}  // namespace tidelock::server
