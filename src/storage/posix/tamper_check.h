#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <exception>
#include <mutex>
#include <optional>
#include <thread>

#include "storage/disk.h"
#include "storage/posix/directory.h"
#include "storage/posix/page_buffer.h"

namespace tidelock::storage {

// Notices when another program has changed the files, so that a restart would not find what has
// been synced. It has a thread of its own, so that no write waits for it.
//
// A file that is overwritten in place keeps its inode and its size. So the thread also reads back
// two pages that the WAL wrote lately, which an older copy cannot have.
class TamperCheck {
 public:
  explicit TamperCheck(const Directory& directory);
  ~TamperCheck();

  // For each of the WAL's writes, before it begins.
  void note_write(const DiskWrite& write, Ticket ticket);
  void note_finished(Ticket ticket) { finished_.store(ticket, std::memory_order_release); }
  void require_intact() const;  // Throws an Error, for ever, once it has found a change.

 private:
  // A full page, which does not change until its file is reused.
  struct Sample {
    Ticket ticket;
    std::string file;
    std::uint64_t offset = 0;
    Bytes page;
  };

  void run();
  [[nodiscard]] bool sleep();  // Returns false once it is time to stop.
  void read_back_samples();
  [[nodiscard]] bool differs_on_disk(const Sample& sample);

  const Directory& directory_;
  PageBuffer buffer_;
  std::atomic<Ticket> finished_{};
  std::atomic<bool> failed_ = false;
  std::exception_ptr failure_;  // Set before failed_.

  std::mutex mutex_;  // For the next four. It is never held during a system call on a file.
  std::condition_variable stopped_;
  bool stopping_ = false;
  std::optional<Sample> next_;  // Its write may not have finished.
  std::deque<Sample> samples_;

  std::thread thread_;
};

}  // namespace tidelock::storage
