#include "storage/posix/tamper_check.h"

#include <pthread.h>

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace tidelock::storage {
namespace {

constexpr Duration kInterval = 100ms;
constexpr unsigned kChecksPerReadBack = 5;  // Only reading back costs the disk anything.
// With two, the last sample from before an overwrite is still read after it.
constexpr std::size_t kSamples = 2;

}  // namespace

TamperCheck::TamperCheck(const Directory& directory)
    : directory_(directory), thread_([this] { run(); }) {
  ::pthread_setname_np(thread_.native_handle(), "tamper-check");
}

TamperCheck::~TamperCheck() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  stopped_.notify_one();
  thread_.join();
}

void TamperCheck::note_write(const DiskWrite& write, Ticket ticket) {
  const auto is_reused = [&](const Sample& sample) {
    return write.offset <= sample.offset && write.file == sample.file;
  };
  const std::lock_guard lock(mutex_);
  std::erase_if(samples_, is_reused);
  if (next_ && is_reused(*next_)) next_.reset();
  if (next_ || write.bytes.size() < kPage) return;
  next_ = {ticket, write.file, write.offset, write.bytes.substr(0, kPage)};
}

void TamperCheck::require_intact() const {
  if (failed_) std::rethrow_exception(failure_);
}

void TamperCheck::run() {
  try {
    for (unsigned checks = 1; sleep(); ++checks) {
      directory_.require_in_place();
      directory_.require_files_in_place();
      if (checks % kChecksPerReadBack == 0) read_back_samples();
    }
  } catch (const std::exception&) {
    failure_ = std::current_exception();
    failed_ = true;
  }
}

bool TamperCheck::sleep() {
  std::unique_lock lock(mutex_);
  return !stopped_.wait_for(lock, kInterval, [&] { return stopping_; });
}

void TamperCheck::read_back_samples() {
  std::unique_lock lock(mutex_);
  if (next_ && next_->ticket <= finished_.load()) {
    samples_.push_back(std::move(*next_));
    next_.reset();
    if (samples_.size() > kSamples) samples_.pop_front();
  }
  for (const Sample& sample : std::deque(samples_)) {
    lock.unlock();
    const bool differs = differs_on_disk(sample);
    lock.lock();
    // The WAL may have begun to reuse the file during the read.
    if (differs && std::ranges::count(samples_, sample.ticket, &Sample::ticket) > 0) {
      directory_.fail_as_changed(sample.file, "overwritten");
    }
  }
}

// A read that fails shows nothing.
bool TamperCheck::differs_on_disk(const Sample& sample) {
  const std::optional<ByteView> page =
      directory_.read_page(sample.file, static_cast<off_t>(sample.offset), buffer_);
  return page && *page != sample.page;
}

}  // namespace tidelock::storage
