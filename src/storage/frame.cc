#include "storage/frame.h"

#include "wire/codec.h"

namespace tidelock::storage {
namespace {

struct Envelope {
  Salt salt;
  Link link;
  ByteView body;  // A FrameHead, and then a digest and an Entry for each slot.
};

}  // namespace

void put_entry(Bytes& out, const nopaxos::LoggedEntry& entry) {
  wire::put(out, entry.prefix.mark.digest);
  wire::put(out, entry.entry);
}

Link put_frame(Bytes& out, Salt salt, Link previous, const FrameHead& head, ByteView entries) {
  const Bytes body = wire::encode(head).append(entries);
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
  wire::get(body, frame.head);
  while (body.ok() && !body.rest().empty()) {
    nopaxos::LoggedEntry& logged = frame.entries.emplace_back();
    logged.prefix.mark.slot = frame.head.keep + frame.entries.size();
    wire::get(body, logged.prefix.mark.digest);
    wire::get(body, logged.entry);
  }
  if (!body.ok()) return std::nullopt;
  return frame;
}

bool holds_later_frame(ByteView bytes, Salt salt) {
  return bytes.find(wire::encode(salt), 1) != ByteView::npos;
}

}  // namespace tidelock::storage
