#include "storage/posix/ring_writer.h"

#include <fcntl.h>

#include <cerrno>
#include <utility>

namespace tidelock::storage {
namespace {

constexpr std::size_t kMaxWrite = 256 << 10;  // More would hold up the caller.

}  // namespace

RingWriter::RingWriter(const Directory& directory, const net::Waker& waker)
    : directory_(directory) {
  has_ring_ = io_uring_queue_init(1, &ring_, 0) == 0;
  const int held = directory.lock().get();
  usable_ = has_ring_ && io_uring_register_eventfd(&ring_, waker.fd()) == 0 &&
            io_uring_register_files(&ring_, &held, 1) == 0;
}

RingWriter::~RingWriter() {
  if (!has_ring_) return;
  io_uring_cqe* completion = nullptr;
  while (!in_flight_.empty() && io_uring_wait_cqe(&ring_, &completion) == -EINTR) {
  }
  io_uring_unregister_files(&ring_);
  io_uring_queue_exit(&ring_);
}

bool RingWriter::start(const DiskWrite& write) {
  if (!usable_ || write.sync != Sync::kThisWrite || write.bytes.size() > kMaxWrite) return false;
  if (write.file != file_ && !open(write.file)) return false;
  const ByteView bytes = buffer_.hold(write.bytes);
  offset_ = static_cast<off_t>(write.offset);
  // Its checks would hold up the caller.
  if (directory_.reaches_end(file_, offset_ + std::ssize(bytes))) return false;
  io_uring_prep_write(io_uring_get_sqe(&ring_), descriptor_.get(), bytes.data(), bytes.size(),
                      write.offset);
  usable_ = io_uring_submit(&ring_) == 1;
  if (usable_) in_flight_ = bytes;
  return usable_;
}

RingWriter::Progress RingWriter::progress() {
  io_uring_cqe* completion = nullptr;
  if (io_uring_peek_cqe(&ring_, &completion) != 0) return Progress::kBusy;
  const int result = completion->res;
  // These two say that the kernel would not try. Any other error stays in the ring for good.
  if (result < 0 && result != -EINVAL && result != -EAGAIN) {
    directory_.fail_to_write(file_, -result);
  }
  io_uring_cqe_seen(&ring_, completion);
  const ByteView pages = std::exchange(in_flight_, {});
  if (std::cmp_not_equal(result, pages.size())) return Progress::kGivenUp;
  directory_.note_write(file_, offset_, pages);
  return Progress::kDone;
}

bool RingWriter::open(const std::string& file) {
  const int fd = directory_.try_open(file, O_WRONLY | O_DSYNC | O_DIRECT);
  if (fd < 0) return false;
  descriptor_ = net::Descriptor(fd, "open a segment");
  file_ = file;
  return true;
}

}  // namespace tidelock::storage
