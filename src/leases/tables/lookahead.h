#pragma once

#include <span>
#include <vector>

#include "leases/operations.h"
#include "leases/tables/claim_table.h"
#include "leases/tables/client_table.h"
#include "leases/tables/group_table.h"
#include "leases/tables/short_write.h"

namespace tidelock::leases {

// Brings into the cache what a batch is about to need, and changes no result.
//
// The tables are far larger than the cache, and a request follows a chain of up to four pointers
// through them. Run one by one, requests would wait for memory at each link. So the first link is
// fetched for the whole batch, then the second, and so on, and the waits overlap.
class Lookahead {
 public:
  Lookahead(const ClientTable& clients, const GroupTable& groups, const ClaimTable& claims)
      : clients_(clients), groups_(groups), claims_(claims) {}

  // Notes the first link, in an index. fetch_rest() must follow.
  void note(const nopaxos::Caller& caller, const Request& request);
  // For the noted requests, and for `writes`.
  void fetch_rest(Token revision, std::span<ShortWrite> writes = {});

 private:
  using Hashes = std::vector<ShortHash>;
  struct Kept {
    ShortHash hash = 0;        // Of its group.
    std::uint64_t leases = 0;  // The first words of its masks.
    std::uint64_t places = 0;
    const SeatGroup* group = nullptr;
  };

  void note(ShortWrite& write);
  void note(ClientId client) { keys_.clients.push_back(clients_.by_id().prefetch(client, burst_)); }
  void note(Token token, Hashes& list) {
    list.push_back(claims_.by_token().prefetch(token, burst_));
  }
  void note_name(ByteView name) {
    keys_.names.push_back(claims_.names().by_text().prefetch(name, burst_));
  }
  void note(const Operation& operation);
  template <class Row>
  void fetch_rows(const auto& index, const Hashes& hashes, std::vector<const Row*>& fetched);
  void fetch_second_links(std::span<ShortWrite> writes);
  void fetch_third_links(std::span<const ShortWrite> writes);
  void fetch_fourth_links();
  void note_seats(const Kept& kept);
  void fetch_seated_claims();

  const ClientTable& clients_;
  const GroupTable& groups_;
  const ClaimTable& claims_;

  struct {
    Hashes clients;
    std::vector<Kept> keep_alives;
    Hashes extended;  // Claims whose first cache line is enough.
    Hashes named;     // Claims that are needed whole, with their names.
    Hashes ended;     // The same, for those that may take their names with them.
    Hashes names;
    Hashes seated_leases;
    Hashes seated_places;
  } keys_;
  struct {
    std::vector<const Client*> clients;
    std::vector<const Claim*> named;
    std::vector<const Claim*> ended;
    std::vector<const Name*> names;
    std::vector<const Claim*> places;
  } rows_;
  std::size_t acquired_ = 0;
  std::size_t enrolled_ = 0;
  PrefetchBurst burst_;
};

}  // namespace tidelock::leases
