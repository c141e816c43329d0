#include "cli/commands.h"

int main(int argc, char** argv) {
  using namespace tidelock::cli;
  Commands commands(TIDELOCK_VERSION);
  add_all(commands);
  return static_cast<int>(commands.run(std::vector<std::string>(argv + 1, argv + argc)));
}
