#pragma once

#include <atomic>
#include <map>
#include <vector>

#include "etcd/loader.h"
#include "etcd/standing.h"

namespace tidelock::etcd {

// Keeps the mirror up to date. It asks for the space's revision, and fetches whatever the front's
// own commits have not supplied. Its callbacks never run inside the call that is given them.
class Follower {
 public:
  struct Hooks {
    std::function<void()> on_step;      // The mirror is loaded, and may have advanced.
    std::function<void()> on_standing;  // See Standing.
  };

  Follower(Cluster& cluster, Hooks hooks) : cluster_(cluster), hooks_(std::move(hooks)) {}

  void start() {
    standing_.start();
    wake();
  }

  // Once the mirror has every write and compaction that has been acknowledged by now. They end in
  // order, and fail as soon as the front is not current.
  void barrier(Then then);
  // Once the mirror has that revision, which the cluster has reached. It fails only when the front
  // gives up.
  void reach(Revision revision, Then then);
  void note(const leases::SpaceInfo& space);  // What the cluster has said.
  void wake() { timer_.set(Instant::min()); }
  void wake_after_others() { timer_.set(Cluster::now() + 1us); }

  // False from the start of each load until the mirror has caught up with the history.
  [[nodiscard]] bool is_loaded() const { return mirror_.revision() >= loaded_at_; }
  // For any thread: whether its first load is under way, and has not yet taken a whole --timeout.
  [[nodiscard]] bool is_starting() const { return is_starting_; }
  [[nodiscard]] Mirror& mirror() { return mirror_; }
  [[nodiscard]] const leases::SpaceInfo& space() const { return space_; }
  [[nodiscard]] const Standing& standing() const { return standing_; }

 private:
  static constexpr std::uint64_t kWidestPage = 1ULL << 60;

  struct Wait {
    Then then;
    bool is_barrier = false;
  };

  void step();
  void catch_up();
  void end_hopeless_waits();
  void ask_for_revision();
  void on_revision(const client::Reply& reply);
  [[nodiscard]] Instant read_on(Instant now);
  void forget_fetches();
  void fetch(Revision after, Revision through);
  void fetch_page(Revision after, Revision through);
  void note_page(const client::Reply* failure);

  Cluster& cluster_;
  Hooks hooks_;
  Mirror mirror_;
  leases::SpaceInfo space_;  // Its revision and its floor are the highest that we have heard of.
  client::Timer timer_{cluster_.schedule(), [this](Instant) { step(); }};
  Standing standing_{cluster_, [this] {
                       end_hopeless_waits();
                       hooks_.on_standing();
                     }};
  Loader loader_{cluster_,
                 mirror_,
                 space_,
                 {.on_restart = [this] { forget_fetches(); },
                  .on_page = [this](auto failure) { note_page(failure); }}};

  std::vector<Then> barriers_;  // Those for the next poll.
  std::vector<Then> asked_;     // Those for the poll that is out.
  std::multimap<Revision, Wait> waits_;
  bool is_asking_ = false;
  Instant ask_at_;

  Revision loaded_at_ = kAnyRevision;  // The space's revision when the loader was done.
  std::atomic<bool> is_starting_ = false;
  Instant rest_until_;  // After a read has failed.
  Revision gap_end_;
  Instant fill_at_;
  std::shared_ptr<std::size_t> fetching_ = std::make_shared<std::size_t>();  // Of this load.
  std::uint64_t page_width_ = kWidestPage;  // In revisions. It grows until a page is full.
  std::multimap<Revision, client::RecordList> pages_;  // By the revision that each follows.
  Instant fetched_at_;                                 // When a page last had a change.
};

}  // namespace tidelock::etcd
