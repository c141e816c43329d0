// What is behind a tidelock_call and a tidelock_queue.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "api/calls.h"
#include "tidelock/tidelock.h"

namespace tidelock::capi {

class Queue {
 public:
  void push(std::uint64_t tag);
  [[nodiscard]] std::size_t take(std::span<std::uint64_t> tags);
  [[nodiscard]] int fd() const { return waker_.fd(); }
  [[nodiscard]] bool inherited() const { return fork_.in_child(); }

 private:
  net::ForkDetector fork_;
  net::Waker waker_;  // Readable exactly while there are tags.
  std::mutex mutex_;
  std::deque<std::uint64_t> tags_;  // At most one for each call.
};

// One read of a watch.
struct WatchStep {
  Changes changes;
  bool more = false;
};

struct Done {};

struct Warning {
  std::string text;
};

}  // namespace tidelock::capi

struct tidelock_queue {  // NOLINT(readability-identifier-naming)
  std::shared_ptr<tidelock::capi::Queue> queue = std::make_shared<tidelock::capi::Queue>();
};

struct tidelock_mirror {  // NOLINT(readability-identifier-naming)
  std::shared_ptr<tidelock::api::Engine> engine;
  tidelock::Mirror mirror;
};

// The program and the operation each have a share. The last of them gives back what was not taken.
struct tidelock_call {  // NOLINT(readability-identifier-naming)
 public:
  using Pointer = std::shared_ptr<tidelock_call>;

  // The program's share lasts until free().
  [[nodiscard]] static Pointer make(std::shared_ptr<tidelock::api::Engine> engine);
  explicit tidelock_call(std::shared_ptr<tidelock::api::Engine> engine)
      : engine_(std::move(engine)) {}
  tidelock_call(const tidelock_call&) = delete;
  tidelock_call& operator=(const tidelock_call&) = delete;
  ~tidelock_call();

  // For the operation, once.
  template <class T>
  void finish(tidelock::Result<T> result) {
    result ? keep(std::move(result).value()) : keep(result.failure());
    announce();
  }
  // `stop` runs on the engine's core if the program frees the call before it has ended, or with a
  // lease or a ticket that it has neither taken nor declined.
  void when_abandoned(tidelock::api::Engine::Job stop) { stop_ = std::move(stop); }
  [[nodiscard]] std::shared_ptr<tidelock::api::Waiting> stopper();  // It is stopped in that case.
  void forbid_declining() { may_be_declined_ = false; }

  // For the program.
  [[nodiscard]] const tidelock_result* wait(std::int64_t timeout_ms);
  void notify(std::shared_ptr<tidelock::capi::Queue> queue, std::uint64_t tag);
  [[nodiscard]] std::optional<tidelock::Lease> take_lease(std::size_t index);
  [[nodiscard]] std::optional<tidelock::Handle> take_ticket();
  [[nodiscard]] std::unique_ptr<tidelock_mirror> take_mirror();
  void free();

 private:
  // The bits of `progress_`, which is also a futex.
  static constexpr std::uint32_t kEnded = 1;
  static constexpr std::uint32_t kHasSleeper = 2;
  static constexpr std::uint32_t kHasQueue = 4;

  void keep(const tidelock::Failure& failure);
  void keep(tidelock::Lease lease);
  void keep(std::vector<tidelock::Lease> leases);
  void keep(tidelock::Handle ticket) { ticket_ = ticket; }
  void keep(tidelock::Clock::time_point safe_until);
  void keep(tidelock::NameInfo info) { keep(tidelock::Page{.names = {std::move(info)}}); }
  void keep(tidelock::Page page);
  void keep(tidelock::Gang gang);
  void keep(tidelock::Validity validity);
  void keep(tidelock::Revocation revocation);
  void keep(tidelock::capi::WatchStep step);
  void keep(tidelock::Mirror mirror) { mirror_ = std::move(mirror); }
  void keep(tidelock::Snapshot snapshot);
  void keep(tidelock::MirrorUpdate update);
  void keep(tidelock::Revision revision) { result_.through = revision; }
  void keep(tidelock::capi::Warning warning);
  void keep(tidelock::CordonState state);
  void keep(tidelock::Committed committed);
  void keep(tidelock::Records list);
  void keep(tidelock::RecordChanges step) {
    keep(tidelock::Records{std::move(step.changes), step.through});
  }
  void keep(tidelock::Released) {}
  void keep(tidelock::HandedOff) {}
  void keep(tidelock::ValueSet) {}
  void keep(tidelock::Fenced) {}
  void keep(tidelock::capi::Done) {}
  void limit_renewals_until_collected(tidelock::detail::LeaseState& lease);
  void announce();
  [[nodiscard]] bool has_winnings();
  [[nodiscard]] bool ended() const { return (progress_ & kEnded) != 0; }

  std::shared_ptr<tidelock::api::Engine> engine_;
  Pointer programs_share_;
  tidelock::api::Engine::Job stop_;
  std::atomic<std::uint32_t> progress_ = 0;
  bool may_be_declined_ = true;
  std::atomic<bool> is_seen_ = false;             // The program has been shown the result.
  std::shared_ptr<tidelock::capi::Queue> queue_;  // Set before kHasQueue.
  std::uint64_t tag_ = 0;
  // The call reports to a queue, and no lease has been taken from it.
  std::shared_ptr<std::atomic<bool>> awaits_loop_ = std::make_shared<std::atomic<bool>>(false);

  // All set before kEnded. `result_` points into the others.
  tidelock_result result_{.message = ""};
  std::string message_;
  tidelock::Page page_;
  std::vector<tidelock::Change> changes_;
  std::vector<tidelock_name_info> name_views_;
  std::vector<tidelock_holder> holder_views_;
  std::vector<tidelock_waiter> waiter_views_;
  tidelock::Gang gang_;
  std::vector<tidelock_member> member_views_;
  std::vector<tidelock_change> change_views_;
  std::vector<tidelock::Record> records_;
  std::vector<tidelock_record> record_views_;

  std::mutex winnings_mutex_;  // Guards the rest, once the call has ended.
  std::optional<tidelock::Mirror> mirror_;
  std::vector<std::optional<tidelock::Lease>> leases_;
  std::optional<tidelock::Handle> ticket_;
  bool is_collected_ = false;
};

namespace tidelock::capi {

// Gives the program a call that ends as `pending` does.
template <class T>
tidelock_call* follow(const tidelock_call::Pointer& call, Pending<T> pending) {
  pending.then([call](Result<T> result) { call->finish(std::move(result)); });
  return call.get();
}

template <class T>
tidelock_call* follow(std::shared_ptr<api::Engine> engine, Pending<T> pending) {
  return follow(tidelock_call::make(std::move(engine)), std::move(pending));
}

}  // namespace tidelock::capi
