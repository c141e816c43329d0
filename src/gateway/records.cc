// Carries the client's calls on records for HTTP requests.
#include "gateway/calls.h"
#include "gateway/responses.h"
#include "leases/operations/relay.h"
#include "net/clock.h"
#include "wire/codec.h"

namespace tidelock::gateway {
namespace {

client::RecordPort port_for(Upstream& upstream, const Caller& caller, PooledClient& client) {
  return {.write =
              [caller, &client](leases::Operation write, Instant now, client::ReplyHandler then) {
                client.write(std::move(write), now, contained(caller.exchange, std::move(then)));
              },
          .read =
              [caller, &client](leases::Request read, Instant now, client::ReplyHandler then) {
                client.read(std::move(read), now, contained(caller.exchange, std::move(then)));
              },
          .at =
              [caller, &upstream](Instant when, std::function<void(Instant)> step) {
                upstream.at(when, contained(caller.exchange, std::move(step)));
              },
          .is_unwanted = [caller] { return caller.must_stop_waiting(); },
          .retry_for = client.client().settings().retry_for};
}

// Only a commit's last write can take effect, so only that one has the idempotency key. Each
// attempt stages parts of its own.
class CommitCarrier : public std::enable_shared_from_this<CommitCarrier> {
 public:
  CommitCarrier(Upstream& upstream, const Caller& caller, std::optional<leases::IdempotencyKey> key)
      : exchange_(caller.exchange),
        client_(upstream.client_for(*caller.pool, net::now())),
        port_(port_for(upstream, caller, client_)),
        key_(key) {}

  void start(client::CommitRequest request) {
    client::RecordPort port = port_;
    port.write_aside = port_.write;
    port.write = std::bind_front(&CommitCarrier::write, shared_from_this());
    request.upload = {seal::random_word()};
    client::commit(std::move(port), std::move(request), net::now(),
                   std::bind_front(&CommitCarrier::answer, shared_from_this()));
  }

 private:
  void write(const leases::Operation& operation, Instant now, client::ReplyHandler then) {
    auto step = std::get<leases::RecordWrite>(unwrap(operation));
    if (!key_ || std::holds_alternative<leases::RecordWrite::Stage>(step.step)) {
      return port_.write(operation, now, std::move(then));
    }
    const leases::Condition* condition = condition_of(operation);
    port_.write(
        leases::Relay{std::move(step), key_, condition ? std::optional(*condition) : std::nullopt},
        now, [self = shared_from_this(), then = std::move(then)](const client::Reply& reply) {
          then(self->unwrapped(reply));
        });
  }

  client::Reply unwrapped(client::Reply reply) {
    const auto* recorded = reply.as<leases::Recorded>();
    if (recorded == nullptr) return reply;
    reply.replayed = recorded->replayed;
    reply.result = wire::decode<leases::Result>(recorded->result).value_or(leases::NotExecuted{});
    if (reply.as<leases::CommitDeferred>() == nullptr) final_was_replayed_ = reply.replayed;
    return reply;
  }

  // Unless it has the key's final result, the gateway cannot speak for the other attempts.
  void answer(const client::Reply& reply) const {
    if (reply.outcome == client::Outcome::kDone && (!key_ || final_was_replayed_)) {
      http::Response response = response_for(*reply.result);
      if (final_was_replayed_ == true) response.headers.emplace_back("Idempotent-Replayed", "true");
      return exchange_->respond(std::move(response));
    }
    if (const auto* refused = reply.as<leases::KeyRefused>()) {
      return exchange_->respond(response_for(refusal_for(*refused)));
    }
    Refusal refusal = reply.as<leases::CommitDeferred>() ? over_rate() : client_.explain(reply);
    if (key_) refusal.outcome = Outcome::kUnknown;
    exchange_->respond(response_for(refusal));
  }

  std::shared_ptr<http::Exchange> exchange_;
  PooledClient& client_;
  client::RecordPort port_;
  std::optional<leases::IdempotencyKey> key_;
  std::optional<bool> final_was_replayed_;  // Set once the key has a result that stays.
};

// It reads on only once its last events have been sent, so a slow reader holds one page.
class RecordStream : public std::enable_shared_from_this<RecordStream> {
 public:
  RecordStream(Upstream& upstream, const Caller& caller, client::RecordQuery query)
      : exchange_(caller.exchange),
        client_(upstream.client_for(*caller.pool, net::now())),
        port_(port_for(upstream, caller, client_)),
        query_(std::move(query)) {}

  void read(Instant now) {
    await_record_changes(port_, query_, RecordWatchOptions{}.interval,
                         has_begun_ ? now + kProgressInterval : now, now,
                         std::bind_front(&RecordStream::on_changes, shared_from_this()));
  }

 private:
  void on_changes(const client::RecordList& changes, const client::Reply* failure) {
    if (failure != nullptr) {
      http::Response error = response_to_read(client_, *failure);
      return has_begun_ ? exchange_->end_stream(error_event(error))
                        : exchange_->respond(std::move(error));
    }
    query_.revision = changes.at;
    const auto go_on = [self = shared_from_this()] {
      self->port_.at(net::now(), [self](Instant now) {
        if (!self->port_.is_unwanted()) self->read(now);
      });
    };
    if (std::exchange(has_begun_, true)) return exchange_->stream(events_for(changes), go_on);
    exchange_->begin_stream(start_of_events(events_for(changes)), go_on);
  }

  std::shared_ptr<http::Exchange> exchange_;
  PooledClient& client_;
  client::RecordPort port_;
  client::RecordQuery query_;
  bool has_begun_ = false;
};

}  // namespace

void serve_commit(Upstream& upstream, const Caller& caller, client::CommitRequest request,
                  const std::optional<Idempotency>& idempotency) {
  const std::optional key = idempotency ? std::optional(idempotency->key()) : std::nullopt;
  std::make_shared<CommitCarrier>(upstream, caller, key)->start(std::move(request));
}

void serve_record_read(Upstream& upstream, const Caller& caller, RecordReading read) {
  const Instant now = net::now();
  if (read.kind == RecordReading::Kind::kWatch) {
    return std::make_shared<RecordStream>(upstream, caller, std::move(read.query))->read(now);
  }
  PooledClient& client = upstream.client_for(*caller.pool, now);
  const auto answer = [caller, &client, read](client::RecordList list,
                                              const client::Reply* failure) {
    if (failure != nullptr) return caller.exchange->respond(response_to_read(client, *failure));
    if (read.kind == RecordReading::Kind::kList)
      return caller.exchange->respond(response_for(list));
    if (list.records.empty()) list.records.push_back({read.query.keys.from});
    caller.exchange->respond(response_for(list.records.front()));
  };
  list_records(port_for(upstream, caller, client), read.query, read.limit, now, answer);
}

}  // namespace tidelock::gateway
