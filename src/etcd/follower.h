#pragma once

#include <map>
#include <vector>

#include "etcd/cluster.h"
#include "etcd/mirror.h"

namespace tidelock::etcd {

// Keeps the mirror up to date. It asks for the space's revision, and fetches whatever the front's
// own commits have not supplied. Its callbacks never run inside the call that is given them.
class Follower {
 public:
  struct Hooks {
    std::function<void()> on_step;  // The mirror may have advanced. Its history is still whole.
    Then on_outage;                 // The cluster has not answered, or has refused.
  };

  Follower(Cluster& cluster, Hooks hooks) : cluster_(cluster), hooks_(std::move(hooks)) {}

  // Once the mirror has every write that has been acknowledged by now. They end in order.
  void barrier(Then then);
  // Once the mirror has that revision, which the cluster has reached.
  void reach(Revision revision, Then then);
  void note(const leases::SpaceInfo& space);  // What the cluster has said.
  void wake() { timer_.set(Instant::min()); }
  void wake_after_others() { timer_.set(Cluster::now() + 1us); }

  // False from the start of each load until the mirror has caught up with the history.
  [[nodiscard]] bool is_loaded() const { return mirror_.revision() >= loaded_at_; }
  [[nodiscard]] Mirror& mirror() { return mirror_; }
  [[nodiscard]] const leases::SpaceInfo& space() const { return space_; }

 private:
  static constexpr std::uint64_t kWidestPage = 1ULL << 60;

  void step();
  void catch_up();
  void ask_for_revision();
  [[nodiscard]] Instant fill_gap(Instant now);
  void load();
  void fetch(Revision after, Revision through);
  void fetch_page(Revision after, Revision through);
  [[nodiscard]] bool has_failed(const client::Reply* failure);

  Cluster& cluster_;
  Hooks hooks_;
  Mirror mirror_;
  client::Timer timer_{cluster_.schedule(), [this](Instant) { step(); }};

  leases::SpaceInfo space_;     // Its revision and its floor are the highest that we have heard of.
  std::vector<Then> barriers_;  // Those for the next request.
  std::multimap<Revision, Then> waits_;
  bool is_asking_ = false;
  Instant ask_at_;

  Revision loaded_at_{1};  // The space's revision when the last load began.
  Revision gap_end_;
  Instant fill_at_;
  std::size_t fetching_ = 0;
  std::uint64_t page_width_ = kWidestPage;  // In revisions. It grows until a page is full.
  std::multimap<Revision, client::RecordList> pages_;  // By the revision that each follows.
  Instant fetched_at_;                                 // When a page last had a change.
  unsigned loads_ = 0;                                 // Since the mirror was last up to date.
};

}  // namespace tidelock::etcd
