#pragma once

#include <map>
#include <memory>

#include "admin/operator.h"
#include "api/engine.h"
#include "seal/keys.h"

namespace tidelock::monitor {

// Makes a real read through each frontend's client address. A frontend's report cannot show that
// clients reach it, since the report comes from another port.
class Prober {
 public:
  // `config` must outlive the Prober. A read has failed if it has no answer within `timeout`.
  Prober(const config::Config& config, const seal::RoleKeys& keyring, Duration timeout);
  Prober(const Prober&) = delete;
  Prober& operator=(const Prober&) = delete;
  ~Prober();

  // Surveys the servers, and finds out by reads whether the cluster serves, also where the reports
  // show no leader: it may run at an address that the configuration no longer has.
  [[nodiscard]] server::ClusterStatus survey(server::Operator& surveyor, Duration timeout);
  // Returns `status` with its `probes`, if it answers requests. Takes up to twice the timeout.
  [[nodiscard]] server::ClusterStatus probe(server::ClusterStatus status);

 private:
  void read_through_frontends(server::ClusterStatus& status);
  void read_through_each(server::Member::Role role, server::ClusterStatus& status);
  [[nodiscard]] api::Engine& client_of(const net::Address& address);

  const config::Config& config_;
  seal::PrincipalKey key_;
  Duration timeout_;
  // They are kept, so that a monitor makes no handshake and no new connection in each second.
  std::map<nopaxos::Endpoint, std::shared_ptr<api::Engine>> clients_;
};

}  // namespace tidelock::monitor
