// Preloaded into a command. It stops the process once, as Ctrl-Z would, before the call that
// $STOP_BEFORE names is made for a key file.
#include <dlfcn.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <cstring>

namespace {

template <class Function>
Function* after_a_stop(const char* call, const char* path) {
  static std::atomic<bool> has_stopped = false;
  const char* wanted = std::getenv("STOP_BEFORE");
  const bool is_key = std::strstr(path, ".key.") != nullptr && std::strstr(path, "ttl") == nullptr;
  if (wanted != nullptr && std::strcmp(wanted, call) == 0 && is_key &&
      !has_stopped.exchange(true)) {
    std::raise(SIGSTOP);
  }
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, call));
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int mkostemp(char* pattern, int flags) {
  return after_a_stop<int(char*, int)>("mkostemp", pattern)(pattern, flags);
}

extern "C" int rename(const char* from, const char* to) {
  return after_a_stop<int(const char*, const char*)>("rename", from)(from, to);
}
