#pragma once

#include <cstdlib>
#include <filesystem>
#include <memory>
#include <string>

#include "net/descriptor.h"
#include "storage/disk.h"

namespace tidelock::storage {

// Carries out writes with blocking calls, past the page cache where the file system allows it.
class FileWriter {
 public:
  explicit FileWriter(std::filesystem::path directory) : directory_(std::move(directory)) {}

  void write(const DiskWrite& write);  // Throws an Error if it fails.

 private:
  void open(const std::string& file, bool sync_each_write);
  [[nodiscard]] ByteView aligned_copy(ByteView bytes);
  [[noreturn]] void fail(std::string_view action) const;

  std::filesystem::path directory_;
  std::string file_;  // The one that is open.
  bool syncs_each_write_ = false;
  net::Descriptor descriptor_;
  bool created_file_ = false;  // Since the directory was last synced.
  std::unique_ptr<char, decltype(&std::free)> buffer_{nullptr, &std::free};
  std::size_t buffer_size_ = 0;
};

void sync_directory(const std::filesystem::path& directory);

}  // namespace tidelock::storage
