// etcd's methods. Each runs on the core. methods.cc gives them their paths.
#pragma once

#include "etcd/core.h"

namespace tidelock::etcd {

[[nodiscard]] const Method* find_method(std::string_view path, Call::Format format);

// kv_service.cc
void serve_range(Core& core, const CallPointer& call, pb::RangeRequest& request);
void serve_put(Core& core, const CallPointer& call, pb::PutRequest& request);
void serve_delete(Core& core, const CallPointer& call, pb::DeleteRequest& request);
void serve_txn(Core& core, const CallPointer& call, pb::TxnRequest& request);
void serve_compact(Core& core, const CallPointer& call, pb::CompactRequest& request);

// watch_service.cc
void serve_watch(Core& core, const CallPointer& call, std::shared_ptr<Message> request);

// lease_service.cc
void serve_grant(Core& core, const CallPointer& call, pb::GrantRequest& request);
void serve_revoke(Core& core, const CallPointer& call, pb::LeaseId& request);
void serve_keep_alive(Core& core, const CallPointer& call, std::shared_ptr<Message> request);
void serve_time_to_live(Core& core, const CallPointer& call, pb::TimeToLiveRequest& request);
void serve_leases(Core& core, const CallPointer& call, pb::Nothing& request);
// With no id, it draws one. A failure finishes the call instead.
void grant_lease(Core& core, const CallPointer& call, std::int64_t id, std::chrono::seconds ttl,
                 std::function<void(std::int64_t id, Revision)> on_granted);

// lock_service.cc
void serve_lock(Core& core, const CallPointer& call, pb::ContendRequest& request);
void serve_unlock(Core& core, const CallPointer& call, pb::UnlockRequest& request);
void serve_campaign(Core& core, const CallPointer& call, pb::ContendRequest& request);
void serve_proclaim(Core& core, const CallPointer& call, pb::ProclaimRequest& request);
void serve_resign(Core& core, const CallPointer& call, pb::ProclaimRequest& request);
void serve_leader(Core& core, const CallPointer& call, pb::LeaderRequest& request);
void serve_observe(Core& core, const CallPointer& call, pb::LeaderRequest& request);

// Runs `txn`, and answers with what `pick` makes of its response.
void answer_with(Core& core, const CallPointer& call, pb::TxnRequest&& txn, auto pick) {
  core.transact(std::move(txn), [call, pick](const Status* failure, pb::TxnResponse& response) {
    if (failure != nullptr) return call->finish(*failure);
    const Revision revision = revision_of(response.header().revision());
    call->answer(pick(response), revision);
  });
}

}  // namespace tidelock::etcd
