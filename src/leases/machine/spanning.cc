#include "leases/machine/spanning.h"

#include <algorithm>

#include "leases/operations/encode_result.h"

namespace tidelock::leases {

bool SpanningTask::needs_home(const Operation& operation, const ClaimTables& tables) {
  const auto is_home = [&](ByteView name) { return tables.lane_of(name) == kHomeLane; };
  if (const auto* all = std::get_if<AcquireAll>(&operation))
    return std::ranges::any_of(all->members, is_home, &AcquireAll::Member::name);
  return std::ranges::any_of(std::get<AcquireSome>(operation).candidates.names, is_home);
}

AcquireSome SpanningTask::request_of(const Operation& operation) {
  const auto* all = std::get_if<AcquireAll>(&operation);
  return all != nullptr ? as_some(*all) : std::get<AcquireSome>(operation);
}

ByteView SpanningTask::run(const Lanes& lanes, Registrar::CountElsewhere elsewhere,
                           Bytes& out) const {
  const auto lane_of = [&](std::size_t member) -> Lane& {
    return lanes[ClaimTables::side_of(tokens[member])];
  };
  lane_of(0).begin_request(*logged);
  for (std::size_t member = 0; member < tokens.size(); ++member) {
    lane_of(member).forget_reads();
    lane_of(member).wait_queues.begin_request();
  }
  const Applicant who{logged->caller, client, account->policy.quota};
  const auto grant = [&](std::size_t member, absl::FunctionRef<Token()> issue) {
    Lane& lane = lane_of(member);
    const AuditContext::Acting acting(lane.audit, who.principal(), host);
    lane.count_tokens_from({tokens[member].value - 1});
    return issue();
  };
  const auto registrar_of = [&](std::size_t member) -> Registrar& {
    return lane_of(member).registrar;
  };
  encode_result(registrar_of(0).acquire_some(who, request, registrar_of, grant, elsewhere), out);
  return out;
}

}  // namespace tidelock::leases
