// Harm to a data directory that no process is using.
#pragma once

#include <filesystem>

#include "audit/recorder/dice.h"

namespace tidelock::audit {

// Flips bits in, zeroes part of, shortens or deletes some of its files.
void damage_files(const std::filesystem::path& folder, Dice& dice);

// Keeps this process's mounts to itself and its children. False if it may not mount. Call it before
// any thread starts.
bool make_mounts_private();

// While this lives, the folder's files are on a file system with no space left.
class FullDisk {
 public:
  explicit FullDisk(const std::filesystem::path& folder);
  FullDisk(const FullDisk&) = delete;
  ~FullDisk();

 private:
  std::filesystem::path folder_;
  std::filesystem::path spare_;
};

}  // namespace tidelock::audit
