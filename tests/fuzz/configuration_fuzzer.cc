// A configuration file either is refused with an Error, or can be written out and read again.
#include <netdb.h>

#include "base/error.h"
#include "config/config.h"
#include "fuzz/input.h"

// The linker sends look-ups here, to check that parsing never asks a name server.
extern "C" int __real_getaddrinfo(const char*, const char*, const addrinfo*, addrinfo**);
extern "C" int __wrap_getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                                  addrinfo** found) {
  tidelock::check((hints->ai_flags & AI_NUMERICHOST) != 0, "parsing resolves no name");
  return __real_getaddrinfo(host, port, hints, found);
}

namespace tidelock::fuzz {

void run(Input& input) {
  static const config::Path file = "/cluster/tidelock.toml";
  static const Bytes genuine = config::format(
      config::on_one_machine(file.parent_path(), net::Address::resolve("127.0.0.1:7400")), file);
  Bytes rewritten;
  try {
    rewritten = config::format(config::parse(damaged(genuine, input), file), file);
  } catch (const Error&) {
    return;
  }
  check(!config::parse(rewritten, file).replicas.empty(), "what was written can be read");
}

}  // namespace tidelock::fuzz
