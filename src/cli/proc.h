#pragma once

#include <dirent.h>
#include <sys/select.h>

#include <charconv>
#include <numeric>
#include <string_view>
#include <vector>

namespace tidelock::cli {

[[nodiscard]] inline std::vector<int> open_descriptors() {
  std::vector<int> all;
  DIR* entries = ::opendir("/proc/self/fd");
  if (entries == nullptr) {  // There is no /proc.
    all.resize(FD_SETSIZE);
    std::iota(all.begin(), all.end(), 0);
    return all;
  }
  while (const dirent* entry = ::readdir(entries)) {
    const std::string_view name = entry->d_name;
    int number = 0;
    if (std::from_chars(name.begin(), name.end(), number).ec == std::errc{}) all.push_back(number);
  }
  ::closedir(entries);
  return all;
}

}  // namespace tidelock::cli
