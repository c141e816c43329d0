#pragma once

#include <memory>
#include <vector>

#include "api/engine.h"
#include "leases/operations.h"
#include "seal/keys.h"

namespace tidelock::api {

// Manages principals, as the holder of the cluster key. Its calls block.
class Administrator {
 public:
  Administrator(const config::Config& config, const seal::Keyring& keyring, Millis timeout);
  Administrator(const Administrator&) = delete;
  Administrator& operator=(const Administrator&) = delete;
  ~Administrator() { engine_->close(); }

  Result<leases::Principal> change(const leases::Administer& request);
  Result<std::vector<leases::Principal>> list();

 private:
  std::shared_ptr<Engine> engine_;
};

}  // namespace tidelock::api
