#pragma once

#include "leases/logged_limits.h"
#include "leases/operations/events.h"
#include "unit/leases/harness.h"

namespace tidelock::leases {

// A Story whose last state must survive a snapshot.
class ReloadedStory : public Story {
 protected:
  ~ReloadedStory() override { reload(); }

  void reload() {
    const std::uint64_t before = service.machine.fingerprint();
    EXPECT_TRUE(restore_into(service.machine, snapshot_of(service.machine)));
    EXPECT_EQ(service.machine.fingerprint(), before);
  }

  User user_with(const Policy& policy) {
    const Administer add{"p" + std::to_string(++service.last_unique),
                         Administer::Add{policy, fresh_serial(1, 1)}};
    return User(service, as<Principal>(ada.write(add)).credential);
  }

  std::vector<Change> changes() { return as<Changes>(service.send(Watch{"", Revision{}})).changes; }
  std::vector<Event> events() {
    std::vector<Event> all;
    for (const Change& change : changes()) all.push_back(event_of(change));
    return all;
  }
};

}  // namespace tidelock::leases
