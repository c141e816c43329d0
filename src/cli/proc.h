#pragma once

#include <dirent.h>
#include <sys/select.h>

#include <charconv>
#include <numeric>
#include <string_view>
#include <vector>

namespace tidelock::cli {

// The process ids in /proc, or the descriptors in /proc/self/fd. Other names are left out.
[[nodiscard]] inline std::vector<int> numbers_in(const char* directory) {
  std::vector<int> all;
  DIR* entries = ::opendir(directory);  // A kill waits for this, and std::filesystem is slow.
  if (entries == nullptr) return all;
  while (const dirent* entry = ::readdir(entries)) {
    const std::string_view name = entry->d_name;
    int number = 0;
    if (std::from_chars(name.begin(), name.end(), number).ec == std::errc{}) all.push_back(number);
  }
  ::closedir(entries);
  return all;
}

[[nodiscard]] inline std::vector<int> open_descriptors() {
  std::vector<int> all = numbers_in("/proc/self/fd");
  if (!all.empty()) return all;
  all.resize(FD_SETSIZE);  // There is no /proc.
  std::iota(all.begin(), all.end(), 0);
  return all;
}

}  // namespace tidelock::cli
