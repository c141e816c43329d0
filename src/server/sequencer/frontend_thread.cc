#include "server/sequencer/frontend_thread.h"

#include <pthread.h>

#include <algorithm>

#include "net/clock.h"

namespace tidelock::server {
namespace {

constexpr std::uint64_t kBellToken = nopaxos::kMaxFrontendThreads;  // Others are frontends.

}  // namespace

FrontendThread::FrontendThread(std::uint8_t number, std::deque<HostedFrontend>& frontends,
                               std::deque<Bell>& bells)
    : number_(number), frontends_(frontends), bells_(bells) {
  poller_.watch(bell_.waker().fd(), kBellToken);
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

FrontendThread::~FrontendThread() {
  thread_.request_stop();
  bell_.waker().wake();
}

void FrontendThread::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "frontend");
  while (!stop.stop_requested()) {
    follow_assignments();
    serve(wait());
  }
}

// Our last turn may have brought a frontend's deadline forward, after its next thread had read it.
void FrontendThread::follow_assignments() {
  for (std::size_t number = 0; number < frontends_.size(); ++number) {
    HostedFrontend& frontend = frontends_[number];
    const auto known = std::ranges::find(ours_, number);
    if (frontend.is_assigned_to(number_) == (known != ours_.end())) continue;
    if (known == ours_.end()) {
      ours_.push_back(number);
      poller_.watch(frontend.fd(), number);
    } else {
      ours_.erase(known);
      poller_.forget(frontend.fd());
      bells_[frontend.first_thread()].waker().wake();
    }
  }
}

FrontendThread::Set FrontendThread::wait() {
  bell_.listen();
  Instant deadline = kNever;
  bool has_letters = false;
  for (const std::uint8_t number : ours_) {
    deadline = std::min(deadline, frontends_[number].deadline());
    has_letters |= frontends_[number].downstream().has_letters();
  }
  if (has_letters) bell_.stop_listening();
  Set readable;
  for (const net::Ready ready : poller_.wait_until(has_letters ? Instant{} : deadline)) {
    ready.token == kBellToken ? bell_.waker().clear() : void(readable.set(ready.token));
  }
  bell_.stop_listening();
  return readable;
}

void FrontendThread::serve(const Set& readable) {
  const Instant began = net::now();
  bool has_new_calls = false;
  bool has_open_calls = false;
  bool stamps = false;
  for (const std::uint8_t number : ours_) {
    HostedFrontend& hosted = frontends_[number];
    // If another thread has its turn, whatever that leaves will end our next wait.
    if (readable[number] || hosted.downstream().has_letters() || began >= hosted.deadline()) {
      worked_.store(time_worked() + hosted.try_to_take_turn(), std::memory_order_relaxed);
    }
    // An answer from another process takes too long to be worth spinning for.
    has_new_calls |= hosted.last_call_at() >= began && hosted.is_beside_sequencer();
    has_open_calls |= hosted.has_open_calls();
    stamps |= hosted.is_beside_sequencer();
  }
  // Clients come to a standby when the sequencer is slow, perhaps for lack of these very cores.
  poller_.set_idling(stamps ? net::Poller::Idling::kSpinWhenBusy : net::Poller::Idling::kSleep);
  if (has_new_calls) poller_.expect(began);
  if (!has_open_calls) poller_.expect_nothing();
}

}  // namespace tidelock::server
