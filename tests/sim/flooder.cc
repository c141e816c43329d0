#include "sim/flooder.h"

namespace tidelock::sim {
namespace {

constexpr int kCallsPerDatagram = 20;
constexpr int kCopiesPerDatagram = nopaxos::kMaxCallsPerDatagram - 1;

}  // namespace

Flooder::Flooder(Cluster& cluster, Flood flood)
    : world_(cluster.world()),
      flood_(std::move(flood)),
      host_(flood_.host != nullptr ? *flood_.host : cluster.add_client()) {
  while (connections_.size() < flood_.connections) {
    connections_.push_back({world_.random.bits(), world_.random.bits()});
  }
  send_next();
}

void Flooder::put_new_calls(Bytes& datagram) {
  const Bytes read = wire::encode<leases::Request>(leases::Get{"flood"});
  const Bytes renewal = wire::encode<leases::Request>(leases::Write{{}, {1}, {}, leases::Renew{}});
  const auto priority = flood_.kind == Flood::Kind::kFalselyUrgent ? nopaxos::Priority::kUrgent
                                                                   : nopaxos::Priority::kOrdinary;
  for (int i = 0; i < kCallsPerDatagram; ++i) {
    wire::put(datagram,
              nopaxos::ToFrontend(nopaxos::Call{++last_call_, i % 2 ? renewal : read, priority}));
  }
}

// A frontend need not look at a copy's body, so these have none. The call changes now and then.
void Flooder::put_copies(Bytes& datagram) const {
  const Bytes list = wire::encode<leases::Request>(leases::List{});
  const nopaxos::CallId call{1 + static_cast<std::uint64_t>(world_.now() / 1s)};
  wire::put(datagram, nopaxos::ToFrontend(nopaxos::Call{call, list}));
  for (int i = 0; i < kCopiesPerDatagram; ++i) {
    wire::put(datagram, nopaxos::ToFrontend(nopaxos::Call{call, {}}));
  }
}

void Flooder::send_next() {
  Bytes datagram = wire::encode<nopaxos::ToFrontend>(nopaxos::Preamble{});
  flood_.kind == Flood::Kind::kCopies ? put_copies(datagram) : put_new_calls(datagram);
  ++sent_;
  const std::size_t connection = world_.random.below(connections_.size());
  world_.network.send({address(), flood_.targets[connection % flood_.targets.size()],
                       std::make_shared<const Bytes>(std::move(datagram)), connections_[connection],
                       flood_.credential});

  const auto pause = std::chrono::ceil<Duration>(1s / flood_.datagrams_per_second);
  world_.timeline.after(pause, [this, stopped = stopped_] {
    if (!*stopped) send_next();
  });
}

}  // namespace tidelock::sim
