#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/time.h"
#include "net/host_port.h"

namespace tidelock::config {

// Reads one TOML table strictly. Every error names the key and says what is allowed.
class Table {
 public:
  // `path` is where the table is in the file, such as "replicas[2]."; null stands for an empty one.
  Table(const toml::table* table, std::string path) : table_(table), path_(std::move(path)) {}

  [[nodiscard]] bool has(std::string_view key) { return find(key) != nullptr; }

  // Keys that must be there.
  std::string text(std::string_view key);
  net::HostPort address(std::string_view key);
  std::vector<std::uint8_t> indexes(std::string_view key, std::size_t limit);
  std::pair<double, double> range(std::string_view key, double least, double most);
  std::vector<Table> tables(std::string_view key, std::size_t least, std::size_t most);

  // Keys that may be left out.
  Table table(std::string_view key);
  std::size_t count(std::string_view key);  // A number, or the length of a list; otherwise zero.
  void read(std::string_view key, bool& value);
  void read(std::string_view key, std::uint64_t& value, std::uint64_t least, std::uint64_t most);
  void read(std::string_view key, std::uint32_t& value, std::uint32_t least, std::uint32_t most);
  void read(std::string_view key, double& value, double least, double most);
  void read(std::string_view key, Duration& value, Duration least, Duration most);
  void read(std::string_view key, std::chrono::milliseconds& value, Duration least, Duration most);

  // Call this last: a key that nobody has asked for is an error.
  void reject_unknown_keys() const;
  [[noreturn]] void reject(std::string_view key, std::string_view allowed) const;

 private:
  const toml::node* find(std::string_view key);

  const toml::table* table_;
  std::string path_;
  std::vector<std::string_view> known_keys_;
};

// As Table reads it: "80ms", "1.5s".
[[nodiscard]] std::string duration_text(Duration duration);

}  // namespace tidelock::config
