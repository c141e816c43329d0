#include "net/sending_thread.h"

#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

#include "base/background_thread.h"
#include "base/check.h"

namespace tidelock::net {
namespace {

// std::atomic's own wait yields before it sleeps, which costs milliseconds on a busy core.
void sleep_while(const std::atomic<std::uint32_t>& word, std::uint32_t value) {
  while (word.load(std::memory_order_acquire) == value) {
    ::syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, value, nullptr);
  }
}

void count_and_wake(std::atomic<std::uint32_t>& word) {
  ++word;
  ::syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, 1);
}

}  // namespace

SendingThread::SendingThread(const UdpSocket& socket)
    : ring_(kDepth, GsoBatches(socket)), thread_(start_background_thread([this] { run(); })) {}

SendingThread::~SendingThread() {
  sleep_while(sent_, given_ - kDepth);
  count_and_wake(given_);
  thread_.join();
}

void SendingThread::send(GsoBatches& gso_batches) {
  check(gso_batches.stored() > 0, "only the last batch is empty");
  sleep_while(sent_, given_ - kDepth);
  std::swap(gso_batches, ring_[given_ % kDepth]);
  count_and_wake(given_);
}

void SendingThread::run() {
  ::pthread_setname_np(::pthread_self(), "sender");
  for (std::uint32_t next = 0;; ++next) {
    sleep_while(given_, next);
    GsoBatches& gso_batches = ring_[next % kDepth];
    if (gso_batches.stored() == 0) return;
    gso_batches.send();
    count_and_wake(sent_);
  }
}

}  // namespace tidelock::net
