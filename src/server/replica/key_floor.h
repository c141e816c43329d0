#pragma once

#include <string>

#include "seal/keys.h"
#include "storage/disk.h"

namespace tidelock::server {

// A replica's durable record of the oldest cluster key in force, so that an old copy of the key
// file cannot bring back a retired key. Like the home, it is the name of an empty file.
class KeyFloor {
 public:
  // Throws an Error, and changes nothing, if `keyring` has a key that the disk knows to be retired.
  KeyFloor(storage::Disk& disk, const seal::RoleKeys& keyring);

  void follow(const seal::RoleKeys& keyring);                      // It writes in the background.
  [[nodiscard]] bool covers(const seal::RoleKeys& keyring) const;  // Durably.

 private:
  storage::Disk& disk_;
  std::string prefix_;  // It names the cluster, since a directory with no data may serve another.
  seal::Epoch oldest_ = 1;
  storage::Ticket write_;
};

}  // namespace tidelock::server
