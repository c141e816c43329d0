#include "monitor/prober.h"

#include <algorithm>

#include "api/calls.h"
#include "config/endpoints.h"

namespace tidelock::monitor {
namespace {

using server::ClusterStatus;
using server::Member;
using enum Member::Role;

// Several frontends may share one DNS name, so for a name the frontend's own report says which
// address is meant. A frontend thread that has only just started has not said yet.
std::optional<net::Address> address_to_probe(Member member, const server::FrontendReport& report,
                                             const config::Config& config) {
  const auto& listed = member.role == kProxy ? config.proxies : config.sequencers;
  const std::optional<net::Address>& literal = listed[member.index].client_address.literal();
  if (literal) return *literal;
  return report.client_address.valid() ? config::address_of(report.client_address)
                                       : std::optional<net::Address>();
}

// It spares `status` the wait for a timeout in a plain outage.
bool might_answer_a_read(const ClusterStatus& status) {
  const auto stamping = status.active_sequencer();
  if (stamping && status.sequencers[*stamping]->status.stalled) return false;
  return std::ranges::any_of(status.frontends(), [](auto* it) { return it->stats.in_service; });
}

}  // namespace

Prober::Prober(const config::Config& config, const seal::RoleKeys& keyring, Duration timeout)
    : config_(config), key_(keyring.issue_for_reading(leases::kOperator)), timeout_(timeout) {}

Prober::~Prober() {
  for (const auto& [address, client] : clients_) client->close();
}

ClusterStatus Prober::survey(server::Operator& surveyor, Duration timeout) {
  ClusterStatus status = surveyor.survey(timeout);
  if (status.answers_requests()) return probe(std::move(status));
  if (!might_answer_a_read(status)) return status;
  ClusterStatus tried = status;
  read_through_frontends(tried);
  if (!tried.serving()) return status;  // The reports say why, and no frontend is to blame.
  // The reports may be from a failover that has ended since.
  status = surveyor.survey(timeout);
  status.probes = std::move(tried.probes);
  return status;
}

ClusterStatus Prober::probe(ClusterStatus status) {
  if (status.answers_requests()) read_through_frontends(status);
  return status;
}

// An operator may close the sequencers' client ports to all but operators. Those ports matter only
// when no proxy answers, or when the only proxy could not be stopped without them.
void Prober::read_through_frontends(ClusterStatus& status) {
  read_through_each(kProxy, status);
  if (config_.protocol.proxies < 2 || !status.serving() || status.probes.empty()) {
    read_through_each(kSequencer, status);
  }
}

void Prober::read_through_each(Member::Role role, ClusterStatus& status) {
  const leases::Request read = leases::Validate{"probe", leases::Token{1}};
  std::map<Member, Pending<Validity>> reads;
  for (const Member member : server::members_of(config_)) {
    const server::FrontendReport* report = status.frontend(member);
    if (member.role != role || report == nullptr) continue;
    status.probes[member] = false;
    if (const std::optional address = address_to_probe(member, *report, config_)) {
      reads.emplace(member, api::plain_call<leases::Validity>(client_of(*address), read));
    }
  }
  for (auto& [member, pending] : reads) status.probes[member] = static_cast<bool>(pending.wait());
}

api::Engine& Prober::client_of(const net::Address& address) {
  const nopaxos::Endpoint endpoint = config::endpoint_of(address);
  if (!clients_.contains(endpoint)) {
    config::Config only_this = config_;
    only_this.proxies = {{address, address}};
    only_this.sequencers.clear();
    clients_.emplace(endpoint,
                     std::make_shared<api::Engine>(only_this, client::Settings{timeout_, timeout_},
                                                   key_, api::Sources{}, client::Routes::kIgnore));
  }
  return *clients_.at(endpoint);
}

}  // namespace tidelock::monitor
