#include "api/ranges.h"
#include "gateway/calls.h"
#include "gateway/responses.h"
#include "net/clock.h"

namespace tidelock::gateway {
namespace {

// It reads on only once its last events have been sent, so a slow reader holds little memory. The
// holders, if they are asked for, come after it has noted where its changes begin.
class WatchStream : public std::enable_shared_from_this<WatchStream> {
 public:
  WatchStream(Upstream& upstream, Caller caller, PooledClient& client, leases::ReadRange range)
      : upstream_(upstream),
        caller_(std::move(caller)),
        client_(client),
        changes_(std::move(range)) {
    if (changes_.subject == leases::Subject::kHolders) holders_ = changes_;
    changes_.subject = leases::Subject::kChanges;
  }

  void read(Instant now) {
    const client::RangeReader::Timeout timeout{
        .until = has_begun_ ? now + kProgressInterval : now,
        .ends_with_read = !has_begun_,
        .not_before = holders_ ? leases::revision_at(changes_.after) : leases::Revision{}};
    client_.next(has_begun_ ? holders_.value_or(changes_) : changes_, timeout, now,
                 http::contained(caller_.exchange,
                                 std::bind_front(&WatchStream::on_reply, shared_from_this())));
  }

 private:
  void on_reply(const client::Reply& reply) {
    http::Exchange& exchange = *caller_.exchange;
    const auto* piece = reply.as<leases::Piece>();
    if (piece == nullptr) {
      http::Response error = response_to_read(client_, reply);
      return has_begun_ ? exchange.end_stream(error_event(error))
                        : exchange.respond(std::move(error));
    }
    const auto go_on = [self = shared_from_this()] {
      self->upstream_.at(net::now(), [self](Instant now) {
        if (!self->caller_.must_stop_waiting()) self->read(now);
      });
    };
    std::string events = take_in(*piece);
    if (std::exchange(has_begun_, true)) return exchange.stream(events, go_on);
    exchange.begin_stream(start_of_events(std::move(events)), go_on);
  }

  std::string take_in(const leases::Piece& piece) {
    if (!holders_ || !has_begun_) changes_.after = piece.through;
    if (!holders_) return events_for(api::changes_in(piece));
    if (!has_begun_) return events_for(Page{});
    exact_from_ = std::max(exact_from_, piece.newest);
    holders_->after = piece.through;
    std::string events = events_for(api::page_in(piece));
    if (piece.through != leases::kAfterAllNames) return events;
    holders_.reset();
    return events + loaded_event(leases::revision_at(changes_.after), exact_from_);
  }

  Upstream& upstream_;
  Caller caller_;
  PooledClient& client_;
  leases::ReadRange changes_;
  std::optional<leases::ReadRange> holders_;  // Until all have been sent.
  leases::Revision exact_from_;
  bool has_begun_ = false;
};

}  // namespace

// A read changes nothing, so its outcome is never in doubt.
http::Response response_to_read(const PooledClient& client, const client::Reply& reply) {
  if (reply.outcome == client::Outcome::kDone) return response_for(*reply.result);
  Refusal refusal = client.explain(reply);
  refusal.outcome = Outcome::kNotExecuted;
  return response_for(refusal);
}

// Anybody can make up a key, and a large body costs memory and time. Any read begins the handshake.
void admit_large_body(Upstream& upstream, const Caller& caller, Outcome outcome) {
  const auto read_body = [caller, outcome] {
    if (caller.exchange->read_large_body(caller.pool->party)) return;
    caller.exchange->respond(response_for(Refusal{
        kUnavailable, "too many large bodies are arriving; try again in a moment", outcome}));
  };
  if (!caller.pool->party->is_in_group()) return read_body();
  const Instant now = net::now();
  PooledClient& client = upstream.client_for(*caller.pool, now);
  const auto on_reply = [caller, &client, read_body, outcome](const client::Reply& reply) {
    if (client.is_connected()) return read_body();
    Refusal refusal = client.explain(reply);
    refusal.outcome = outcome;
    caller.exchange->respond(response_for(refusal));
  };
  client.read(leases::Validate{"any", {}}, now, http::contained(caller.exchange, on_reply));
}

void serve_read(Upstream& upstream, const Caller& caller, const leases::Request& request) {
  const Instant now = net::now();
  PooledClient& client = upstream.client_for(*caller.pool, now);
  const auto* inspect = std::get_if<leases::Inspect>(&request);
  const bool of_waiters = inspect != nullptr && inspect->only_waiters;
  const auto respond =
      http::contained(caller.exchange, [caller, &client, of_waiters](const client::Reply& reply) {
        const auto* wait_queue = of_waiters ? reply.as<leases::Inspected>() : nullptr;
        caller.exchange->respond(wait_queue ? waiters_response(*wait_queue)
                                            : response_to_read(client, reply));
      });
  const auto* list = std::get_if<leases::List>(&request);
  list != nullptr ? client.list(*list, now, respond) : client.read(request, now, respond);
}

void serve_watch(Upstream& upstream, Caller caller, leases::ReadRange range) {
  const Instant now = net::now();
  PooledClient& client = upstream.client_for(*caller.pool, now);
  std::make_shared<WatchStream>(upstream, std::move(caller), client, std::move(range))->read(now);
}

}  // namespace tidelock::gateway
