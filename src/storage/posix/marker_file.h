#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/time.h"
#include "net/descriptor.h"
#include "storage/marker.h"
#include "storage/owner.h"

namespace tidelock::storage {

// The marker, in a mapped file of a memory-backed file system.
class MarkerFile {
 public:
  struct Unused {
    Instant since;
    std::uint64_t file = 0;  // See Directory::identity().
  };

  // Throws an Error if another process holds this owner's marker.
  MarkerFile(const std::filesystem::path& directory, const Owner& owner);
  MarkerFile(const MarkerFile&) = delete;
  MarkerFile& operator=(const MarkerFile&) = delete;
  ~MarkerFile();

  // Why the file cannot be trusted, in which case it holds nothing and keeps nothing; or empty.
  [[nodiscard]] const std::string& problem() const { return problem_; }
  [[nodiscard]] std::optional<Marker> get() const;
  void set(const std::optional<Marker>& marker);
  // The note lasts until the next set(), or a reboot.
  void note_unused(const Unused& note);
  [[nodiscard]] std::optional<Unused> unused() const;

 private:
  struct Contents;

  void map(const net::Descriptor& file);

  net::Descriptor lock_;
  Contents* contents_ = nullptr;
  std::string problem_;
};

}  // namespace tidelock::storage
