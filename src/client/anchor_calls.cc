#include "client/anchor_calls.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace tidelock::client {
namespace {

using leases::RecordWrite;

struct DeferrableWrite {
  RecordPort port;
  RecordWrite write;
  Instant began;
  ReplyHandler on_reply;
};

void send(const std::shared_ptr<DeferrableWrite>& call, Instant now) {
  call->port.write(call->write, now, [call](const Reply& reply) {
    const bool is_deferred = reply.as<leases::CommitDeferred>() != nullptr;
    const auto when = is_deferred ? when_to_repeat(call->port, call->began, reply) : std::nullopt;
    if (!when) return call->on_reply(reply);
    call->port.at(*when, [call](Instant then) {
      if (!call->port.is_unwanted()) return send(call, then);
      call->on_reply({.outcome = Outcome::kNotExecuted, .ended = then});
    });
  });
}

void write_within_rate(RecordPort port, RecordWrite write, Instant now, ReplyHandler on_reply) {
  send(std::make_shared<DeferrableWrite>(std::move(port), std::move(write), now,
                                         std::move(on_reply)),
       now);
}

struct Renewal {
  leases::AnchorsRenewed all;
  std::size_t unanswered = 0;  // In ids.
  RenewalHandler on_renewed;   // Empty once the call has ended.

  void take(std::size_t first, const Reply& reply) {
    if (!on_renewed) return;
    const auto* some = reply.as<leases::AnchorsRenewed>();
    if (some == nullptr) return std::exchange(on_renewed, {})({}, &reply);
    std::ranges::copy(some->ttls, all.ttls.begin() + static_cast<std::ptrdiff_t>(first));
    all.revision = std::max(all.revision, some->revision);
    unanswered -= some->ttls.size();
    if (unanswered == 0) std::exchange(on_renewed, {})(std::move(all), nullptr);
  }
};

struct Listing {
  RecordPort port;
  Bytes space;
  AnchorsHandler on_list;
  leases::Anchors all;
};

void read_on(const std::shared_ptr<Listing>& call, leases::RecordRead::ListAnchors query,
             Instant now) {
  call->port.read(leases::RecordRead{call->space, query}, now, [call](const Reply& reply) {
    const auto* page = reply.as<leases::Anchors>();
    if (page == nullptr) return call->on_list({}, &reply);
    call->all.anchors.insert(call->all.anchors.end(), page->anchors.begin(), page->anchors.end());
    call->all.revision = page->revision;
    if (page->more) return read_on(call, {page->anchors.back().id.next(), false}, reply.ended);
    call->on_list(std::move(call->all), nullptr);
  });
}

}  // namespace

void grant_anchor(RecordPort port, Bytes space, leases::AnchorId id, leases::Millis ttl,
                  Instant now, ReplyHandler on_reply) {
  write_within_rate(std::move(port), {std::move(space), RecordWrite::GrantAnchor{id, ttl}}, now,
                    std::move(on_reply));
}

void revoke_anchor(RecordPort port, Bytes space, leases::AnchorId id, Instant now,
                   ReplyHandler on_reply) {
  write_within_rate(std::move(port), {std::move(space), RecordWrite::RevokeAnchor{id}}, now,
                    std::move(on_reply));
}

void renew_anchors(const RecordPort& port, const Bytes& space,
                   std::span<const leases::AnchorId> ids, Instant now, RenewalHandler on_renewed) {
  const auto call =
      std::make_shared<Renewal>(leases::AnchorsRenewed{std::vector<leases::Millis>(ids.size())},
                                ids.size(), std::move(on_renewed));
  for (std::size_t first = 0; first < ids.size(); first += leases::kMaxAnchorsRenewed) {
    const auto some = ids.subspan(first, std::min(ids.size() - first, leases::kMaxAnchorsRenewed));
    port.write(RecordWrite{space, RecordWrite::RenewAnchors{{some.begin(), some.end()}}}, now,
               std::bind_front(&Renewal::take, call, first));
  }
}

void list_anchors(RecordPort port, Bytes space, leases::AnchorId id, Instant now,
                  AnchorsHandler on_list) {
  read_on(std::make_shared<Listing>(std::move(port), std::move(space), std::move(on_list)),
          {id, id != leases::AnchorId{}}, now);
}

}  // namespace tidelock::client
