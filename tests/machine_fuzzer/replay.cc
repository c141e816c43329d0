// Runs a log from `machine_fuzzer --log` on the lease machine that this is linked with, and exits 1
// at the first answer or fingerprint that differs. See `compare`.
#include <fmt/core.h>

#include <iostream>
#include <iterator>

#include "slot.h"

int main() {
  using namespace tidelock;
  using namespace tidelock::leases::fuzzer;
  const Bytes input(std::istreambuf_iterator<char>(std::cin), {});
  const std::vector log = wire::decode<std::vector<Slot>>(input).value();
  leases::LeaseMachine machine({}, {.spread_from = log.front().floor});
  for (const Slot& slot : log) {
    Sink sink;
    const bool is_same = run_slot(machine, slot, sink) == slot.scrubbed &&
                         sink.answers == slot.answers &&
                         (!slot.whole_state || slot.whole_state == machine.fingerprint());
    if (is_same) continue;
    fmt::print("slot {} differs\n", slot.number);
    return 1;
  }
}
