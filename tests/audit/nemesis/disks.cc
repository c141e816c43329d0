#include "audit/nemesis/disks.h"

#include <fmt/core.h>
#include <sched.h>
#include <sys/mount.h>

#include <fstream>
#include <set>

#include "net/descriptor.h"

namespace tidelock::audit {
namespace {

namespace fs = std::filesystem;

void overwrite(const fs::path& file, std::uint64_t offset, bool with_zeros) {
  std::fstream stream(file, std::ios::in | std::ios::out | std::ios::binary);
  stream.seekg(static_cast<std::streamoff>(offset));
  const char flipped = static_cast<char>(stream.peek() ^ 4);
  stream.seekp(static_cast<std::streamoff>(offset));
  stream << (with_zeros ? std::string(512, '\0') : std::string(1, flipped));
}

}  // namespace

void damage_files(const fs::path& folder, Dice& dice) {
  create_directories(folder);
  const std::set<fs::path> files(fs::directory_iterator(folder), fs::directory_iterator{});
  const auto kind = dice.below(4);
  for (const fs::path& file : files) {
    if (dice.one_in(2) || file_size(file) == 0) continue;
    const std::uint64_t offset =
        dice.below(1 + dice.below(file_size(file)));  // Most use the start.
    if (kind == 0) {
      remove(file);
    } else if (kind == 1) {
      resize_file(file, offset);
    } else {
      overwrite(file, offset, kind == 2);
    }
  }
}

bool make_mounts_private() {
  return ::unshare(CLONE_NEWNS) == 0 &&
         ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0;
}

FullDisk::FullDisk(const fs::path& folder) : folder_(folder), spare_(folder.string() + ".spare") {
  create_directories(folder_);
  rename(folder_, spare_);
  create_directory(folder_);
  net::require(::mount("full", folder_.c_str(), "tmpfs", 0, "mode=700"), "mount a tmpfs");
  copy(spare_, folder_);
  remove_all(spare_);

  const fs::space_info room = space(folder_);
  const std::string size = fmt::format("size={}", std::max(room.capacity - room.free, 1UL));
  net::require(::mount("full", folder_.c_str(), "tmpfs", MS_REMOUNT, size.c_str()), "shrink it");
}

FullDisk::~FullDisk() {
  copy(folder_, spare_);
  net::require(::umount2(folder_.c_str(), MNT_DETACH), "unmount a tmpfs");
  rename(spare_, folder_);
}

}  // namespace tidelock::audit
