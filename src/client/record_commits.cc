#include <algorithm>
#include <memory>
#include <utility>

#include "client/record_calls.h"
#include "leases/admission/record_validation.h"
#include "leases/operations/relay.h"
#include "wire/codec.h"

namespace tidelock::client {
namespace {

using leases::RecordWrite;

constexpr Duration kLongestBackoff = 200ms;

class CommitCall : public std::enable_shared_from_this<CommitCall> {
 public:
  CommitCall(RecordPort port, CommitRequest request, Instant now, ReplyHandler on_reply)
      : port_(std::move(port)),
        request_(std::move(request)),
        on_reply_(std::move(on_reply)),
        began_(now) {}

  void stage(Instant now) {
    const std::size_t room =
        leases::kMaxCommitPart - (request_.condition ? request_.condition->name.size() : 0);
    std::vector<ByteView> parts;
    for (rest_ = request_.encoded; rest_.size() > room; rest_.remove_prefix(parts.back().size())) {
      parts.push_back(rest_.substr(0, leases::kMaxCommitPart));
    }
    unanswered_ = parts_ = static_cast<std::uint8_t>(parts.size());
    if (parts.empty()) return finish(now);
    for (std::uint8_t index = 0; index < parts_; ++index) {
      port_.write(RecordWrite{request_.space,
                              RecordWrite::Stage{request_.upload, index, Bytes(parts[index])}},
                  now, std::bind_front(&CommitCall::on_staged, shared_from_this()));
    }
  }

 private:
  void on_staged(const Reply& reply) {
    --unanswered_;
    const bool is_staged = reply.as<leases::PartStaged>() != nullptr;
    may_hold_parts_ |= is_staged || reply.outcome == Outcome::kUnknown;
    if (!on_reply_) return discard_parts(reply);
    if (is_staged) return unanswered_ == 0 ? finish(reply.ended) : void();
    // Whatever became of the part, no Finish follows it.
    const bool is_refusal = reply.as<leases::Failed>() != nullptr &&
                            !reply.failed_as(leases::Failed::Reason::kUnknownClient);
    end(is_refusal ? reply : not_executed(reply));
  }

  void finish(Instant now) {
    const RecordWrite::Finish step{parts_ > 0 ? request_.upload : leases::UploadId{}, parts_,
                                   Bytes(rest_)};
    port_.write(on_condition(request_.condition, RecordWrite{request_.space, step}), now,
                std::bind_front(&CommitCall::on_finished, shared_from_this()));
  }

  void on_finished(const Reply& reply) {
    const auto* deferred = reply.as<leases::CommitDeferred>();
    const bool has_run = reply.as<leases::Committed>() != nullptr ||
                         reply.as<leases::GuardFailed>() != nullptr ||
                         (deferred != nullptr && deferred->lacks_parts);
    if (has_run && !reply.replayed) may_hold_parts_ = false;
    if (deferred == nullptr) return end(reply);
    const std::optional when = when_to_repeat(port_, began_, reply);
    if (!when) return end(deferred->lacks_parts ? not_executed(reply) : reply);
    port_.at(*when, [this, self = shared_from_this(), again = deferred->lacks_parts](Instant now) {
      if (port_.is_unwanted()) return end(not_executed({.ended = now}));
      again ? stage(now) : finish(now);
    });
  }

  static Reply not_executed(const Reply& last) {
    return {.outcome = Outcome::kNotExecuted,
            .ended = last.ended,
            .abandoned = last.abandoned,
            .met_full_queue = last.met_full_queue};
  }

  void end(const Reply& reply) {
    const ReplyHandler on_reply = std::exchange(on_reply_, {});
    discard_parts(reply);
    on_reply(reply);
  }

  // A Finish that names a part too many cannot commit, and frees the others. It would overtake
  // those that are still queued, so it waits for them.
  void discard_parts(const Reply& last) {
    if (!may_hold_parts_ || unanswered_ > 0 || last.abandoned) return;
    if (parts_ == leases::kMaxCommitParts) return;  // They lapse.
    const RecordWrite::Finish step{request_.upload, static_cast<std::uint8_t>(parts_ + 1)};
    const auto& write = port_.write_aside ? port_.write_aside : port_.write;
    write(RecordWrite{request_.space, step}, last.ended, [](const Reply&) {});
  }

  RecordPort port_;
  CommitRequest request_;
  ReplyHandler on_reply_;  // Empty once the call has ended.
  Instant began_;
  ByteView rest_;
  std::uint8_t parts_ = 0;
  std::size_t unanswered_ = 0;
  bool may_hold_parts_ = false;  // At the service.
};

}  // namespace

bool continues_a_call(const leases::Operation& write) {
  const leases::LeaseOperation* wrapped = leases::wrapped_in(write);
  const auto* records =
      wrapped != nullptr ? std::get_if<RecordWrite>(wrapped) : std::get_if<RecordWrite>(&write);
  const auto* part = records ? std::get_if<RecordWrite::Stage>(&records->step) : nullptr;
  return part != nullptr && part->index > 0;
}

// The pause grows with the wait, or a crowd that is over the rate would fill the log.
std::optional<Instant> when_to_repeat(const RecordPort& port, Instant began,
                                      const Reply& deferred) {
  const Duration backoff = std::min((deferred.ended - began) / 2, kLongestBackoff);
  const Instant when =
      deferred.ended + std::max<Duration>(deferred.as<leases::CommitDeferred>()->pause, backoff);
  if (when > began + port.retry_for || port.is_unwanted()) return std::nullopt;
  return when;
}

leases::Problem prepare_commit(const leases::Commit& commit, CommitRequest& request) {
  request.encoded = wire::encode(commit);
  const leases::Problem problem = find_problem(
      on_condition(request.condition, RecordWrite{request.space}), leases::kWidestLimits);
  return problem ? problem : find_problem_in(commit, request.encoded.size());
}

void commit(RecordPort port, CommitRequest request, Instant now, ReplyHandler on_reply) {
  std::make_shared<CommitCall>(std::move(port), std::move(request), now, std::move(on_reply))
      ->stage(now);
}

}  // namespace tidelock::client
