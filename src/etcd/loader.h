#pragma once

#include <vector>

#include "etcd/cluster.h"
#include "etcd/mirror.h"

namespace tidelock::etcd {

// Fills a mirror that has restarted at some revision, its **base**, with the records that are older
// than that. Meanwhile the mirror follows the changes after its base.
//
// The floor of a busy space moves all the time, so no one revision lasts for a whole list. Each
// page is listed a little above the floor of its moment instead. The mirror is whole once the floor
// has passed them all, and a page that it does not pass soon is listed again, lower down.
class Loader {
 public:
  struct Hooks {
    std::function<void()> on_restart;  // The changes must be fetched from the new base.
    std::function<void(const client::Reply* failure)> on_page;
  };

  // `space` must be kept up to date, also by `on_page`.
  Loader(Cluster& cluster, Mirror& mirror, const leases::SpaceInfo& space, Hooks hooks)
      : cluster_(cluster), mirror_(mirror), space_(space), hooks_(std::move(hooks)) {}

  void restart();          // The mirror is new, or the floor has passed it.
  void step(Instant now);  // With each poll, and after each page.
  [[nodiscard]] bool is_done() const { return listing_ == nullptr; }

 private:
  [[nodiscard]] Revision above_floor() const;
  void widen_margin(Revision overtaken);
  void begin();
  void await_floor(Instant now);
  void list_a_page_of(const KeyRange& keys);
  void take(const client::RecordList& page, KeyRange keys);
  void split_off_half_of(KeyRange& keys);

  Cluster& cluster_;
  Mirror& mirror_;
  const leases::SpaceInfo& space_;
  Hooks hooks_;

  Revision base_;
  std::uint64_t margin_ = 0;  // How far the floor is likely to move during a read.
  std::vector<KeyRange> unlisted_;
  std::vector<std::pair<KeyRange, Revision>> listed_;  // And at which revision.
  Instant listed_at_;                                  // When the last page came.
  std::shared_ptr<std::size_t> listing_;               // How many pages this load is waiting for.
};

}  // namespace tidelock::etcd
