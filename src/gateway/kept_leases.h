// The leases that callers renew with POST /v1/keep-alive. See journal/gateway-keep-alives.md.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <utility>

#include "client/client.h"

namespace tidelock::gateway {

// Each keeps its seat between two requests, so that a keep-alive names it by one bit. But it is due
// only while a request waits for it: the gateway never renews a lease by itself.
//
// A seat proves its secret only as it joins, and the cluster tells an adopter from the earlier
// holder by their clients, which here may be the same. So a token has one seat, for the last secret
// that was shown, and none while the pool adopts it.
class KeptLeases {
 public:
  // One request's interest in one lease.
  struct Ask {
    const void* request = nullptr;
    Instant arrived_at;  // Only a keep-alive that was first sent since then counts.
    // Called at most once. `denial` is null unless the cluster has refused the key.
    std::function<void(bool kept, const leases::Failed* denial)> tell;
  };

  KeptLeases();
  ~KeptLeases();

  // Every call must give the same client, which must then be woken.
  void ask(client::Client& client, leases::Handle handle, Ask ask, Instant now);
  void withdraw(leases::Handle handle, const void* request);
  void begin_adoption(leases::Token token);
  void end_adoption(leases::Token token);  // Only once it can no longer be executed.
  void forget_unused(Instant now);
  void clear();

 private:
  class Seated;

  void drop(leases::Token token, const leases::Failed* denial);

  std::map<leases::Token, std::unique_ptr<Seated>> leases_;
  std::multiset<leases::Token> adoptions_;
  Instant swept_at_;
};

}  // namespace tidelock::gateway
