#pragma once

#include <functional>
#include <future>
#include <thread>

#include "base/bytes.h"
#include "base/time.h"

namespace tidelock::server {

// Makes the first snapshot of a new history on a thread of its own. With many records that takes
// longer than an order lasts, and the replica must go on answering meanwhile.
class FirstSnapshotBuild {
 public:
  explicit FirstSnapshotBuild(std::function<Bytes()> make);
  FirstSnapshotBuild(const FirstSnapshotBuild&) = delete;
  FirstSnapshotBuild& operator=(const FirstSnapshotBuild&) = delete;
  ~FirstSnapshotBuild() { thread_.join(); }

  [[nodiscard]] bool is_done() const { return made_.wait_for(0s) == std::future_status::ready; }
  [[nodiscard]] const Bytes& snapshot() const { return made_.get(); }  // Once it is done.
  // The CPU time that it has taken since the last call, as a measure of its progress.
  [[nodiscard]] Duration take_cpu_time();

 private:
  std::packaged_task<Bytes()> task_;
  std::shared_future<Bytes> made_;
  std::thread thread_;
  Duration taken_{};
};

}  // namespace tidelock::server
