#pragma once

#include "admin/recovery/backup.h"
#include "net/poller.h"
#include "server/operator_port.h"

namespace tidelock::server {

// An operator's pull of one snapshot from one replica, at the operator's pace. Throws Error.
class Download {
 public:
  Download(const config::Config& config, std::uint8_t donor, nopaxos::Slot at_least);

  // Has the replica take one, and returns its slot. Now and then it asks whether to give up.
  std::optional<nopaxos::Slot> await_snapshot(const OnProgress& on_progress,
                                              absl::FunctionRef<bool()> is_hopeless);
  // Gives `take` its bytes in order, in pieces of about a mebibyte.
  void copy(std::uint64_t bytes_per_second, const OnProgress& on_progress,
            absl::FunctionRef<void(ByteView)> take);

 private:
  // Passes on the donor's reports, after waiting for some until `deadline`.
  void listen(Instant deadline, absl::FunctionRef<void(OrderNumber, const BackupReport&)> handle);

  nopaxos::Node donor_;
  nopaxos::Slot at_least_;
  nopaxos::Settings settings_;
  OperatorPort port_;
  net::Poller poller_;
  Instant heard_at_;
  std::optional<nopaxos::SnapshotOffer> offer_;
};

}  // namespace tidelock::server
