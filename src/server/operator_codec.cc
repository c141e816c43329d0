#include "server/operator_codec.h"

#include "wire/codec.h"
#include "wire/protobuf.h"

namespace tidelock::server {
namespace {

// Begins a protobuf report. It is an overlong varint, which no report of 0.2.0 begins with.
constexpr ByteView kProtobufReport("\x80\x00", 2);

void leave_out_statistics(Report& report) {
  const auto clear = [](auto& body) {
    if constexpr (requires { body.frontend; }) {
      auto& stats = body.frontend.stats;
      stats.busiest_hosts.clear();
      stats.busiest_principals.clear();
      stats.watchers = 0;
      stats.stream_datagrams = stats.pushes_repeated = 0;
    }
    if constexpr (requires { body.status.session_changes; }) {
      body.status.session_changes.by_reason = {};
    }
    if constexpr (requires { body.lacks; }) body.status.view_changes.by_reason = {};
    if constexpr (requires { body.tally; }) body.tally = {};
    if constexpr (requires { body.overdue; }) body.overdue = {};
    if constexpr (requires { body.status.events; }) {
      using enum nopaxos::Event;
      for (const nopaxos::Event event : {kReadSentAgain, kReadFellBack}) {
        body.status.events.counts[static_cast<std::size_t>(event)] = 0;
      }
    }
  };
  std::visit(clear, report);
}

// The last resort, once every counter has grown for years.
void leave_out_histograms(Report& report) {
  const auto clear = [](auto& body) {
    if constexpr (requires { body.frontend; }) body.frontend.stats.latencies = {};
    if constexpr (requires { body.syncs; }) body.syncs.reset();
  };
  std::visit(clear, report);
}

}  // namespace

// The order itself lies in the datagram's padding. Before it comes an Inquire in the encoding of
// release 0.2.0: its number, and four empty fields.
seal::Datagrams seal_order(seal::PeerChannel& channel, nopaxos::Node to,
                           const Numbered<Order>& order, Bytes& out) {
  return channel.seal(to, wire::encode(order.number) + Bytes(4, '\0'), out,
                      wire::protobuf::encode(order));
}

std::optional<Numbered<Order>> decode_order(const seal::FromPeer& order) {
  if (order.extension.empty()) return std::nullopt;
  return wire::protobuf::decode<Numbered<Order>>(order.extension);
}

Bytes encode_report(Numbered<Report> report) {
  Bytes protobuf = wire::protobuf::encode(report);
  for (const auto leave_out : {leave_out_statistics, leave_out_histograms}) {
    if (kProtobufReport.size() + protobuf.size() <= wire::kMaxMessage) break;
    leave_out(report.body);
    protobuf = wire::protobuf::encode(report);
  }
  return Bytes(kProtobufReport) + protobuf;
}

std::optional<Numbered<Report>> decode_report(ByteView bytes) {
  if (!bytes.starts_with(kProtobufReport)) return std::nullopt;
  return wire::protobuf::decode<Numbered<Report>>(bytes.substr(kProtobufReport.size()));
}

std::optional<Numbered<Report>> decode_report_of_0_2(ByteView bytes, nopaxos::Role role) {
  wire::Cursor in(bytes);
  const OrderNumber number{in.varint()};
  if (!in.ok() || bytes.starts_with(kProtobufReport)) return std::nullopt;
  const ProcessReport process{
      .build = {.release = "0.2.0", .wire_format = 5, .disk_format = 11, .cluster_version = 1}};
  if (role == nopaxos::Role::kProxy) return Numbered<Report>{number, ProxyReport{process}};
  if (role == nopaxos::Role::kSequencer) return Numbered<Report>{number, SequencerReport{process}};
  return Numbered<Report>{number, ReplicaReport{process}};
}

}  // namespace tidelock::server
