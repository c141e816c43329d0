// How orders and reports travel. Both use wire/protobuf.h, so that releases can add to them.
//
// Release 0.2.0 knows only its own encoding, and ignores the padding of an order. So an order holds
// that encoding, and then the protobuf one where the padding was. A server answers in the newer of
// the encodings that it finds. Neither side has to remember the other's release.
#pragma once

#include <optional>

#include "seal/peer_channel.h"
#include "server/reports.h"

namespace tidelock::server {

// Appends one datagram to `out`.
void seal_order(seal::PeerChannel& channel, nopaxos::Node to, const Numbered<Order>& order,
                Bytes& out);
// An order of a later release is read as an Inquire. Returns nothing for a malformed one.
[[nodiscard]] std::optional<Numbered<Order>> decode_order(const seal::FromPeer& order);

// Encodes `report` for the sender of `order`. If it would not fit a datagram, the lists of the
// busiest hosts and principals, and the counts of sessions by reason, of retried reads, of
// streams and of grants and their ends, are left out.
[[nodiscard]] Bytes encode_report(Numbered<Report> report, const seal::FromPeer& order);
[[nodiscard]] std::optional<Numbered<Report>> decode_report(ByteView bytes);

}  // namespace tidelock::server
