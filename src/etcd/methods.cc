// Every method's paths, and the small methods that describe the service.
#include <algorithm>
#include <array>

#include "etcd/services.h"

namespace tidelock::etcd {
namespace {

using Kind = Method::Kind;

// The API that the front has. Clients choose their paths and features by this.
constexpr const char* kApiVersion = "3.6.0";

void serve_members(Core& core, const CallPointer& call, pb::Nothing& /*request*/) {
  call->answer(core.members.list, core.follower.space().revision);
}

void serve_status(Core& core, const CallPointer& call, pb::Nothing& /*request*/) {
  core.when_fresh(call, [&core, call] {
    const leases::SpaceInfo& space = core.follower.space();
    pb::StatusResponse response;
    response.set_version(kApiVersion);
    response.set_dbsize(static_cast<std::int64_t>(space.kept_bytes + 1));  // etcdctl divides by it.
    response.set_dbsizeinuse(static_cast<std::int64_t>(space.live_bytes));
    response.set_dbsizequota(static_cast<std::int64_t>(space.quota.bytes));
    response.set_leader(core.members.list.members(0).id());
    response.set_raftindex(space.revision.value);
    response.set_raftappliedindex(core.mirror().revision().value);
    response.set_raftterm(core.members.header.raft_term());
    call->answer(std::move(response), core.mirror().revision());
  });
}

// Such an answer says that there is no alarm, or that authentication is off.
void serve_nothing(Core& core, const CallPointer& call, pb::Nothing& /*request*/) {
  call->answer(pb::Done(), core.follower.space().revision);
}

void serve_alarm(Core& core, const CallPointer& call, pb::AlarmRequest& request) {
  if (request.action() != pb::AlarmRequest::GET) return call->finish(error::kNotCapable);
  call->answer(pb::Done(), core.follower.space().revision);
}

void serve_authenticate(Core& /*core*/, const CallPointer& call, pb::Nothing& /*request*/) {
  call->finish(error::kNoUsers);
}

void serve_version(Core& /*core*/, const CallPointer& call, pb::Nothing& /*request*/) {
  const auto versions = std::make_shared<pb::Versions>();
  versions->set_etcdserver(kApiVersion);
  versions->set_etcdcluster(kApiVersion);
  call->send(versions);
}

void serve_health(Core& core, const CallPointer& call, pb::Nothing& /*request*/) {
  core.follower.barrier([call](const Status* failure) {
    if (failure != nullptr) return call->finish({error::kUnavailable, failure->text});
    const auto health = std::make_shared<pb::Health>();
    health->set_health("true");
    call->send(health);
  });
}

template <class Request>
Request request_of(void (*)(Core&, const CallPointer&, Request&));

template <auto kServe>
Method with_one_request(std::string_view grpc, std::string_view json, Kind kind = Kind::kUnary) {
  using Request = decltype(request_of(kServe));
  return {grpc, json, kind, &Request::default_instance(),
          [](Core& core, const CallPointer& call, auto request) {
            kServe(core, call, static_cast<Request&>(*request));
          }};
}

const auto& all_methods() {
  static const std::array methods{
      with_one_request<serve_range>("/etcdserverpb.KV/Range", "/v3/kv/range"),
      with_one_request<serve_put>("/etcdserverpb.KV/Put", "/v3/kv/put"),
      with_one_request<serve_delete>("/etcdserverpb.KV/DeleteRange", "/v3/kv/deleterange"),
      with_one_request<serve_txn>("/etcdserverpb.KV/Txn", "/v3/kv/txn"),
      with_one_request<serve_compact>("/etcdserverpb.KV/Compact", "/v3/kv/compaction"),
      Method{"/etcdserverpb.Watch/Watch", "/v3/watch", Kind::kStreamsBoth,
             &pb::WatchRequest::default_instance(), serve_watch},
      Method{"/etcdserverpb.Lease/LeaseKeepAlive", "/v3/lease/keepalive", Kind::kStreamsBoth,
             &pb::LeaseId::default_instance(), serve_keep_alive},
      with_one_request<serve_grant>("/etcdserverpb.Lease/LeaseGrant", "/v3/lease/grant"),
      with_one_request<serve_revoke>("/etcdserverpb.Lease/LeaseRevoke", "/v3/lease/revoke"),
      with_one_request<serve_revoke>({}, "/v3/kv/lease/revoke"),
      with_one_request<serve_time_to_live>("/etcdserverpb.Lease/LeaseTimeToLive",
                                           "/v3/lease/timetolive"),
      with_one_request<serve_time_to_live>({}, "/v3/kv/lease/timetolive"),
      with_one_request<serve_leases>("/etcdserverpb.Lease/LeaseLeases", "/v3/lease/leases"),
      with_one_request<serve_leases>({}, "/v3/kv/lease/leases"),
      with_one_request<serve_lock>("/v3lockpb.Lock/Lock", "/v3/lock/lock"),
      with_one_request<serve_unlock>("/v3lockpb.Lock/Unlock", "/v3/lock/unlock"),
      with_one_request<serve_campaign>("/v3electionpb.Election/Campaign", "/v3/election/campaign"),
      with_one_request<serve_proclaim>("/v3electionpb.Election/Proclaim", "/v3/election/proclaim"),
      with_one_request<serve_resign>("/v3electionpb.Election/Resign", "/v3/election/resign"),
      with_one_request<serve_leader>("/v3electionpb.Election/Leader", "/v3/election/leader"),
      with_one_request<serve_observe>("/v3electionpb.Election/Observe", "/v3/election/observe",
                                      Kind::kStreamsAnswers),
      with_one_request<serve_members>("/etcdserverpb.Cluster/MemberList",
                                      "/v3/cluster/member/list"),
      with_one_request<serve_status>("/etcdserverpb.Maintenance/Status", "/v3/maintenance/status"),
      with_one_request<serve_alarm>("/etcdserverpb.Maintenance/Alarm", "/v3/maintenance/alarm"),
      with_one_request<serve_nothing>("/etcdserverpb.Auth/AuthStatus", "/v3/auth/status"),
      with_one_request<serve_authenticate>("/etcdserverpb.Auth/Authenticate",
                                           "/v3/auth/authenticate"),
      with_one_request<serve_version>({}, "/version"),
      with_one_request<serve_health>({}, "/health"),
  };
  return methods;
}

}  // namespace

const Method* find_method(std::string_view path, Call::Format format) {
  const auto& methods = all_methods();
  const auto* const found = std::ranges::find(
      methods, path, format == Call::Format::kJson ? &Method::json_path : &Method::grpc_path);
  return found != methods.end() && !path.empty() ? found : nullptr;
}

}  // namespace tidelock::etcd
