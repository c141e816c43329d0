#include "cli/commands.h"

int main(int argc, char** argv) {
  using namespace tidelock::cli;
  Commands commands(TIDELOCK_VERSION);
  add_lease_grants(commands);
  add_lease_changes(commands);
  add_lease_reads(commands);
  return static_cast<int>(commands.run(argc, argv));
}
