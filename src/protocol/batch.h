// What goes into the state machine from one slot, and what comes out.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "base/strong.h"
#include "base/time.h"
#include "wire/limits.h"

namespace tidelock::nopaxos {

// Chosen so that one of each, with its headers, fits wire::kMaxMessage.
inline constexpr std::size_t kMaxRequestBody = 1200;
inline constexpr std::size_t kMaxOutputBody = 1100;
inline constexpr std::size_t kMaxBatch = 1320;
// What a batch is filled to, so that its stamp fits one datagram. Only a lone request passes it.
inline constexpr std::size_t kFullBatch = wire::kFullMessage - 40;
// Full batches differ by up to one request of the usual size.
inline constexpr std::size_t kNearlyFullBatch = kFullBatch - 120;

// A hash of one client's public key. It decides who gets an answer and who owns a stored result, so
// a second public key with the same id would allow two holders of one lease.
using ConnectionId = Opaque128<struct ConnectionIdTag>;
using Credential = Ordinal<struct CredentialTag>;  // The principal's key that opened it.
using CallId = Ordinal<struct CallIdTag>;  // Pairs a reply with a request. A retry repeats it.

using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;  // For people. No rule reads it.

// Who sent a request, as the sequencer authenticated it.
struct Caller {
  ConnectionId connection;
  Credential credential;

  friend bool operator==(Caller, Caller) = default;
};

struct Request {
  Caller caller;
  CallId call;
  ByteView body;
};

// Each batch says which it has. Only a log of cluster version 4 may have a compact one: see
// compact_batch.h.
enum class BatchEncoding : std::uint8_t { kPlain, kCompact };

// A plain batch is this header, any number of Requests, and the sequencer's WallTime, which is
// shorter than any Request. One with no request is a tick. Releases up to 0.4.0 often left the date
// out.
struct BatchHeader {
  Duration clock{};  // The sequencer's ServiceClock, read after the requests came.
  // Elapsed time which that clock did not count. Each batch brings a new part of it.
  std::chrono::milliseconds withheld{};
};

// It gets two bytes of the header, or one once the clock needs nine, after two years.
constexpr std::chrono::milliseconds most_withheld_beside(Duration clock) {
  return clock.count() >> 56 == 0 ? 16'383ms : 127ms;
}
inline constexpr std::chrono::milliseconds kMostWithheldInVersion1{100};  // It ignores the rest.
inline constexpr std::size_t kMaxBatchHeader = 10;  // Less than any Request takes.
inline constexpr std::size_t kMaxBatchDate = 7;
inline constexpr std::size_t kMaxPackedRequests = kFullBatch - kMaxBatchHeader - kMaxBatchDate;
// A compact one has two more bytes, and is still shorter than any batch with a request.
constexpr bool is_tick(ByteView batch) {
  return batch.size() <= kMaxBatchHeader + kMaxBatchDate + 2;
}

// Something for a client: the reply to `call`, or a notice if `call` is zero.
struct Output {
  ConnectionId connection;
  CallId call;
  ByteView body;
};
inline constexpr std::size_t kMaxOutputFraming = 40;  // What an Output takes beside its body.

}  // namespace tidelock::nopaxos
