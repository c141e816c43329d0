// How the sequencer's threads hand each other work: without locks, and with few wake-ups.
#pragma once

#include <boost/lockfree/spsc_queue.hpp>

#include <atomic>
#include <cstddef>
#include <deque>
#include <utility>

#include "base/check.h"
#include "net/poller.h"
#include "wire/codec.h"

namespace tidelock::server {

// Wakes a thread, but only if it has said that it is about to sleep.
class Bell {
 public:
  void ring() {
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (listening_.load(std::memory_order_relaxed) && listening_.exchange(false)) waker_.wake();
  }

  // The sleeper must look at its mailboxes once more after this.
  void listen() {
    listening_.store(true, std::memory_order_relaxed);
    std::atomic_thread_fence(std::memory_order_seq_cst);
  }
  void stop_listening() { listening_.store(false, std::memory_order_relaxed); }

  [[nodiscard]] const net::Waker& waker() const { return waker_; }

 private:
  alignas(64) std::atomic<bool> listening_ = false;
  net::Waker waker_;
};

// Carries letters from one thread to one other, a batch at a time.
template <class Letter>
class Mailbox {  // NOLINT(clang-analyzer-optin.performance.Padding): each thread has its own lines.
 public:
  explicit Mailbox(Bell& readers_bell) : bell_(&readers_bell) {}

  // For the writer, when another thread becomes the reader.
  void set_readers_bell(Bell& bell) { bell_ = &bell; }

  // For the writer. False if the reader is too far behind.
  [[nodiscard]] bool put(const Letter& letter) {
    if (unposted_.size() >= kBundle) {
      if (bundles_.size() == kMostBundles) return false;
      if (!bundles_.empty() || !push(unposted_)) bundles_.push_back(std::exchange(unposted_, {}));
    }
    wire::put(unposted_, letter);
    return true;
  }

  // For the writer: lets the reader see what was put. What the ring has no room for stays with the
  // writer until a later post().
  void post() {
    while (!bundles_.empty() && push(bundles_.front())) bundles_.pop_front();
    if (bundles_.empty() && !unposted_.empty()) push(unposted_);
  }

  // For the reader.
  [[nodiscard]] bool has_letters() const { return queue_.read_available() > 0; }

  // For the reader. Views in a letter last until the next call. False if there was none.
  bool read(std::invocable<Letter&> auto use) {
    taken_.resize(queue_.read_available());
    if (taken_.empty()) return false;
    queue_.pop(taken_.data(), taken_.size());
    check(wire::decode_each<Letter>(taken_, use), "letters are posted whole");
    return true;
  }

 private:
  // In bytes. The ring holds only 10 ms of long answers, and a lost answer is executed again.
  static constexpr std::size_t kCapacity = 1 << 20;
  static constexpr std::size_t kBundle = 64 << 10;
  static constexpr std::size_t kMostBundles = 256;

  bool push(Bytes& letters) {
    if (letters.size() > room_) room_ = queue_.write_available();
    if (letters.size() > room_) return false;
    room_ -= queue_.push(letters.data(), letters.size());
    letters.clear();
    bell_->ring();
    return true;
  }

  boost::lockfree::spsc_queue<char> queue_{kCapacity};
  alignas(64) Bytes unposted_;
  Bell* bell_;
  std::deque<Bytes> bundles_;     // Older than `unposted_`.
  std::size_t room_ = kCapacity;  // At least.
  alignas(64) Bytes taken_;
};

}  // namespace tidelock::server
