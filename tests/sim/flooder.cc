#include "sim/flooder.h"

namespace tidelock::sim {
namespace {

constexpr int kCallsPerDatagram = 20;

}  // namespace

Flooder::Flooder(Cluster& cluster, Flood flood)
    : world_(cluster.world()), flood_(std::move(flood)), address_(cluster.add_client().address()) {
  while (connections_.size() < flood_.connections) {
    connections_.push_back({world_.random.bits(), world_.random.bits()});
  }
  send_next();
}

void Flooder::send_next() {
  const Bytes read = wire::encode<leases::Request>(leases::Get{"flood"});
  const Bytes renewal = wire::encode<leases::Request>(leases::Write{{}, {1}, {}, leases::Renew{}});
  Bytes datagram = wire::encode<nopaxos::ToFrontend>(nopaxos::Preamble{});
  for (int i = 0; i < kCallsPerDatagram; ++i) {
    wire::put(datagram, nopaxos::ToFrontend(nopaxos::Call{++last_call_, i % 2 ? renewal : read}));
  }
  const std::size_t connection = world_.random.below(connections_.size());
  world_.network.send({address_, flood_.targets[connection % flood_.targets.size()],
                       std::make_shared<const Bytes>(std::move(datagram)), connections_[connection],
                       flood_.credential});

  const auto pause = std::chrono::ceil<Duration>(1s / flood_.datagrams_per_second);
  world_.timeline.after(pause, [this, stopped = stopped_] {
    if (!*stopped) send_next();
  });
}

}  // namespace tidelock::sim
