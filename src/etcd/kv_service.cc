#include "etcd/services.h"
#include "leases/operations/versions.h"

namespace tidelock::etcd {
namespace {

// Before cluster version 5, a front that is behind the floor loses its watches. So the others get
// time to follow.
constexpr Duration kCompactionDelay = 100ms;

// Runs `request` as the only operation of a transaction.
void serve_one(Core& core, const CallPointer& call, auto& request, auto request_in,
               auto response_in) {
  pb::TxnRequest txn;
  *(txn.add_success()->*request_in)() = std::move(request);
  answer_with(core, call, std::move(txn), [response_in](pb::TxnResponse& response) {
    return std::move(*(response.mutable_responses(0)->*response_in)());
  });
}

template <class Step>
void compact(Core& core, const CallPointer& call, Step step) {
  core.cluster.write(
      [step](const auto& port, const Bytes& space, Instant now, auto on_reply) {
        port.write(leases::RecordWrite{space, step}, now, on_reply);
      },
      [&core, call, floor = step.floor](const client::Reply& reply) {
        if (const auto* page = reply.as<leases::Spaces>()) {
          core.follower.note(page->spaces.front());
          return call->answer(pb::Done(), page->spaces.front().revision);
        }
        if (reply.as<leases::HistoryGone>() != nullptr) return call->finish(error::kCompacted);
        const auto* failed = reply.as<leases::Failed>();
        if (std::same_as<Step, leases::RecordWrite::Compact> || failed == nullptr ||
            !leases::is_unsupported(*failed)) {
          return call->finish(*core.cluster.explain(reply));
        }
        core.cluster.reader().run_at(reply.ended + kCompactionDelay, [=, &core](Instant) {
          compact(core, call, leases::RecordWrite::Compact{floor});
        });
      });
}

}  // namespace

void serve_range(Core& core, const CallPointer& call, pb::RangeRequest& request) {
  serve_one(core, call, request, &pb::RequestOp::mutable_request_range,
            &pb::ResponseOp::mutable_response_range);
}

void serve_put(Core& core, const CallPointer& call, pb::PutRequest& request) {
  serve_one(core, call, request, &pb::RequestOp::mutable_request_put,
            &pb::ResponseOp::mutable_response_put);
}

void serve_delete(Core& core, const CallPointer& call, pb::DeleteRequest& request) {
  serve_one(core, call, request, &pb::RequestOp::mutable_request_delete_range,
            &pb::ResponseOp::mutable_response_delete_range);
}

void serve_txn(Core& core, const CallPointer& call, pb::TxnRequest& request) {
  answer_with(core, call, std::move(request), [](auto& response) { return std::move(response); });
}

void serve_compact(Core& core, const CallPointer& call, pb::CompactRequest& request) {
  core.when_fresh(call, [&core, call, revision = revision_of(request.revision())] {
    if (revision > core.mirror().revision()) return call->finish(error::kFutureRevision);
    if (revision <= core.follower.space().floor.next()) return call->finish(error::kCompacted);
    compact(core, call, leases::RecordWrite::Hide{revision.previous()});
  });
}

}  // namespace tidelock::etcd
