#pragma once

#include <filesystem>
#include <fstream>

#include "base/bytes.h"
#include "base/error.h"
#include "net/descriptor.h"

namespace tidelock::bench {

// A file that is written anew, and that throws Error if it cannot be.
class OutputFile {
 public:
  explicit OutputFile(const std::filesystem::path& path) : path_(path), stream_(path) { write({}); }

  void write(ByteView bytes) {
    if (stream_ << bytes << std::flush) return;
    throw Error("cannot write {}: {}", path_.string(), net::last_error());
  }

 private:
  std::filesystem::path path_;
  std::ofstream stream_;
};

}  // namespace tidelock::bench
