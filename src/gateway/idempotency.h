#pragma once

#include <chrono>
#include <string_view>

#include "leases/operations/operations.h"
#include "seal/crypto.h"

namespace tidelock::gateway {

// Fills in the secrets of the handles that `operation` asks for, at random.
void draw_secrets(leases::LeaseOperation& operation);

// One attempt at a request that has an Idempotency-Key header.
//
// A retry must return the same handles, and the log must not hold them. So their secrets derive
// from two parts: the header, which only the caller keeps, and the salt of the attempt that ran,
// which the cluster records. A replay needs only those, so the principal's key may be rotated
// between two attempts.
class Idempotency {
 public:
  // `write` has no key and no new secrets yet. Throws Refusal.
  Idempotency(std::string_view header, const leases::Relay& write,
              std::chrono::system_clock::time_point now);

  // After a new cluster's pause, a retry may be the attempt that runs, though cluster version 2
  // keeps the first one's salt. So all attempts with one principal's key have the same salt.
  void derive_salt(const seal::Key& principal_secret);

  [[nodiscard]] const leases::IdempotencyKey& key() const { return key_; }
  void derive_secrets(leases::LeaseOperation& operation, leases::Nonce salt) const;

 private:
  seal::Key root_;
  leases::IdempotencyKey key_;
};

}  // namespace tidelock::gateway
