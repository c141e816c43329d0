#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace tidelock::cli {

// The process ids in /proc, or the descriptors in /proc/self/fd. Other names are left out.
[[nodiscard]] inline std::vector<int> numbers_in(const char* directory) {
  std::vector<int> all;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(directory, ignored)) {
    const std::string name = entry.path().filename();
    if (name.find_first_not_of("0123456789") == std::string::npos) all.push_back(std::stoi(name));
  }
  return all;
}

}  // namespace tidelock::cli
