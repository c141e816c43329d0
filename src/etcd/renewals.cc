#include "etcd/renewals.h"

#include "client/anchor_calls.h"

namespace tidelock::etcd {

void Renewals::add(CallPointer call, std::shared_ptr<const pb::LeaseId> request) {
  next_.push_back({std::move(call), std::move(request)});
  if (out_.empty()) send_batch();
}

void Renewals::send_batch() {
  out_.swap(next_);
  std::vector<leases::AnchorId> ids;
  for (const Waiting& each : out_) {
    if (each.request) ids.push_back(anchor_for(each.request->id()));
  }
  if (ids.empty()) return answer({}, nullptr);
  const auto renew = [ids](auto port, const Bytes& space, Instant now, auto on_reply) {
    client::renew_anchors(port, space, ids, now, [on_reply](auto renewed, auto failure) {
      on_reply(failure ? *failure : client::Reply{client::Outcome::kDone, std::move(renewed)});
    });
  };
  cluster_.write(renew, [this](const client::Reply& reply) {
    const auto* renewed = reply.as<leases::AnchorsRenewed>();
    renewed != nullptr ? answer(*renewed, nullptr) : answer({}, cluster_.explain(reply));
    send_batch();
  });
}

void Renewals::answer(const leases::AnchorsRenewed& renewed, const Status* failure) {
  auto ttl = renewed.ttls.begin();
  for (const auto& [call, request] : std::exchange(out_, {})) {
    if (failure != nullptr || !request) {
      failure != nullptr ? call->finish(*failure) : call->finish();
      continue;
    }
    pb::LeaseResponse response;
    response.set_id(request->id());
    response.set_ttl(*ttl++ / 1s);  // A lease that is gone has none, and that is no error.
    call->answer(std::move(response), renewed.revision);
  }
}

}  // namespace tidelock::etcd
