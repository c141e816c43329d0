#include "etcd/cluster.h"

#include <algorithm>

#include "api/records.h"
#include "leases/operations/failures.h"

namespace tidelock::etcd {
namespace {

// A client has one batch of writes out at a time, so a write leaves at once only from an idle one.
constexpr std::size_t kWriters = 8;
constexpr Duration kWarningInterval = 1s;

std::shared_ptr<api::Engine> connect(const api::Setup& setup) {
  return std::make_shared<api::Engine>(setup.config, setup.settings, setup.key, setup.sources,
                                       client::Routes::kFollow, api::Callbacks::kInline);
}

client::RecordPort port_of(api::Engine& engine, Cluster::Wait wait) {
  client::RecordPort port = api::record_port(engine);
  if (wait == Cluster::Wait::kForTimeout) return port;
  port.write = [&engine](leases::Operation operation, Instant now, client::ReplyHandler on_reply) {
    engine.client().ask(
        std::move(operation), nopaxos::Priority::kOrdinary, [](Instant) { return true; }, now,
        std::move(on_reply));
  };
  return port;
}

}  // namespace

Cluster::Cluster(const api::Setup& setup, Bytes space)
    : space_(std::move(space)),
      timeout_(setup.settings.retry_for),
      warn_(setup.sources.warn),
      reader_(connect(setup)) {
  api::Setup quiet = setup;
  quiet.sources.warn = [](const std::string&) {};  // The reader follows the same key file.
  while (writers_.size() < kWriters) writers_.push_back({connect(quiet)});
}

void Cluster::close() {
  for (const Writer& writer : writers_) writer.engine->begin_closing();
  for (const Writer& writer : writers_) writer.engine->close();
  reader_->close(0s);
}

void Cluster::hand_over(Writes writes) {
  Writer& writer = *std::ranges::min_element(writers_, {}, &Writer::load);
  writer.load += writes.size();
  writer.engine->post([this, &writer, writes = std::move(writes)](Instant now) mutable {
    for (auto& [write, handler, wait] : writes) {
      write(port_of(*writer.engine, wait), space_, now,
            [this, &writer, on_reply = std::move(handler)](auto& reply) mutable {
              post([&writer, on_reply = std::move(on_reply), reply] {
                --writer.load;
                on_reply(reply);
              });
            });
    }
  });
}

bool Cluster::is_writing() const {
  return std::ranges::any_of(writers_, [](const Writer& writer) { return writer.load > 0; });
}

const Status* Cluster::explain(const client::Reply& reply) {
  using Reason = leases::Failed::Reason;
  if (reply.as<leases::CommitDeferred>() != nullptr) {
    return refuse(error::kTooManyRequests, "the space is over its rate; see `tidelock set-space`");
  }
  const auto* failed = reply.as<leases::Failed>();
  // A write that waited for a registration has that one's refusal.
  if (const auto* refusal = reply.result ? std::get_if<leases::Failed>(&*reply.result) : nullptr;
      reply.outcome == client::Outcome::kNotExecuted && refusal != nullptr &&
      refusal->reason == Reason::kFull) {
    return refuse(error::kTooManyRequests, refusal->message);
  }
  if (failed == nullptr) {
    const bool may_have_effect = reply.outcome != client::Outcome::kNotExecuted;
    return refuse(error::kTimedOut, reader_->explain_silence(may_have_effect).message);
  }
  const Bytes& cause = failed->message;
  if (cause == leases::no_such_space(space_).message) return refuse(error::kSpaceIsGone, cause);
  if (leases::is_quarantined(*failed)) return refuse(error::kUnhealthy, cause);
  if (failed->reason == Reason::kInvalid) return refuse(error::kTooLarge, cause);
  if (failed->reason == Reason::kFull) return refuse(error::kNoSpace, cause);
  return refuse(failed->reason == Reason::kDenied ? error::kDenied : error::kTimedOut, cause);
}

const Status* Cluster::refuse(const Status& status, const std::string& cause) {
  if (now() >= quiet_until_ && !reader_->is_closing()) {
    quiet_until_ = now() + kWarningInterval;
    warn_(fmt::format("{}: {}", status.text, cause));
  }
  return &status;
}

}  // namespace tidelock::etcd
