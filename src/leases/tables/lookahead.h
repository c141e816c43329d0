#pragma once

#include <span>
#include <vector>

#include "leases/operations/operations.h"
#include "leases/tables/claim_lookahead.h"
#include "leases/tables/client_table.h"
#include "leases/tables/group_table.h"
#include "leases/tables/short_write.h"

namespace tidelock::leases {

// Brings into the cache what the router is about to need for a batch, as ClaimLookahead does.
class Lookahead {
 public:
  // The lanes whose share of the batch this thread will run. It must not read the others.
  enum class Reach : bool { kHomeLane, kAllLanes };

  Lookahead(const ClientTable& clients, const GroupTable& groups, const ClaimTables& tables)
      : clients_(clients), groups_(groups), tables_(tables) {}

  // These three come in order. `revision` is the newest token.
  void begin(Reach reach, Token revision) {
    reach_ = reach;
    revision_ = revision;
  }
  void note(const nopaxos::Caller& caller, const Request& request);
  void fetch_rest(std::span<ShortWrite> writes = {});  // For the noted requests, and for these.

 private:
  using Need = ClaimLookahead::Need;
  struct Kept {
    ShortWrite* write = nullptr;
    ShortHash hash = 0;  // Of its group.
  };

  void note(ShortWrite& write);
  void note_keep_alive(ShortWrite& write);
  void note(const Operation& operation);
  void note(ClientId client) { client_keys_.push_back(clients_.by_id().prefetch(client, burst_)); }
  void note(Token token, Need need);
  [[nodiscard]] bool reaches(LaneNumber lane, Token token);
  ShortHash note_name(ByteView name, bool is_acquired = false);
  void fetch_second_links(std::span<ShortWrite> writes);
  void fetch_third_links(std::span<const ShortWrite> writes);
  void note_seats(const ShortWrite& write);

  const ClientTable& clients_;
  const GroupTable& groups_;
  const ClaimTables& tables_;
  PrefetchBurst burst_;
  ClaimLookahead claims_{tables_, burst_};

  Reach reach_ = Reach::kAllLanes;
  Token revision_;
  std::vector<ShortHash> client_keys_;
  std::vector<const Client*> client_rows_;
  std::vector<Kept> keep_alives_;
  std::size_t enrolled_ = 0;
};

}  // namespace tidelock::leases
