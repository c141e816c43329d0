#include "storage/posix/free_space.h"

#include <sys/statvfs.h>

#include <utility>

namespace tidelock::storage {
namespace {

constexpr Duration kMeasureEvery = 1s;

// A file system without a size, such as ramfs, reports no blocks at all.
std::optional<std::uint64_t> measure(const Directory& directory) {
  struct statvfs volume {};
  if (::fstatvfs(directory.lock().get(), &volume) != 0 || volume.f_blocks == 0) return std::nullopt;
  return std::uint64_t{volume.f_bavail} * volume.f_frsize;
}

}  // namespace

FreeSpace::FreeSpace(const Directory& directory)
    : directory_(directory), bytes_(measure(directory)) {}

void FreeSpace::refresh(ReadThreads& threads, Instant now) {
  if (answer_.valid()) {
    if (answer_.wait_for(0s) == std::future_status::ready) bytes_ = answer_.get();
  } else if (now >= next_at_) {
    next_at_ = now + kMeasureEvery;
    std::packaged_task<std::optional<std::uint64_t>()> task(
        [&directory = directory_] { return measure(directory); });
    answer_ = task.get_future();
    threads.submit(std::packaged_task<void()>(std::move(task)));
  }
}

}  // namespace tidelock::storage
