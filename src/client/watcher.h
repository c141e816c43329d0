// Waiting for news: the next leader of an election.
#pragma once

#include <list>
#include <memory>
#include <utility>

#include "client/client.h"

namespace tidelock::client {

// The holder that leads, if the name is an election with a leader.
[[nodiscard]] const leases::Holder* leader_of(const leases::Lease& lease);

// What someone follows, and how far they have got.
struct Bookmark {
  leases::Request request;  // The Get of an election.
  Duration interval{};      // Between reads.
  // The token and the value that were last reported. The token is zero if nobody led.
  std::optional<std::pair<leases::Token, Bytes>> leader;
  Instant read_at = Instant::min();  // The earliest time for the next read.
  bool in_use = false;
};

// It reads again and again, but only while someone waits. Destroy it only together with its Client.
class Watcher {
 public:
  explicit Watcher(Client& client) : client_(client) {}
  Watcher(const Watcher&) = delete;
  Watcher& operator=(const Watcher&) = delete;

  // Ends with the first reply that has news or is a failure, or else the first after `until`.
  // The bookmark must not be in use.
  void next(std::shared_ptr<Bookmark> bookmark, Instant until, ReplyHandler on_reply);

  // Ends every wait with its next reply.
  void stop_waiting(Instant now);

 private:
  struct Wait {
    std::shared_ptr<Bookmark> bookmark;
    Instant until;
    ReplyHandler on_reply;
    std::optional<Timer> pause;  // Unless a read is out.
  };
  using Waits = std::list<Wait>;

  void pause(Waits::iterator wait);
  void read(Waits::iterator wait, Instant now);
  void on_reply(Waits::iterator wait, const Reply& reply);

  Client& client_;
  Waits waits_;
};

}  // namespace tidelock::client
