#include "net/descriptor.h"

#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "base/error.h"

namespace tidelock::net {

Descriptor::Descriptor(int result, std::string_view action) : fd_(result) {
  require(result, action);
}

Descriptor& Descriptor::operator=(Descriptor&& other) noexcept {
  std::swap(fd_, other.fd_);
  return *this;
}

Descriptor::~Descriptor() {
  if (fd_ >= 0) ::close(fd_);
}

std::string last_error() { return std::generic_category().message(errno); }

void require(long result, std::string_view action) {
  if (result < 0) throw Error("cannot {}: {}", action, last_error());
}

}  // namespace tidelock::net
