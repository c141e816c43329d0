#pragma once

#include <list>
#include <optional>

#include "client/key_retry.h"
#include "client/task.h"
#include "client/unclaimed.h"

namespace tidelock::client {

class Client;

// Gives back what a Client's writes won after their callers had been told "unknown". Nobody knows
// of such a lease or waiter, so it would block its name until it expired.
class Leftovers {
 public:
  explicit Leftovers(Client& client) : client_(client) {}

  void on_late_result(const Task& orphan, const leases::Result& result, Instant now);
  // The service has forgotten this write's result, so what it won is known only by name and secret.
  void on_lost_result(const Task& task, Instant now);
  // A release found its handle gone. An unknown write of this client may have spent it.
  void on_gone(const leases::Operation& release, Instant now);
  // Releases whichever of those holders has that secret.
  void release_by_secret(const leases::Get& holders, leases::Secret secret, Instant now,
                         KeyRetry timeout = {});

  [[nodiscard]] Unclaimed& unclaimed() { return unclaimed_; }

 private:
  void give_back(const leases::Operation& operation, const leases::Result& result, Instant now);

  Client& client_;
  Unclaimed unclaimed_;
  std::list<std::optional<Timer>> rereads_;  // The pauses of release_by_secret().
};

}  // namespace tidelock::client
