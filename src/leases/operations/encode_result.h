#pragma once

#include <type_traits>

#include "leases/operations/operations.h"
#include "protocol/batch.h"
#include "wire/codec.h"

namespace tidelock::leases {

// The limits on requests keep every result within one datagram. If a bug ever breaks that, the one
// request fails and the replicas go on. It may have taken effect, so the reason leaves that open.
// `T` is Result, or a type that encodes as one.
template <class T = Result>
void encode_result(const std::type_identity_t<T>& result, Bytes& out) {
  out.clear();
  wire::put(out, result);
  if (out.size() <= nopaxos::kMaxOutputBody) [[likely]] {
    return;
  }
  out = wire::encode<Result>(
      Failed{Failed::Reason::kAcknowledged, "the result is too large for a datagram, and is lost"});
}

}  // namespace tidelock::leases
