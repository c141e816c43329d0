#include "net/entropy.h"

#include <unistd.h>

#include "net/descriptor.h"

namespace tidelock::net {

std::uint64_t system_entropy() {
  std::uint64_t bits = 0;
  require(::getentropy(&bits, sizeof bits), "get random bits from the kernel");
  return bits;
}

}  // namespace tidelock::net
