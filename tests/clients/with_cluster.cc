// Runs shell commands against a new cluster, until one fails. usage: with_cluster COMMAND...
#include <algorithm>

#include "clients/stage.h"

int main(int argc, char** argv) {
  const tidelock::clients::Stage stage;
  return std::any_of(argv + 1, argv + argc, std::system) ? 1 : 0;
}
