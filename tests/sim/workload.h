#pragma once

#include <vector>

#include "sim/cluster.h"
#include "sim/onlooker.h"
#include "sim/record_users.h"
#include "sim/subscriber.h"

namespace tidelock::sim {

// Clients that fight over a few names with every operation. The invariants judge the answers.
class Workload {
 public:
  explicit Workload(Cluster& cluster);
  Workload(const Workload&) = delete;

  // A story that depends on the size of its snapshots goes without.
  void use_records() { records_.emplace(world_, *clients_.back()); }
  // No new calls, and no more renewals.
  void stop();
  [[nodiscard]] bool all_calls_ended() const;

 private:
  struct Handover {
    CallPtr transfer;
    leases::Secret secret;
    client::LocalValidity validity;
  };

  void think(ClientHost& client);
  void act(ClientHost& client);
  void use_holding(ClientHost& client);
  void redeem_ticket(ClientHost& client);
  void schedule(ClientHost& client);
  void gang_up(ClientHost& client);
  void pass_on(ClientHost& client);
  const client::Holding* any_holding();  // Of any client. It may be null.
  void campaign(ClientHost& client);
  void read(ClientHost& client);
  void watch_from_anywhere(ClientHost& client);
  Bytes any_name();
  Wish any_wish();

  World& world_;
  Random& random_;
  std::vector<ClientHost*> clients_;
  std::vector<Handover> handovers_;
  std::vector<leases::Handle> saved_;  // For adoption.
  std::vector<CallPtr> campaigns_;
  std::deque<Onlooker> onlookers_;
  std::optional<Subscriber> subscriber_;
  std::optional<RecordUsers> records_;
  bool stopped_ = false;
};

}  // namespace tidelock::sim
