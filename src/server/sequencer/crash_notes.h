#pragma once

#include <map>
#include <vector>

#include "server/reports.h"

namespace tidelock::server {

// The last words of the replicas whose state machines have crashed, until each has been back.
class CrashNotes {
 public:
  void add(const Crash& crash, Instant now) {
    if (crash.replica < nopaxos::ReplicaSet().size()) notes_[crash.replica] = {crash.slot, now};
  }
  // A link that works for longer than `link_lasts` after a crash is that of a new process.
  void forget_those_in(const nopaxos::ReplicaSet& reached, Duration link_lasts, Instant now) {
    std::erase_if(notes_, [&](const auto& entry) {
      return reached[entry.first] && now - entry.second.at > link_lasts;
    });
  }

  [[nodiscard]] std::vector<Crash> all() const {
    std::vector<Crash> crashes;
    crashes.reserve(notes_.size());
    for (const auto& [replica, note] : notes_) crashes.push_back({replica, note.slot});
    return crashes;
  }

 private:
  struct Note {
    nopaxos::Slot slot;
    Instant at;
  };

  std::map<std::uint8_t, Note> notes_;
};

}  // namespace tidelock::server
