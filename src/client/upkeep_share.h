#pragma once

#include <boost/intrusive/list.hpp>

#include <cstddef>
#include <functional>

#include "client/timer.h"

namespace tidelock::client {

// Lets a few of a connection's writes at a time become urgent, in the order in which their
// Traits::patience ended. If all did, a crowd of them would hold up renewals. See rule 11 of
// docs/protocol.md.
class UpkeepShare {
 public:
  // A renewal may have to wait until a rate has paid for this much.
  static constexpr std::size_t kMostWork = 16;

  // One write's claim on the share. Its timer is in the connection's schedule.
  class Place : public boost::intrusive::list_base_hook<
                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    // Returns the work that it made urgent, or nothing if it must be asked again later.
    using Promote = std::function<std::optional<std::size_t>(Instant now)>;

    Place(UpkeepShare& share, Schedule& schedule, Instant due, Promote promote);
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place();

   private:
    void on_timer(Instant now);
    void wake_next() const;

    UpkeepShare& share_;
    Promote promote_;
    std::optional<std::size_t> work_;  // Set once it is promoted.
    Timer timer_;
  };

 private:
  boost::intrusive::list<Place, boost::intrusive::constant_time_size<false>> line_;
  std::size_t work_ = 0;  // Of the promoted writes.
};

}  // namespace tidelock::client
