#include "server/replica/key_floor.h"

#include <algorithm>
#include <charconv>
#include <tuple>

#include "base/error.h"
#include "storage/inventory.h"

namespace tidelock::server {
namespace {

constexpr std::string_view kFloorFile = "oldest-key-";
constexpr storage::Lane kLane = storage::Lane::kPreparation;

}  // namespace

KeyFloor::KeyFloor(storage::Disk& disk, const storage::Owner& owner, const seal::Keyring& keyring)
    : disk_(disk) {
  for (const std::string& file : disk.files()) {
    if (!file.starts_with(kFloorFile)) continue;
    seal::Epoch epoch = 0;
    std::from_chars(file.data() + kFloorFile.size(), file.data() + file.size(), epoch);
    oldest_ = std::max(oldest_, epoch);
  }
  if (keyring.keys.front().epoch >= oldest_) return;
  std::ignore = take_inventory(disk, owner);  // Which has a better error for another cluster's.
  throw Error(
      "the cluster key file is an old copy: it has key {}, and {} says that all below {} were "
      "retired; put back the newest",
      keyring.keys.front().epoch, disk.name(), oldest_);
}

void KeyFloor::follow(const seal::Keyring& keyring) {
  if (keyring.keys.front().epoch <= oldest_) return;
  oldest_ = keyring.keys.front().epoch;
  write_ = disk_.submit(
      kLane, {.file = fmt::format("{}{}", kFloorFile, oldest_), .sync = storage::Sync::kWholeFile});
}

bool KeyFloor::covers(const seal::Keyring& keyring) const {
  return keyring.keys.front().epoch <= oldest_ && disk_.finished(kLane) >= write_;
}

}  // namespace tidelock::server
