// One process's part of a history: a file of JSON lines. checker/history.go describes the fields.
#pragma once

#include <csignal>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "tidelock/types.h"

namespace tidelock::audit {

using Record = nlohmann::json;

inline std::int64_t nanoseconds(Clock::time_point time) { return time.time_since_epoch().count(); }
inline std::int64_t now() { return nanoseconds(Clock::now()); }

// For a recorder that waits for SIGTERM. Call it before any thread starts.
inline sigset_t block_sigterm() {
  sigset_t signals{};
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGTERM);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

class History {
 public:
  History(const std::filesystem::path& folder, const std::string& author) : author_(author) {
    const std::filesystem::path file = folder / (author + ".jsonl");
    create_directories(folder);
    if (!exists(file)) out_.open(file);
    if (!out_.is_open()) throw std::runtime_error(file.string() + " exists, or cannot be written");
  }
  ~History() { add({{"op", "end"}}); }  // Without it, calls may be missing.

  void add(const Record& record) {
    const std::string line = record.dump() + '\n';
    const std::scoped_lock lock(mutex_);
    out_ << line;
  }

  // A word that appears nowhere else, so that a lease's value says which call made it.
  std::string unique_word() {
    const std::scoped_lock lock(mutex_);
    return author_ + '.' + std::to_string(++words_);
  }

 private:
  std::string author_;
  std::mutex mutex_;
  std::ofstream out_;
  std::uint64_t words_ = 0;
};

}  // namespace tidelock::audit
