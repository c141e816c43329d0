#include "cli/commands.h"

int main(int argc, char** argv) {
  using namespace tidelock::cli;
  Commands commands(TIDELOCK_VERSION);
  return static_cast<int>(commands.run(argc, argv));
}
