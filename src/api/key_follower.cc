#include "api/key_follower.h"

#include <condition_variable>
#include <mutex>
#include <utility>

namespace tidelock::api {

// The thread has a share of this, since it may outlive the KeyFollower.
struct KeyFollower::Shared {
  std::mutex mutex;  // Guards the rest, and is never held during I/O.
  std::condition_variable changed;
  std::optional<seal::PrincipalKey> new_key;
  bool reading = false;
  bool stopping = false;
};

KeyFollower::KeyFollower(seal::PrincipalKeyWatch file)
    : shared_(std::make_shared<Shared>()), thread_(follow, shared_, std::move(file)) {}

KeyFollower::~KeyFollower() {
  std::unique_lock lock(shared_->mutex);
  shared_->stopping = true;
  shared_->changed.notify_all();
  const bool hung = !shared_->changed.wait_for(lock, 100ms, [this] { return !shared_->reading; });
  lock.unlock();
  hung ? thread_.detach() : thread_.join();
}

std::optional<seal::PrincipalKey> KeyFollower::take_new_key() {
  const std::scoped_lock lock(shared_->mutex);
  return std::exchange(shared_->new_key, std::nullopt);
}

void KeyFollower::follow(const std::shared_ptr<Shared>& shared, seal::PrincipalKeyWatch file) {
  constexpr Duration kInterval = seal::PrincipalKeyWatch::kInterval;
  std::unique_lock lock(shared->mutex);
  for (Instant poll_time;; poll_time += kInterval) {  // So that every poll is due.
    if (shared->changed.wait_for(lock, kInterval, [&] { return shared->stopping; })) return;
    shared->reading = true;
    lock.unlock();
    const bool replaced = file.poll(poll_time);
    lock.lock();
    shared->reading = false;
    if (replaced) shared->new_key = file.key();
    shared->changed.notify_all();
  }
}

}  // namespace tidelock::api
