// The lease machine's snapshot. One that is accepted must give a machine that works.
#include <random>

#include "fuzz/callers.h"

namespace tidelock::fuzz {
namespace {

// The longest that a random run passes through.
Bytes genuine_snapshot() {
  std::vector<std::uint8_t> noise(20'000);
  std::generate(noise.begin(), noise.end(), std::minstd_rand{});
  Input input(noise.data(), noise.size());
  LeaseMachine machine(kSmallLimits);
  Bytes longest;
  for (Callers callers(machine, input); input.remaining_bytes() > 0; callers.step()) {
    Bytes snapshot = snapshot_of(machine);
    if (machine.census().waiters > 0 && snapshot.size() > longest.size()) longest = snapshot;
  }
  check(!longest.empty(), "the sample has a waiter");
  return longest;
}

}  // namespace

void run(Input& input) {
  static const Bytes genuine = genuine_snapshot();
  const Bytes snapshot = damaged(genuine, input);
  const auto split = input.ConsumeIntegralInRange<std::size_t>(0, snapshot.size());
  LeaseMachine machine(kSmallLimits);
  if (!machine.restore(snapshot.substr(0, split)) || !machine.restore(snapshot.substr(split)) ||
      !machine.finish_restore()) {
    return;
  }
  check_survives_snapshot(machine);
  for (Callers callers(machine, input); input.remaining_bytes() > 0;) callers.step();
}

}  // namespace tidelock::fuzz
