#include "server/replica/key_floor.h"

#include <algorithm>
#include <charconv>

#include "base/error.h"

namespace tidelock::server {
namespace {

constexpr storage::Lane kLane = storage::Lane::kPreparation;

}  // namespace

KeyFloor::KeyFloor(storage::Disk& disk, const seal::RoleKeys& keyring)
    : disk_(disk), prefix_(fmt::format("cluster-{:016x}-oldest-key-", keyring.cluster.value)) {
  for (const std::string& file : disk.files()) {
    if (!file.starts_with(prefix_)) continue;
    seal::Epoch epoch = 0;
    std::from_chars(file.data() + prefix_.size(), file.data() + file.size(), epoch);
    oldest_ = std::max(oldest_, epoch);
  }
  if (keyring.keys.front().epoch >= oldest_) return;
  throw Error(
      "the cluster key file is an old copy: it has key {}, and {} says that all below {} were "
      "retired; put back the newest",
      keyring.keys.front().epoch, disk.name(), oldest_);
}

void KeyFloor::follow(const seal::RoleKeys& keyring) {
  if (keyring.keys.front().epoch <= oldest_) return;
  oldest_ = keyring.keys.front().epoch;
  write_ = disk_.submit(
      kLane, {.file = fmt::format("{}{}", prefix_, oldest_), .sync = storage::Sync::kWholeFile});
}

bool KeyFloor::covers(const seal::RoleKeys& keyring) const {
  return keyring.keys.front().epoch <= oldest_ && disk_.finished(kLane) >= write_;
}

}  // namespace tidelock::server
