#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "nopaxos/frontend_messages.h"
#include "nopaxos/settings.h"

namespace tidelock::nopaxos {

// What a sequencer knows of the frontends from their heartbeats, and what follows from it: which
// frontends clients should use, and how the capacity and the principals' rates are shared out.
// A standby keeps a directory too, so that it can serve all frontends as soon as it takes over.
class FrontendDirectory {
 public:
  FrontendDirectory(const Settings& settings, Node self) : settings_(settings), self_(self) {}

  void record(FrontendId frontend, const FrontendHeartbeat& heartbeat, Instant now);
  // While the group is `stalled`, no frontend gets answers, so none is taken out of service.
  void update(Instant now, bool stalled);

  [[nodiscard]] std::vector<FrontendId> frontends() const;
  [[nodiscard]] const InService& in_service() const { return in_service_; }
  // False while a frontend of that list has fallen silent. The list is then not published, since a
  // new digest would send the clients that have just left that frontend back to it.
  [[nodiscard]] bool is_publishable() const { return publishable_; }
  [[nodiscard]] Grant grant(FrontendId frontend, Duration linger) const;

 private:
  struct Entry {
    FrontendHeartbeat heartbeat;
    Instant heard_at;
  };

  [[nodiscard]] std::vector<Endpoint> choose_frontends() const;
  [[nodiscard]] bool hears_all_in_service(Instant now) const;
  [[nodiscard]] std::uint32_t count_busy() const;
  [[nodiscard]] std::vector<Allowance> share_rates() const;

  const Settings& settings_;
  Node self_;
  absl::btree_map<FrontendId, Entry> entries_;
  Instant update_at_ = Instant::min();

  InService in_service_;
  bool publishable_ = true;
  std::vector<Endpoint> candidates_;  // They become `in_service_` once they stop changing.
  Instant candidates_since_;
  std::uint32_t busy_ = 0;
  std::vector<Allowance> allowances_;
};

}  // namespace tidelock::nopaxos
