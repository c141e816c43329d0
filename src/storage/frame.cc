#include "storage/frame.h"

#include <algorithm>

#include "storage/compression.h"
#include "wire/codec.h"

namespace tidelock::storage {
namespace {

struct Envelope {
  Salt salt;
  Link link;
  ByteView body;  // A StoredHead, and then a digest and an Entry for each slot.
};

// Format 11 has a bool in place of the flags.
struct StoredHead {
  Run run;
  nopaxos::WriteNumber write;
  std::uint16_t flags = 0;  // `completes_write`, one bit for each voucher, and kCompressed.
  nopaxos::HardState hard_state;
  nopaxos::Slot keep;
  nopaxos::Slot snapshot;
};
static_assert(nopaxos::kMaxReplicas < 8);
constexpr std::uint16_t kCompressed = 1 << 8;

// In place of the entries. Zeros may follow it.
struct CompressedEntries {
  std::size_t size = 0;
  ByteView bytes;
};
// Readers bound their memory by the bytes that they read, so a frame that shrinks more is padded.
constexpr std::size_t kMostShrinkage = 3;

StoredHead pack_head(const FrameHead& head) {
  std::uint16_t flags = head.completes_write ? 1 : 0;
  for (std::size_t place = 0; place < head.vouchers.size(); ++place) {
    if (head.vouchers[place]) flags |= 2U << place;
  }
  return {head.run, head.write, flags, head.hard_state, head.keep, head.snapshot};
}

FrameHead unpack_head(const StoredHead& stored) {
  const auto& [run, write, flags, hard_state, keep, snapshot] = stored;
  FrameHead head{run, write, (flags & 1U) != 0, hard_state, keep, snapshot};
  for (std::size_t place = 0; place < head.vouchers.size(); ++place) {
    head.vouchers[place] = (flags & 2U << place) != 0;
  }
  return head;
}

Bytes body_of(StoredHead head, ByteView entries, bool compress) {
  constexpr std::size_t kFraming = 16;
  Bytes compressed;
  if (!compress || !append_compressed(compressed, entries) ||
      compressed.size() + kFraming > entries.size()) {
    return std::move(wire::encode(head).append(entries));
  }
  head.flags |= kCompressed;
  Bytes body = wire::encode(head);
  wire::put(body, CompressedEntries{entries.size(), compressed});
  body.resize(std::max(body.size(), entries.size() / kMostShrinkage + 1));
  return body;
}

}  // namespace

void put_entry(Bytes& out, const nopaxos::LoggedEntry& entry) {
  wire::put(out, entry.prefix.mark.digest);
  wire::put(out, entry.entry);
}

Link put_frame(Bytes& out, Salt salt, Link previous, const FrameHead& head, ByteView entries,
               bool compress) {
  const Bytes body = body_of(pack_head(head), entries, compress);
  const Link link{checksum(body, previous.value)};
  wire::put(out, Envelope{salt, link, body});
  return link;
}

std::optional<Frame> get_frame(ByteView bytes, Salt salt, Link previous) {
  wire::Cursor in(bytes);
  Envelope envelope;
  wire::get(in, envelope);
  if (!in.ok() || envelope.salt != salt) return std::nullopt;
  if (envelope.link.value != checksum(envelope.body, previous.value)) return std::nullopt;

  Frame frame{.link = envelope.link, .size = bytes.size() - in.rest().size()};
  wire::Cursor body(envelope.body);
  StoredHead head;
  wire::get(body, head);
  frame.head = unpack_head(head);
  Bytes expanded;
  if ((head.flags & kCompressed) != 0) {
    CompressedEntries entries;
    wire::get(body, entries);
    if (!body.ok() || entries.size > kMostShrinkage * envelope.body.size() ||
        !append_expanded(expanded, entries.bytes, entries.size)) {
      return std::nullopt;
    }
    body = wire::Cursor(expanded);
  }
  while (body.ok() && !body.rest().empty()) {
    nopaxos::LoggedEntry& logged = frame.entries.emplace_back();
    logged.prefix.mark.slot = frame.head.keep + frame.entries.size();
    wire::get(body, logged.prefix.mark.digest);
    wire::get(body, logged.entry);
  }
  if (!body.ok()) return std::nullopt;
  return frame;
}

FrameStart peek_frame(ByteView bytes) {
  wire::Cursor in(bytes);
  FrameStart start;
  wire::get(in, start);
  return start;
}

bool holds_later_frame(ByteView bytes, Salt salt) {
  return bytes.find(wire::encode(salt), 1) != ByteView::npos;
}

}  // namespace tidelock::storage
