#pragma once

#include <vector>

#include "leases/operations.h"
#include "leases/tables/claim_table.h"
#include "leases/tables/client_table.h"

namespace tidelock::leases {

// Brings into the cache what a batch is about to need, and changes no result.
//
// The tables are far larger than the cache, and a request follows a chain of up to four pointers
// through them. Run one by one, requests would wait for memory at each link. So the first link is
// fetched for the whole batch, then the second, and so on, and the waits overlap.
class Lookahead {
 public:
  Lookahead(const ClientTable& clients, const ClaimTable& claims)
      : clients_(clients), claims_(claims) {}

  // Each request of a batch is noted, and must last until fetch().
  void note(const Request& request);
  void fetch(Token revision);

 private:
  void note(const Operation& operation);
  void note_name(ByteView name, std::vector<ByteView>& list);
  void note_token(Token token, std::vector<Token>& list);
  void fetch_rows();
  void fetch_neighbours();

  const ClientTable& clients_;
  const ClaimTable& claims_;

  std::vector<ClientId> writers_;
  std::vector<Token> extended_;  // Of claims whose first cache line is enough.
  std::vector<Token> examined_;  // Of claims that are needed whole, with their names.
  std::vector<ByteView> read_;
  std::vector<ByteView> acquired_;

  std::vector<const Client*> clients_found_;
  std::vector<const Claim*> claims_found_;
  std::vector<const Name*> names_found_;
  std::vector<ByteView> names_missing_;
  std::vector<const NameBucket*> buckets_;
};

}  // namespace tidelock::leases
