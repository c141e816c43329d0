// An etcd lease is an anchor.
#include "api/records.h"
#include "client/anchor_calls.h"
#include "etcd/services.h"

namespace tidelock::etcd {
namespace {

constexpr std::chrono::seconds kLeastTtl = 2s;  // As in etcd, with its usual election timeout.

struct KeepAliveStream final : Session {
  void on_over() override {}
  [[nodiscard]] Standing::Need need() const override { return Standing::Need::kCluster; }
};

// Once the mirror has the revision of the list, too. With no id, it lists all.
void with_anchors(Core& core, const CallPointer& call, leases::AnchorId id,
                  std::function<void(const leases::Anchors&)> use) {
  if (!core.admits(*call, Standing::Need::kMirror)) return;
  const auto on_list = [&core, call, use = std::move(use)](const auto& list, auto failure) {
    if (failure != nullptr) return call->finish(*core.cluster.explain(*failure));
    core.follower.reach(list.revision, [call, use, list](const Status* outage) {
      outage != nullptr ? call->finish(*outage) : use(list);
    });
  };
  client::list_anchors(api::record_port(core.cluster.reader()), core.cluster.space(), id,
                       Cluster::now(), on_list);
}

}  // namespace

void grant_lease(Core& core, const CallPointer& call, std::int64_t id, std::chrono::seconds ttl,
                 std::function<void(std::int64_t id, Revision)> on_granted) {
  if (!core.admits(*call, Standing::Need::kCluster)) return;
  if (id == 0) id = number(Revision{core.cluster.random() >> 1 | 1});
  core.cluster.write(
      [id, ttl](auto port, const Bytes& space, Instant now, auto on_reply) {
        client::grant_anchor(std::move(port), space, anchor_for(id), ttl, now, std::move(on_reply));
      },
      [&core, call, id, on_granted = std::move(on_granted)](const client::Reply& reply) {
        if (const auto* list = reply.as<leases::Anchors>()) return on_granted(id, list->revision);
        const bool exists = reply.as<leases::AnchorRefused>() != nullptr;
        call->finish(exists ? error::kLeaseExists : *core.cluster.explain(reply));
      });
}

void serve_grant(Core& core, const CallPointer& call, pb::GrantRequest& request) {
  if (request.ttl() > leases::kLongestAnchorTtl / 1s) return call->finish(error::kTtlTooLarge);
  const std::chrono::seconds ttl = std::max(std::chrono::seconds(request.ttl()), kLeastTtl);
  grant_lease(core, call, request.id(), ttl, [call, ttl](std::int64_t id, Revision revision) {
    pb::LeaseResponse response;
    response.set_id(id);
    response.set_ttl(ttl.count());
    call->answer(std::move(response), revision);
  });
}

void serve_revoke(Core& core, const CallPointer& call, pb::LeaseId& request) {
  if (request.id() == 0) return call->finish(error::kLeaseNotFound);
  if (!core.admits(*call, Standing::Need::kMirror)) return;
  core.cluster.write(
      [id = anchor_for(request.id())](auto port, const Bytes& space, Instant now, auto on_reply) {
        client::revoke_anchor(std::move(port), space, id, now, std::move(on_reply));
      },
      [&core, call](const client::Reply& reply) {
        if (const auto* done = reply.as<leases::Committed>()) {
          return core.follower.reach(done->revision, [call, revision = done->revision](auto) {
            call->answer(pb::Done(), revision);
          });
        }
        const bool is_gone = reply.as<leases::AnchorRefused>() != nullptr;
        call->finish(is_gone ? error::kLeaseNotFound : *core.cluster.explain(reply));
      });
}

void serve_keep_alive(Core& core, const CallPointer& call, std::shared_ptr<Message> request) {
  if (!core.admits(*call, Standing::Need::kCluster)) return;
  if (!call->session()) call->keep(std::make_shared<KeepAliveStream>());
  core.renewals.add(call, std::static_pointer_cast<const pb::LeaseId>(std::move(request)));
}

void serve_time_to_live(Core& core, const CallPointer& call, pb::TimeToLiveRequest& request) {
  const leases::AnchorId id = anchor_for(request.id());
  const auto answer = [&core, call, id, with_keys = request.keys()](const leases::Anchors& list) {
    pb::TimeToLiveResponse response;
    response.set_id(number(id));
    response.set_ttl(list.anchors.empty() ? -1 : list.anchors[0].remaining / 1s);
    if (list.anchors.empty()) return call->answer(std::move(response), list.revision);
    response.set_grantedttl(list.anchors[0].ttl / 1s);
    if (const auto* anchor = core.mirror().index().anchors().find(id); anchor && with_keys) {
      for (const leases::RecordKey* key : anchor->keys) response.add_keys(Bytes(key->text()));
    }
    call->answer(std::move(response), core.mirror().revision());
  };
  if (id != leases::AnchorId{}) return with_anchors(core, call, id, answer);
  core.when_fresh(call, [&core, answer] { answer({.revision = core.mirror().revision()}); });
}

void serve_leases(Core& core, const CallPointer& call, pb::Nothing& /*request*/) {
  with_anchors(core, call, {}, [call](const leases::Anchors& list) {
    pb::LeasesResponse response;
    for (const leases::AnchorInfo& each : list.anchors)
      response.add_leases()->set_id(number(each.id));
    call->answer(std::move(response), list.revision);
  });
}

}  // namespace tidelock::etcd
