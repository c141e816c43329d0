// etcd's errors. Its clients know each by its code and its exact text.
#pragma once

#include <functional>

#include "http/rpc.h"

namespace tidelock::etcd {

using Status = http::RpcStatus;
using Then = std::function<void(const Status* failure)>;  // Null, or one of those below.

namespace error {

using enum Status::Code;

inline constexpr Status kEmptyKey{kInvalidArgument, "etcdserver: key is not provided"};
inline constexpr Status kKeyNotFound{kInvalidArgument, "etcdserver: key not found"};
inline constexpr Status kValueProvided{kInvalidArgument, "etcdserver: value is provided"};
inline constexpr Status kLeaseProvided{kInvalidArgument, "etcdserver: lease is provided"};
inline constexpr Status kInvalidSort{kInvalidArgument, "etcdserver: invalid sort option"};
inline constexpr Status kTooLarge{kInvalidArgument, "etcdserver: request is too large"};
inline constexpr Status kTooManyOps{kInvalidArgument,
                                    "etcdserver: too many operations in txn request"};
inline constexpr Status kDuplicateKey{kInvalidArgument,
                                      "etcdserver: duplicate key given in txn request"};
inline constexpr Status kCompacted{kOutOfRange,
                                   "etcdserver: mvcc: required revision has been compacted"};
inline constexpr Status kFutureRevision{kOutOfRange,
                                        "etcdserver: mvcc: required revision is a future revision"};
inline constexpr Status kNoSpace{kResourceExhausted, "etcdserver: mvcc: database space exceeded"};
inline constexpr Status kTooManyRequests{kResourceExhausted, "etcdserver: too many requests"};
inline constexpr Status kLeaseNotFound{kNotFound, "etcdserver: requested lease not found"};
inline constexpr Status kLeaseExists{kFailedPrecondition, "etcdserver: lease already exists"};
inline constexpr Status kTtlTooLarge{kOutOfRange, "etcdserver: too large lease TTL"};
inline constexpr Status kDenied{kPermissionDenied, "etcdserver: permission denied"};
inline constexpr Status kNoUsers{kFailedPrecondition, "etcdserver: authentication is not enabled"};
inline constexpr Status kNotCapable{kUnimplemented, "etcdserver: not capable"};
inline constexpr Status kTimedOut{kUnavailable, "etcdserver: request timed out"};
inline constexpr Status kNoLeader{kUnavailable, "etcdserver: no leader"};
inline constexpr Status kUnhealthy{kUnavailable, "etcdserver: unhealthy cluster"};
inline constexpr Status kStopped{kUnavailable, "etcdserver: server stopped"};
inline constexpr Status kPastDeadline{kDeadlineExceeded, "context deadline exceeded"};
inline constexpr Status kSessionExpired{kUnknown, "mutex: session is expired"};
inline constexpr Status kNotElected{kUnknown, "election: not leader"};
inline constexpr Status kNobodyElected{kUnknown, "election: no leader"};
inline constexpr Status kNoLeaderKey{kUnknown, "\"leader\" field must be provided"};

// These have no text in etcd that a client looks for.
inline constexpr Status kMalformed{kInvalidArgument, "the request is malformed"};
inline constexpr Status kTooDeep{kInvalidArgument, "the request is nested too deeply"};
inline constexpr Status kRounded{
    kInvalidArgument,
    "a revision or a lease's id has been rounded; send all its digits, as a string"};
inline constexpr Status kTooMuchWork{kResourceExhausted,
                                     "the transaction's ranges cover over 8 million keys in all"};
inline constexpr Status kAnswerTooLarge{kResourceExhausted, "the answer would be over 1 GiB"};
inline constexpr Status kHistoryLost{kUnavailable, "a watch fell behind the history that is kept"};
inline constexpr Status kSpaceIsGone{kFailedPrecondition, "this front's space does not exist"};

}  // namespace error
}  // namespace tidelock::etcd
