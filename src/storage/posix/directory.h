#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "net/descriptor.h"

namespace tidelock::storage {

// A data directory, open and locked. Files are reached only through its descriptor, never by path:
// a volume that is mounted on the path later has files of the same names, and they must not be
// touched. Any thread may use it.
class Directory {
 public:
  // Throws an Error if the directory is unusable, or another process has it.
  explicit Directory(std::filesystem::path path);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }  // For messages.
  [[nodiscard]] const net::Descriptor& lock() const { return descriptor_; }

  // Throws an Error if the path now names another directory, or none.
  void require_in_place() const;
  // Likewise if a file that was opened for writing has lost its name or has shrunk, other than by
  // rename() or remove().
  void require_files_in_place() const;
  void note_size(const std::string& file, off_t at_least) const;  // After a write.
  // Whether a write that ends there would hide a truncation, by giving the file its size back.
  [[nodiscard]] bool would_hide_truncation(const std::string& file, off_t end) const;

  [[nodiscard]] std::vector<std::string> files() const;  // Sorted.
  [[nodiscard]] bool has(const std::string& file) const;
  // From the inode and its ctime, which no copy can set. Nothing if the file is missing.
  [[nodiscard]] std::optional<std::uint64_t> identity(const std::string& file) const;
  // As the system call does, it returns a descriptor or -1.
  [[nodiscard]] int try_open(const std::string& file, int flags) const;
  [[nodiscard]] net::Descriptor open(const std::string& file, int flags) const;

  // These three are durable once they return.
  void rename(const std::string& file, const std::string& to) const;
  void remove(const std::string& file) const;
  void sync() const;

  // Throws the Error that says what to do.
  [[noreturn]] void fail_to_write(const std::string& file, int error_number) const;
  [[noreturn]] void fail_as_changed(const std::string& file, std::string_view how) const;

 private:
  struct Written {
    std::shared_ptr<net::Descriptor> descriptor;  // It keeps the inode's number from being reused.
    off_t size = 0;
  };

  void remember(const std::string& file, int descriptor) const;
  void forget(const std::string& file) const;

  std::filesystem::path path_;
  net::Descriptor descriptor_;
  mutable std::mutex mutex_;
  mutable std::map<std::string, Written> written_;  // Guarded by mutex_.
};

void sync_directory(const std::filesystem::path& directory);
// Creates `directory` and its parents, durably, unless they exist.
void make_directory(const std::filesystem::path& directory);

}  // namespace tidelock::storage
