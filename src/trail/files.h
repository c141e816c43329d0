// A trail's directory. Everything here throws Error if the disk fails.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "net/descriptor.h"

namespace tidelock::trail {

using Path = std::filesystem::path;

[[nodiscard]] std::vector<std::uint64_t> file_numbers(const Path& directory);  // In rising order.
[[nodiscard]] Path file_path(const Path& directory, std::uint64_t number);

// Calls `use` with each line, up to the first that a crash has torn. Returns the size of the torn
// part. A file that has just been deleted has no lines.
std::uint64_t read_lines(const Path& file, absl::FunctionRef<void(const std::string&)> use);

// Makes the disk and the kernel's cache agree on a file that an earlier process wrote.
void sync_inherited(const Path& file);

// The one writer of a directory.
class FileWriter {
 public:
  explicit FileWriter(Path directory);

  // Numbered after all others. It gets its name only once `first_line` is on the disk, so that the
  // newest file always says where the trail stands.
  void begin_file(std::string_view first_line);
  void append(std::string_view lines);
  void sync();
  // Deletes the oldest files until the rest fit in `bytes`, but none from `first_kept` on.
  void trim(std::uint64_t bytes, std::uint64_t first_kept);

  [[nodiscard]] const Path& directory() const { return directory_; }
  [[nodiscard]] std::uint64_t number() const { return number_; }  // Of the open file.
  [[nodiscard]] std::uint64_t size() const { return size_; }

 private:
  Path directory_;
  net::Descriptor locked_;  // The directory.
  net::Descriptor file_;
  std::uint64_t number_ = 0;
  std::uint64_t size_ = 0;
};

}  // namespace tidelock::trail
