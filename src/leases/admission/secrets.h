// Keeps the secrets of handles out of the replicated log.
//
// The lease machine only compares secrets for equality, so it works as well on their hashes. The
// server that opens a client's datagram hashes each secret before it passes the request on. Then
// WALs, snapshots and backups hold only hashes, and a client that presents a hash as a secret has
// it hashed a second time, which matches nothing.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "leases/operations/operations.h"

namespace tidelock::leases {

using SecretHash = absl::FunctionRef<std::uint64_t(std::uint64_t secret)>;

// Returns the encoded Request with each Secret replaced by its hash, and of the same size. The
// result may point into `buffer`. A request that does not decode might hold a secret anywhere, so
// it becomes an empty one, which the lease machine also answers as malformed.
[[nodiscard]] ByteView hash_secrets(ByteView request, SecretHash hash, Bytes& buffer);
// The same, for a caller that has decoded the request. It changes `decoded` too.
[[nodiscard]] ByteView hash_secrets(std::optional<Request>& decoded, SecretHash hash,
                                    Bytes& buffer);

}  // namespace tidelock::leases
