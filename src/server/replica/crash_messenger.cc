#include "server/replica/crash_messenger.h"

#include <algorithm>
#include <ctime>

#include "base/background_thread.h"
#include "base/error.h"
#include "net/clock.h"
#include "net/poller.h"
#include "server/operator_port.h"

namespace tidelock::server {

CrashMessenger::CrashMessenger(const Setup& setup) : setup_(setup) {
  ::sem_init(&asked_, 0, 0);
  ::sem_init(&done_, 0, 0);
  thread_ = start_background_thread([this] {
    while (::sem_wait(&asked_) != 0) continue;
    try {
      if (slot_ != 0) deliver({setup_.self().index, {slot_}});
    } catch (const Error&) {  // It has no socket. The log still has the crash.
    }
    ::sem_post(&done_);
  });
}

CrashMessenger::~CrashMessenger() {
  ::sem_post(&asked_);
  thread_.join();
  ::sem_destroy(&asked_);
  ::sem_destroy(&done_);
}

void CrashMessenger::tell(nopaxos::Slot slot) {
  slot_ = slot.value;
  ::sem_post(&asked_);
  timespec limit{};
  ::clock_gettime(CLOCK_MONOTONIC, &limit);
  const Duration end = Duration(limit.tv_nsec) + kPatience;
  limit = {limit.tv_sec + end / 1s, (end % 1s).count()};
  // It posts again, for another thread that crashes, or a second report by this one.
  if (::sem_clockwait(&done_, CLOCK_MONOTONIC, &limit) == 0) ::sem_post(&done_);
}

// A sequencer takes an order only with the challenge that its first answer brings.
void CrashMessenger::deliver(const Crash& crash) const {
  constexpr Duration kRepeatAfter = 10ms;
  OperatorPort port(setup_.config, setup_.keys, {}, {}, kPatience / 2);
  net::Poller poller;
  poller.watch(port.socket().fd(), 0);
  bool is_heard = false;
  for (const Instant end = net::now() + kPatience; !is_heard && net::now() < end;) {
    for (const Member member : members_of(setup_.config)) {
      if (member.role == Member::Role::kSequencer)
        port.send(node_of(member), {.body = Inquire{.crash = crash}});
    }
    std::ignore = poller.wait_until(net::now() + kRepeatAfter);
    port.drain([&](std::uint8_t /*index*/, const Numbered<Report>& report) {
      const auto* sequencer = std::get_if<SequencerReport>(&report.body);
      if (sequencer == nullptr) return;
      is_heard = is_heard || std::ranges::any_of(sequencer->crashes, [&](const Crash& noted) {
                   return noted.replica == crash.replica && noted.slot == crash.slot;
                 });
    });
  }
}

}  // namespace tidelock::server
