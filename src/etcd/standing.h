#pragma once

#include <deque>

#include "etcd/cluster.h"
#include "etcd/mirror.h"

namespace tidelock::etcd {

// Whether the front is fit to serve. It counts time in ticks of the core, so a front that was
// paused does not take its own silence for the cluster's.
class Standing {
 public:
  enum class State : std::uint8_t {
    kCurrent,
    kLoading,  // The cluster answers, but the mirror is behind it.
    kCutOff,
    kDenied,  // The cluster refuses the key, or lacks the space.
  };
  enum class Need : bool { kCluster, kMirror };

  // `on_change` runs whenever a refusal may have begun, or may have lasted.
  Standing(Cluster& cluster, std::function<void()> on_change);

  void start() { timer_.set(Cluster::now() + tick_length_); }

  void note_answer() { heard_at_ = ticks_; }
  void note_denial(const Status* denial);
  void note_space_at(Revision revision);  // What a poll has found. It ends a denial.
  void note_mirror_at(Revision revision);

  [[nodiscard]] State state() const;
  // Null if a call with that need can be served.
  [[nodiscard]] const Status* refusal(Need need) const;
  // Whether it is denied, or has not been current for a whole --timeout.
  [[nodiscard]] bool has_given_up() const;

 private:
  void tick(Instant now);
  void probe();

  Cluster& cluster_;
  std::function<void()> on_change_;
  Duration tick_length_;
  client::Timer timer_{cluster_.schedule(), [this](Instant now) { tick(now); }};

  std::uint64_t ticks_ = 0;
  std::uint64_t heard_at_ = 0;
  std::uint64_t current_at_ = 0;  // The mirror has all that the space had then.
  std::deque<std::pair<std::uint64_t, Revision>> unreached_;  // One poll of each tick.
  const Status* denial_ = nullptr;
  bool is_probing_ = false;
};

}  // namespace tidelock::etcd
