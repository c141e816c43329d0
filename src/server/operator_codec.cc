#include "server/operator_codec.h"

#include "previous/reports.h"
#include "wire/protobuf.h"

namespace tidelock::server {
namespace {

// Begins a protobuf report. It is an overlong varint, which no report of 0.2.0 begins with.
constexpr ByteView kProtobufReport("\x80\x00", 2);

BuildInfo previous_build() {
  return {.release = "0.2.0", .wire_format = 5, .disk_format = 11, .cluster_version = 1};
}

// Today's structs are those of 0.2.0 with more at their ends, so protobuf converts between them.
template <class PreviousBody>
Bytes to_previous(ByteView protobuf) {
  const auto message = wire::protobuf::decode<previous::Numbered<PreviousBody>>(protobuf);
  return message ? wire::encode(*message) : Bytes();
}

template <class Body, class PreviousBody>
std::optional<Numbered<Body>> from_previous(ByteView bytes) {
  const auto message = wire::decode<previous::Numbered<PreviousBody>>(bytes);
  if (!message) return std::nullopt;
  return wire::protobuf::decode<Numbered<Body>>(wire::protobuf::encode(*message));
}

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
    if constexpr (requires { body.status.events; }) {
      using enum nopaxos::Event;
      for (const nopaxos::Event event : {kReadSentAgain, kReadFellBack}) {
        body.status.events.counts[static_cast<std::size_t>(event)] = 0;
      }
    }
  };
  std::visit(clear, report);
}

}  // namespace

void seal_order(seal::PeerChannel& channel, nopaxos::Node to, const Numbered<Order>& order,
                Bytes& out) {
  const Bytes protobuf = wire::protobuf::encode(order);
  channel.seal(to, to_previous<previous::Order>(protobuf), out, protobuf);
}

std::optional<Numbered<Order>> decode_order(const seal::FromPeer& order) {
  if (!order.extension.empty()) return wire::protobuf::decode<Numbered<Order>>(order.extension);
  std::optional numbered = from_previous<Order, previous::Order>(order.message);
  auto* inquiry = numbered ? std::get_if<Inquire>(&numbered->body) : nullptr;
  if (inquiry != nullptr && inquiry->from) inquiry->from->process.build = previous_build();
  return numbered;
}

Bytes encode_report(Numbered<Report> report, const seal::FromPeer& order) {
  Bytes protobuf = wire::protobuf::encode(report);
  if (order.extension.empty()) return to_previous<previous::Report>(protobuf);
  if (kProtobufReport.size() + protobuf.size() > wire::kMaxMessage) {
    leave_out_statistics(report.body);
    protobuf = wire::protobuf::encode(report);
  }
  return Bytes(kProtobufReport) + protobuf;
}

std::optional<Numbered<Report>> decode_report(ByteView bytes) {
  if (bytes.starts_with(kProtobufReport)) {
    return wire::protobuf::decode<Numbered<Report>>(bytes.substr(kProtobufReport.size()));
  }
  std::optional report = from_previous<Report, previous::Report>(bytes);
  const auto name_build = [](auto& body) {
    if constexpr (requires { body.process; }) body.process.build = previous_build();
  };
  if (report) std::visit(name_build, report->body);
  return report;
}

}  // namespace tidelock::server
