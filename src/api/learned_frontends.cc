#include "api/learned_frontends.h"

#include <pthread.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <string>
#include <utility>

#include "api/setup.h"

namespace tidelock::api {
namespace {

// A forked child may make clients of its own, so no other thread may hold this lock at the fork.
std::unique_lock<std::mutex> lock_all() {
  static std::mutex mutex;
  [[maybe_unused]] static const int registered =
      ::pthread_atfork([] { mutex.lock(); }, [] { mutex.unlock(); }, [] { mutex.unlock(); });
  return std::unique_lock(mutex);
}

}  // namespace

std::shared_ptr<LearnedFrontends> LearnedFrontends::of(const config::Config& config) {
  std::string names;
  for (const auto& name : frontend_names(config)) names += name.text() + ' ';

  const std::unique_lock lock = lock_all();
  // It is never destroyed, since a thread may make a client while the process exits.
  static auto& by_names = *new std::map<std::string, std::weak_ptr<LearnedFrontends>>;
  std::erase_if(by_names, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr learned = by_names[names].lock();
  if (!learned) by_names[names] = learned = std::make_shared<LearnedFrontends>();
  return learned;
}

void LearnedFrontends::set_from_cluster(std::vector<nopaxos::Endpoint> frontends) {
  replace(from_cluster_, std::move(frontends));
}

void LearnedFrontends::set_from_file(std::vector<nopaxos::Endpoint> frontends) {
  replace(from_file_, std::move(frontends));
}

// Each client hears of the frontends in an order of its own.
void LearnedFrontends::replace(std::vector<nopaxos::Endpoint>& list,
                               std::vector<nopaxos::Endpoint> frontends) {
  const std::unique_lock lock = lock_all();
  if (!std::ranges::is_permutation(list, frontends)) ++edition_;
  list = std::move(frontends);
}

std::vector<nopaxos::Endpoint> LearnedFrontends::all() const {
  const std::unique_lock lock = lock_all();
  std::vector all = from_cluster_;
  all.insert(all.end(), from_file_.begin(), from_file_.end());
  return all;
}

}  // namespace tidelock::api
