// How orders and reports travel. Both use wire/protobuf.h, so that releases can add to them.
#pragma once

#include <optional>

#include "seal/peer_channel.h"
#include "server/reports.h"

namespace tidelock::server {

// Appends the datagrams to `out`.
seal::Datagrams seal_order(seal::PeerChannel& channel, nopaxos::Node to,
                           const Numbered<Order>& order, Bytes& out);
// An order of a later release is read as an Inquire. Returns nothing for a malformed one, or for
// one of release 0.2.0, which has no extension.
[[nodiscard]] std::optional<Numbered<Order>> decode_order(const seal::FromPeer& order);

// If `report` would not fit a message, the lists of the
// busiest hosts and principals, and the counts of sessions by reason, of retried reads, of
// streams and of grants and their ends, are left out.
[[nodiscard]] Bytes encode_report(Numbered<Report> report);
[[nodiscard]] std::optional<Numbered<Report>> decode_report(ByteView bytes);
// For an answer of release 0.2.0, this gives a report with nothing but that build, so that such a
// server is not taken for a stopped one.
[[nodiscard]] std::optional<Numbered<Report>> decode_report_of_0_2(ByteView bytes,
                                                                   nopaxos::Role role);

}  // namespace tidelock::server
