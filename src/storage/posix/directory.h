#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "net/descriptor.h"
#include "storage/posix/page_buffer.h"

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
  void note_write(const std::string& file, off_t offset, ByteView pages) const;  // Once it is done.

  // A write that reaches the known end of its file would give a truncated file its size back. So
  // the size is checked before such a write, and the page just before it is read back afterwards.
  [[nodiscard]] bool reaches_end(const std::string& file, off_t end) const;
  [[nodiscard]] bool ends_at(const std::string& file, off_t offset) const;
  void require_size(const std::string& file) const;
  void require_page_before(const std::string& file, off_t offset) const;
  // From the disk, into `buffer`. Nothing if the read fails.
  [[nodiscard]] std::optional<ByteView> read_page(const std::string& file, off_t offset,
                                                  PageBuffer& buffer) const;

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
  struct Page {
    off_t end = -1;
    std::uint64_t checksum = 0;
  };
  struct Written {
    std::shared_ptr<net::Descriptor> descriptor;  // It keeps the inode's number from being reused.
    off_t size = 0;
    std::array<Page, 2> last_pages{};  // Two, since the WAL writes its last page again.
  };

  [[nodiscard]] Written known(const std::string& file) const;
  [[nodiscard]] std::optional<std::pair<std::string, Written>> written_after(
      const std::string& file) const;  // In the order of names.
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
