#include "trail/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <fstream>

#include "base/error.h"
#include "base/files.h"
#include "trail/lines.h"

namespace tidelock::trail {

Path file_path(const Path& directory, std::uint64_t number) {
  return directory / fmt::format("audit-{:08}.jsonl", number);
}

std::vector<std::uint64_t> file_numbers(const Path& directory) {
  constexpr std::string_view kStem = "audit-";
  std::vector<std::uint64_t> numbers;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(kStem)) continue;
    std::uint64_t number = 0;
    std::from_chars(name.data() + kStem.size(), name.data() + name.size(), number);
    if (file_path({}, number) == name) numbers.push_back(number);
  }
  if (error) throw Error("cannot read the directory {}: {}", directory.string(), error.message());
  std::ranges::sort(numbers);
  return numbers;
}

std::uint64_t read_lines(const Path& file, absl::FunctionRef<void(const std::string&)> use) {
  std::ifstream in(file, std::ios::binary);
  if (!in && errno == ENOENT) return 0;
  std::uint64_t torn = 0;
  std::uint64_t number = 0;
  for (std::string line; in.is_open() && std::getline(in, line);) {
    ++number;
    // A power cut can leave zeros before later lines.
    if (torn > 0 || in.eof() || line.find('\0') != std::string::npos) {
      torn += line.size() + (in.eof() ? 0 : 1);
      continue;
    }
    try {
      use(line);
    } catch (const Json::exception&) {
      throw Error("line {} of {} is not one that `tidelock audit` writes", number, file.string());
    }
  }
  if (!in.is_open() || in.bad())
    throw Error("cannot read {}: {}", file.string(), net::last_error());
  return torn;
}

void sync_inherited(const Path& file) {
  const std::string action = "sync " + file.string();
  const int opened = ::open(file.c_str(), O_RDONLY | O_CLOEXEC);
  if (opened < 0 && errno == ENOENT) return;  // An operator has just moved it.
  const net::Descriptor descriptor(opened, action);
  net::require(::fdatasync(opened), action);
  // After a failed sync, the cache may hold pages that the disk does not.
  ::posix_fadvise(opened, 0, 0, POSIX_FADV_DONTNEED);
}

FileWriter::FileWriter(Path directory) : directory_(std::move(directory)) {
  std::error_code error;
  create_directories(directory_, error);
  if (error) throw Error("cannot make the directory {}: {}", directory_.string(), error.message());
  locked_ = {::open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC),
             "open " + directory_.string()};
  const int locked = ::flock(locked_.get(), LOCK_EX | LOCK_NB);
  if (locked < 0 && errno == EWOULDBLOCK) {
    throw Error("another `tidelock audit` is writing to {}", directory_.string());
  }
  net::require(locked, "lock " + directory_.string());
}

void FileWriter::begin_file(std::string_view first_line) {
  if (file_.get() >= 0) sync();
  const std::vector numbers = file_numbers(directory_);
  number_ = std::max(number_, numbers.empty() ? 0 : numbers.back()) + 1;
  size_ = 0;
  const Path draft = directory_ / ".audit-draft";
  ::unlink(draft.c_str());
  file_ = {::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0640),
           "make " + draft.string()};
  append(first_line);
  sync();
  const Path path = file_path(directory_, number_);
  net::require(::rename(draft.c_str(), path.c_str()), "make " + path.string());
  net::require(fsync_directory(locked_.get()), "sync " + directory_.string());
}

void FileWriter::append(std::string_view lines) {
  size_ += lines.size();
  while (!lines.empty()) {
    const ssize_t written = ::write(file_.get(), lines.data(), lines.size());
    if (written < 0) net::require(written, "write " + file_path(directory_, number_).string());
    lines.remove_prefix(written);
  }
}

void FileWriter::sync() {
  net::require(::fdatasync(file_.get()), "sync " + file_path(directory_, number_).string());
}

void FileWriter::trim(std::uint64_t bytes, std::uint64_t first_kept) {
  const std::vector numbers = file_numbers(directory_);
  std::uint64_t total = 0;
  for (auto number = numbers.rbegin(); number != numbers.rend(); ++number) {
    const Path path = file_path(directory_, *number);
    std::error_code error;
    const std::uint64_t size = file_size(path, error);
    if (error) continue;  // An operator has just moved it.
    total += size;
    if (total > bytes && *number < first_kept) remove(path, error);
    if (error) throw Error("cannot delete {}: {}", path.string(), error.message());
  }
}

}  // namespace tidelock::trail
