#pragma once

#include <dirent.h>

#include <charconv>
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

}  // namespace tidelock::cli
