// Reads that bypass the log. See docs/internals/reads.md.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "base/time.h"
#include "protocol/batch.h"
#include "protocol/entry.h"
#include "wire/codec.h"

namespace tidelock::nopaxos {

// Whether a request changes nothing, by its first byte. The state machine asserts these tags.
constexpr bool is_read_tag(std::size_t tag) {
  return (tag >= 3 && tag <= 7) || tag == 10 || (tag >= 12 && tag <= 16);
}
constexpr bool is_read(ByteView body) {
  return !body.empty() && is_read_tag(static_cast<std::uint8_t>(body.front()));
}

// Sequencer to replicas. `clock` is that of a Heartbeat.
struct ConfirmRequest {
  SessionNumber session;
  Duration clock{};
};

// Replica to sequencer: "after I heard that clock, I could still vote in this view and session."
// A leader also sends one unasked, with no clock. A sequencer of release 0.4.0 logs all reads, and
// dates no batch, until it has had one.
struct Confirmation {
  View view;
  SessionNumber session;
  Duration clock{};
};

using ReadBatchNumber = Ordinal<struct ReadBatchNumberTag>;
using ReadMask = std::uint64_t;  // Bit N stands for a batch's request N.
inline constexpr std::size_t kMaxReadsPerBatch = 64;

// Sequencer to one follower: run the `wanted` requests on a committed state that includes
// `committed`.
struct ReadBatch {
  SessionNumber session;
  ReadBatchNumber number;
  Mark committed;
  ReadMask wanted = 0;
  ByteView requests;
};

// Follower to sequencer: one Output for each of the `answered` requests, from the state at `slot`.
struct ReadResults {
  SessionNumber session;
  ReadBatchNumber number;
  Slot slot;
  ReadMask answered = 0;
  ByteView outputs;
};

// Calls `visit(request, its bytes)` for each of the concatenated `requests`. Returns the rest, from
// the first malformed one on.
ByteView for_each_request(ByteView requests, const auto& visit) {
  for (wire::Cursor in(requests); !requests.empty(); requests = in.rest()) {
    Request request;
    wire::get(in, request);
    if (!in.ok() || request.body.size() > kMaxRequestBody) break;
    visit(request, requests.substr(0, requests.size() - in.rest().size()));
  }
  return requests;
}

inline void append_selected(Bytes& out, ByteView requests, ReadMask selected) {
  for_each_request(requests, [&](const Request&, ByteView encoded) {
    if ((selected & 1) != 0) out += encoded;
    selected >>= 1;
  });
}

}  // namespace tidelock::nopaxos
