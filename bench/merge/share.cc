#include "bench/merge/share.h"

#include <unistd.h>

#include <climits>

#include "bench/load/fleet.h"
#include "bench/merge/messages.h"
#include "net/clock.h"

namespace tidelock::bench {
namespace {

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), name.size() - 1);
  return name.data();
}

void answer_polls(Stream& merger, Fleet& fleet, Duration warmup) {
  for (Message poll; !(poll = receive(merger)).contains("collect");) {
    if (poll.contains("start")) {
      const Instant start = instant_of(poll["start"]);
      if (const Duration late = net::now() - (start - warmup); late > 0ns) {
        throw Error("it missed its start: it was told {} ms after the warm-up began", late / 1ms);
      }
      fleet.start_at(start);
    }
    const bool ready = fleet.ready();
    const bool finished = fleet.finished();
    send(merger, {{"clock", nanoseconds_of(net::now())}, {"ready", ready}, {"finished", finished}});
  }
}

void send_records(Stream& merger, const Recording& recording) {
  const Shelves& shelves = recording.archive.first_machine();
  const Message header{{"ended", nanoseconds_of(recording.facts.ended)},
                       {"counts", recording.facts.counts},
                       {"worker_cpu", recording.facts.worker_cpu},
                       {"bytes", shelves.size()}};
  send(merger, header);
  shelves.copy_to([&](ByteView bytes) { merger.write(bytes); });
  receive(merger);
}

}  // namespace

void run_share(const net::Address& merger_address, const config::Config& cluster,
               std::optional<std::uint32_t> workers) {
  Stream merger = Stream::connect(merger_address, net::now() + kLongestGathering);
  try {
    send(merger, {{"protocol", kShareProtocol}, {"host", host_name()}});
    const Message orders = receive(merger);
    Plan plan(orders.at("recipe"), "the merger's workload");
    plan.workers = workers;
    const Duration latest_start_in(orders.at("latest_start_in").get<std::int64_t>());
    Fleet fleet(plan, cluster, orders.at("machine"), net::now() + latest_start_in);
    answer_polls(merger, fleet, plan.workload.warmup);
    send_records(merger, fleet.recording());
  } catch (const std::exception& error) {
    send_error(merger, error.what());
    throw Error("the run with the merger at {} failed: {}", merger_address.text(), error.what());
  }
}

}  // namespace tidelock::bench
