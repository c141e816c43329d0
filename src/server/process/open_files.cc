#include "server/process/open_files.h"

#include <sys/resource.h>

#include "net/descriptor.h"

namespace tidelock::server {

std::size_t raise_open_file_limit() {
  rlimit limit{};
  net::require(::getrlimit(RLIMIT_NOFILE, &limit), "read the limit on open files");
  limit.rlim_cur = limit.rlim_max;
  // If the kernel refuses, the caller judges the limit that there is.
  if (::setrlimit(RLIMIT_NOFILE, &limit) != 0) ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace tidelock::server
