#pragma once

#include <memory>
#include <vector>

#include "nopaxos/sequencer/sequencer.h"
#include "server/sequencer/door_thread.h"
#include "server/sequencer/quota_reader.h"

namespace tidelock::server {

// All the doors, as the core's thread sees them. The kernel steers a connection's datagrams to the
// door that its id names, and its answers go to the same one, so doors share nothing.
class Doors final : public nopaxos::Courier {
 public:
  Doors(const Setup& setup, Bell& cores_bell);

  [[nodiscard]] bool have_requests() const;
  bool pass_requests_to(nopaxos::Sequencer& sequencer);  // False if there was none.

  // What a door has no room for is lost, as if on the network.
  void deliver(const nopaxos::Certificate& certificate, ByteView outputs) override;
  void announce_session_change(const nopaxos::SequencerStatus& status);
  void post();

  void add_counts_to(SequencerReport& report) const;
  [[nodiscard]] std::size_t size() const { return doors_.size(); }

 private:
  Throttle throttle_;
  QuotaReader quota_reader_{throttle_};
  std::vector<std::unique_ptr<DoorThread>> doors_;
  Bytes certified_;
  bool session_is_new_ = false;
};

}  // namespace tidelock::server
