// How a call ends.
#pragma once

#include <optional>
#include <stdexcept>
#include <string>
#include <utility>
#include <variant>

#include "tidelock/types.h"

namespace tidelock {

// NOLINTNEXTLINE(clang-analyzer-core.uninitialized.Assign): every member has an initial value.
struct Failure {
  enum class Code {
    // After any of these, the call has won or changed no lease, and never will. A wait that is over
    // may keep its place in line for a moment.
    kBusy,         // Others hold the name or are ahead in line, or it is cordoned.
    kGone,         // The lease or ticket has ended, or the handle is wrong.
    kRevoked,      // The lease runs to its deadline and no further.
    kFull,         // One of the service's tables, or a quota, is at its limit.
    kInvalid,      // A bad name, TTL, limit or value; or the client was destroyed, or forked.
    kDenied,       // This client's key does not give the right to do that.
    kRejected,     // This client's key, version or number of replicas is not the cluster's.
    kHistoryGone,  // The service no longer has the changes that a watch needs next.
    kNotExecuted,  // The service did not answer in time. Calling again is safe.

    // The grant took longer than its TTL to arrive. The client is releasing it.
    kTooLate,
    // It may have taken effect, or may yet. While the client lives it goes on asking, and gives
    // back any lease that turns out to have been granted. After adopt(), redeem() or transfer(),
    // make the same call again, and it gets what this one won.
    kUnknown,
    // The grant's token is not above one that this client had before it asked. So the cluster has
    // lost saved writes, and somebody else may hold the name. The client is releasing the grant.
    kStaleGrant,

    kConditionFailed,  // The lease that `if_held` names has ended. Nothing was done.
    kConflict,         // A record is not as `if_revision` or a guard says. Nothing was done.
  };

  Code code = Code::kUnknown;
  std::string message;           // For a person.
  std::optional<NameInfo> busy;  // Who is in the way, for a kBusy that did not wait.
};

// A T, or the reason why there is none.
template <class T>
class [[nodiscard]] Result {
 public:
  Result(T value) : content_(std::move(value)) {}
  Result(Failure failure) : content_(std::move(failure)) {}

  explicit operator bool() const { return std::holds_alternative<T>(content_); }
  [[nodiscard]] const Failure& failure() const { return std::get<Failure>(content_); }

  // These throw std::runtime_error, with the failure's message, if there is no value.
  T& value() & {
    if (!*this) throw std::runtime_error(failure().message);
    return std::get<T>(content_);
  }
  T value() && { return std::move(value()); }
  T* operator->() { return &value(); }

 private:
  std::variant<T, Failure> content_;
};

}  // namespace tidelock
