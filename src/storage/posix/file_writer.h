#pragma once

#include <string>

#include "net/descriptor.h"
#include "storage/posix/directory.h"
#include "storage/posix/page_buffer.h"

namespace tidelock::storage {

// Carries out writes with blocking calls, past the page cache where the file system allows it.
class FileWriter {
 public:
  explicit FileWriter(const Directory& directory) : directory_(directory) {}

  void write(const DiskWrite& write);  // Throws an Error if it fails.

 private:
  void open(const std::string& file, bool sync_each_write);
  void set_appending(bool on);

  const Directory& directory_;
  std::string file_;  // The one that is open.
  bool syncs_each_write_ = false;
  net::Descriptor descriptor_;
  bool appending_ = false;     // It has O_APPEND, so the kernel ignores a write's offset.
  bool created_file_ = false;  // Since the directory was last synced.
  PageBuffer buffer_;
};

}  // namespace tidelock::storage
