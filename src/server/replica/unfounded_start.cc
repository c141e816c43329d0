#include "server/replica/unfounded_start.h"

#include "leases/logged_limits.h"
#include "leases/operations/requests.h"
#include "net/entropy.h"
#include "server/serial.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

// What `rotate-principal default --grace 0s` would send, as the cluster's very first client.
nopaxos::Stamped end_first_key(const leases::Limits& limits) {
  const nopaxos::Caller caller{{net::system_entropy(), net::system_entropy()}, leases::kOperator};
  const leases::ClientId client{limits.counts_from + 1};
  const leases::Administer rotation{Bytes(leases::kDefaultPrincipal),
                                    leases::Administer::Rotate{.serial = draw_serial()}};
  const std::vector<leases::Request> requests{
      leases::Register{}, leases::Write{.client = client, .number = {1}, .operation = rotation},
      leases::Goodbye{client}};

  nopaxos::Stamped stamped{wire::encode(nopaxos::BatchHeader{})};
  nopaxos::CallId call;
  for (const leases::Request& request : requests) {
    const Bytes body = wire::encode(request);
    wire::put(stamped.batch, nopaxos::Request{caller, ++call, body});
  }
  return stamped;
}

}  // namespace

nopaxos::UnfoundedStart unfounded_start(const config::Config& config) {
  return {leases::unfounded_config(config.first_limits).limits, end_first_key(config.limits)};
}

}  // namespace tidelock::server
