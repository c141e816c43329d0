#include "etcd/standing.h"

namespace tidelock::etcd {
namespace {

constexpr std::uint64_t kTicksPerTimeout = 20;
// A second, by default. That outlasts a failover, and leaves a lease of 5 s the time to move.
constexpr std::uint64_t kPatience = kTicksPerTimeout / 5;

}  // namespace

Standing::Standing(Cluster& cluster, std::function<void()> on_change)
    : cluster_(cluster),
      on_change_(std::move(on_change)),
      tick_length_(std::max<Duration>(cluster.timeout(), 1s) / kTicksPerTimeout) {}

void Standing::note_denial(const Status* denial) {
  denial_ = denial;
  on_change_();
}

void Standing::note_space_at(Revision revision) {
  denial_ = nullptr;
  if (unreached_.empty() || unreached_.back().first < ticks_) {
    unreached_.emplace_back(ticks_, revision);
  }
}

void Standing::note_mirror_at(Revision revision) {
  for (; !unreached_.empty() && unreached_.front().second <= revision; unreached_.pop_front()) {
    current_at_ = unreached_.front().first;
  }
}

Standing::State Standing::state() const {
  if (denial_ != nullptr) return State::kDenied;
  if (ticks_ > heard_at_ + kPatience) return State::kCutOff;
  return ticks_ > current_at_ + kPatience ? State::kLoading : State::kCurrent;
}

const Status* Standing::refusal(Need need) const {
  const State now = state();
  if (now == State::kCurrent || (now == State::kLoading && need == Need::kCluster)) return nullptr;
  return now == State::kDenied ? denial_ : &error::kNoLeader;
}

bool Standing::has_given_up() const {
  return denial_ != nullptr || ticks_ > current_at_ + kTicksPerTimeout;
}

void Standing::tick(Instant now) {
  if (cluster_.reader().is_closing()) return;
  timer_.set(now + tick_length_);
  if (++ticks_ >= heard_at_ + kPatience / 2) probe();
  if (state() == State::kCutOff) {
    std::ignore =
        cluster_.refuse(error::kNoLeader, cluster_.reader().explain_silence(false).message);
  } else if (state() == State::kLoading) {
    std::ignore = cluster_.refuse(error::kNoLeader, "this front is still loading the space");
  }
  on_change_();
}

// An overloaded cluster puts renewals before polls, and a front that can renew is not cut off. No
// anchor has this id.
void Standing::probe() {
  if (std::exchange(is_probing_, true)) return;
  cluster_.write(
      [](const auto& port, const Bytes& space, Instant now, auto on_reply) {
        port.write(leases::RecordWrite{space, leases::RecordWrite::RenewAnchors{{{0}}}}, now,
                   on_reply);
      },
      [this](const client::Reply& reply) {
        is_probing_ = false;
        if (reply.outcome == client::Outcome::kDone) note_answer();
      });
}

}  // namespace tidelock::etcd
