// How a request ends.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <variant>

#include "base/time.h"
#include "leases/operations/operations.h"

namespace tidelock::client {

enum class Outcome : std::uint8_t {
  kDone,         // Executed once. A refusal, such as Busy or Failed, is a result like any other.
  kNotExecuted,  // And never will be: it was never sent, or a logged Resolve has barred it.
  kUnknown,      // It may have been executed, or may yet be.
};

struct Reply {
  Outcome outcome = Outcome::kUnknown;
  std::optional<leases::Result> result;  // The service's last word. Always present when done.
  leases::ClientId client;               // These two name a write that was sent.
  leases::RequestNumber number;
  Instant first_sent = kNever;  // No copy left before this.
  Instant ended;
  // An unknown release, even one not yet sent, goes on in the background.
  bool still_trying = false;
  bool abandoned = false;  // The client's owner ended the request, so asking again is pointless.
  bool met_full_queue = false;  // That is why it was not executed.
  bool replayed = false;        // The result is that of an earlier write with its idempotency key.
  // The highest token that the client had been issued by `first_sent`. Tokens only grow, so a grant
  // at or below it comes from a cluster that has lost committed writes.
  leases::Token token_floor;

  // The result, if the request is done and that is its type.
  template <class Result>
  [[nodiscard]] const Result* as() const {
    return outcome == Outcome::kDone ? std::get_if<Result>(&*result) : nullptr;
  }
  [[nodiscard]] bool failed_as(leases::Failed::Reason reason) const {
    const auto* failed = as<leases::Failed>();
    return failed != nullptr && failed->reason == reason;
  }
};

using ReplyHandler = std::function<void(const Reply&)>;  // May be empty.

}  // namespace tidelock::client
