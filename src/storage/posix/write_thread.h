#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>

#include "base/time.h"
#include "net/poller.h"
#include "storage/posix/file_writer.h"

namespace tidelock::storage {

// Does writes in order. Whatever is still queued when it is destroyed is dropped, as in a crash.
class WriteThread {
 public:
  using Pause = std::function<Duration(const DiskWrite&)>;  // How long to wait before this write.

  WriteThread(const char* name, const Directory& directory, Pause pause, const net::Waker& waker);
  ~WriteThread();

  Ticket submit(DiskWrite write);
  [[nodiscard]] Ticket finished() const;  // Throws what made a write fail.

 private:
  void run();
  [[nodiscard]] std::optional<DiskWrite> next();  // Nothing when it is time to stop.

  FileWriter writer_;
  Pause pause_;
  const net::Waker& waker_;
  Ticket submitted_;
  std::atomic<Ticket> finished_{};
  std::atomic<bool> failed_ = false;
  std::exception_ptr failure_;  // Set before `failed_`.

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<DiskWrite> queue_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace tidelock::storage
