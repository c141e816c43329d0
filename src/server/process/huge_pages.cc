#include "server/process/huge_pages.h"

#include <sys/auxv.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>

#include "server/process/process.h"

namespace tidelock::server {

void use_huge_pages() {
  const char* given = std::getenv("GLIBC_TUNABLES");
  const std::string others = given ? std::string(given) + ":" : "";
  const std::string tunable = "glibc.malloc.hugetlb=";
  // A program with privileges of its own would find the setting erased, and start again for ever.
  if (others.find(tunable) != std::string::npos || ::getauxval(AT_SECURE) != 0) return;

  std::vector<std::string> words;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string word; std::getline(command_line, word, '\0');) words.push_back(word);
  ::setenv("GLIBC_TUNABLES", (others + tunable + "1").c_str(), /*replace=*/1);
  ::execv("/proc/self/exe", argv_of(words).data());  // If that fails, small pages will do.
}

}  // namespace tidelock::server
