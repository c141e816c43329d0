// Preloaded into a program, this resolves NAME.test to the IP addresses in the file of that name in
// the folder $FAKE_DNS. A name without a file does not exist, and hung.test is never answered.
#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <string>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** list) {
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"));
  const std::string name = host == nullptr ? "" : host;
  if (!name.ends_with(".test")) return real(host, service, hints, list);
  while (name == "hung.test") ::pause();

  int result = EAI_NONAME;
  std::ifstream records(std::getenv("FAKE_DNS") + ("/" + name));  // NOLINT(concurrency-mt-unsafe)
  for (std::string ip; records >> ip; list = &(*list)->ai_next) {
    result = real(ip.c_str(), service, hints, list);
    if (result != 0) break;
  }
  return result;
}
