#pragma once

#include <cstdint>
#include <future>
#include <optional>

#include "base/time.h"
#include "storage/posix/directory.h"
#include "storage/posix/read_threads.h"

namespace tidelock::storage {

// The free bytes on a directory's volume. It asks in the background, since a file system may take
// as long over that as over a write.
class FreeSpace {
 public:
  explicit FreeSpace(const Directory& directory);

  void refresh(ReadThreads& threads, Instant now);  // Cheap: it asks once a second at most.
  // Nothing if the file system does not say.
  [[nodiscard]] std::optional<std::uint64_t> bytes() const { return bytes_; }

 private:
  const Directory& directory_;
  std::optional<std::uint64_t> bytes_;
  std::future<std::optional<std::uint64_t>> answer_;
  Instant next_at_;
};

}  // namespace tidelock::storage
