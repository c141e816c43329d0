#pragma once

#include <liburing.h>

#include <cstdint>
#include <string>

#include "net/descriptor.h"
#include "net/poller.h"
#include "storage/posix/directory.h"
#include "storage/posix/page_buffer.h"

namespace tidelock::storage {

// Hands one small synced write at a time to the kernel, through io_uring. That is a third quicker
// than a thread, which has to be woken to begin, to flush and to report.
class RingWriter {
 public:
  enum class Progress : std::uint8_t { kBusy, kDone, kGivenUp };

  // The kernel holds the directory's lock until it is done writing, even after this process has
  // died.
  RingWriter(const Directory& directory, const net::Waker& waker);
  RingWriter(const RingWriter&) = delete;
  RingWriter& operator=(const RingWriter&) = delete;
  ~RingWriter();

  // False if the write needs a thread: it is large, it reaches the end of its file, or io_uring is
  // not allowed.
  [[nodiscard]] bool start(const DiskWrite& write);
  // Of the write that was started. Throws an Error, at every call, if the disk failed it.
  [[nodiscard]] Progress progress();

 private:
  [[nodiscard]] bool open(const std::string& file);

  const Directory& directory_;
  io_uring ring_{};
  bool has_ring_ = false;
  bool usable_ = false;
  std::string file_;  // The one that is open.
  net::Descriptor descriptor_;
  PageBuffer buffer_;
  ByteView in_flight_;
  off_t offset_ = 0;  // Of that write, in its file.
};

}  // namespace tidelock::storage
