#include "config/table.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"

namespace tidelock::config {

std::string Table::text(std::string_view key) {
  const toml::node* node = find(key);
  std::string value = node ? node->value_or(std::string()) : "";
  if (value.empty()) reject(key, "a string that is not empty");
  return value;
}

net::HostPort Table::address(std::string_view key) {
  const toml::node* node = find(key);
  if (!node || !node->is_string()) reject(key, "an address such as \"10.0.0.1:7400\"");
  net::HostPort address;
  try {
    address = net::HostPort::parse(text(key));
  } catch (const Error& error) {
    throw Error("{}{}: {}", path_, key, error.what());
  }
  const std::optional<net::Address>& literal = address.literal();
  if (address.port() == 0 || (literal && literal->with_port(0) == literal->any())) {
    reject(key, "an address that others can send to, with a port from 1 to 65535");
  }
  return address;
}

std::vector<std::uint8_t> Table::indexes(std::string_view key, std::size_t limit) {
  const std::string allowed = fmt::format("a list of numbers from 0 to {}", limit - 1);
  const toml::node* node = find(key);
  if (!node || !node->is_array()) reject(key, allowed);
  std::vector<std::uint8_t> values;
  for (const toml::node& element : *node->as_array()) {
    const auto value = element.value_exact<std::int64_t>();
    if (!value || static_cast<std::size_t>(*value) >= limit) reject(key, allowed);
    values.push_back(*value);
  }
  return values;
}

std::pair<double, double> Table::range(std::string_view key, double least, double most) {
  const toml::node* node = find(key);
  if (const toml::array* ends = node ? node->as_array() : nullptr; ends && ends->size() == 2) {
    const auto from = ends->front().value<double>();
    const auto to = ends->back().value<double>();
    if (from && to && least <= *from && *from <= *to && *to <= most) return {*from, *to};
  }
  reject(key, fmt::format("[least, most], both from {} to {}", least, most));
}

std::vector<Table> Table::tables(std::string_view key, std::size_t least, std::size_t most) {
  const toml::node* node = find(key);
  const std::size_t count = node && node->is_array_of_tables() ? node->as_array()->size() : 0;
  if (count < least || count > most || (node && count == 0)) {
    reject(key, fmt::format("{} to {} tables, each under [[{}]]", least, most, key));
  }
  std::vector<Table> tables;
  tables.reserve(count);
  for (std::size_t i = 0; i < count; ++i) {
    tables.emplace_back(node->as_array()->at(i).as_table(),
                        fmt::format("{}{}[{}].", path_, key, i));
  }
  return tables;
}

Table Table::table(std::string_view key) {
  const toml::node* node = find(key);
  if (node && !node->is_table()) reject(key, fmt::format("a table, under [{}{}]", path_, key));
  return {node ? node->as_table() : nullptr, fmt::format("{}{}.", path_, key)};
}

std::size_t Table::count(std::string_view key) {
  const toml::node* node = find(key);
  if (!node) return 0;
  return node->is_array() ? node->as_array()->size()
                          : node->value_exact<std::int64_t>().value_or(0);
}

void Table::read(std::string_view key, bool& value) {
  const toml::node* node = find(key);
  if (!node) return;
  if (!node->is_boolean()) reject(key, "true or false");
  value = node->as_boolean()->get();
}

void Table::read(std::string_view key, std::uint64_t& value, std::uint64_t least,
                 std::uint64_t most) {
  const toml::node* node = find(key);
  if (!node) return;
  const auto number = node->value_exact<std::int64_t>();
  if (!number || std::cmp_less(*number, least) || std::cmp_greater(*number, most)) {
    reject(key, fmt::format("a whole number from {} to {}", least, most));
  }
  value = *number;
}

void Table::read(std::string_view key, std::uint32_t& value, std::uint32_t least,
                 std::uint32_t most) {
  std::uint64_t wide = value;
  read(key, wide, least, most);
  value = wide;
}

void Table::read(std::string_view key, double& value, double least, double most) {
  const toml::node* node = find(key);
  if (!node) return;
  const auto number = node->value<double>();
  const bool in_range = number && *number >= least && *number <= most;
  if (!in_range) reject(key, fmt::format("a number from {} to {}", least, most));
  value = *number;
}

void Table::read(std::string_view key, Duration& value, Duration least, Duration most) {
  const toml::node* node = find(key);
  if (!node) return;
  absl::Duration parsed;
  if (!absl::ParseDuration(node->value_or(std::string()), &parsed) ||
      parsed < absl::FromChrono(least) || parsed > absl::FromChrono(most)) {
    reject(key, fmt::format(R"(a duration from "{}" to "{}")", duration_text(least),
                            duration_text(most)));
  }
  value = absl::ToChronoNanoseconds(parsed);
}

void Table::read(std::string_view key, std::chrono::milliseconds& value, Duration least,
                 Duration most) {
  Duration exact = value;
  read(key, exact, least, most);
  if (exact % 1ms != 0ms) reject(key, "a whole number of milliseconds");
  value = std::chrono::duration_cast<std::chrono::milliseconds>(exact);
}

void Table::reject_unknown_keys() const {
  if (!table_) return;
  for (const auto& [key, value] : *table_) {
    if (std::ranges::count(known_keys_, key.str()) > 0) continue;
    throw Error("{}{} is not a known key; allowed here: {}", path_, key.str(),
                fmt::join(known_keys_, ", "));
  }
}

void Table::reject(std::string_view key, std::string_view allowed) const {
  const bool present = table_ && table_->contains(key);
  throw Error("{}{} {}must be {}", path_, key, present ? "" : "is missing; it ", allowed);
}

const toml::node* Table::find(std::string_view key) {
  if (std::ranges::count(known_keys_, key) == 0) known_keys_.push_back(key);
  return table_ ? table_->get(key) : nullptr;
}

std::string duration_text(Duration duration) {
  return absl::FormatDuration(absl::FromChrono(duration));
}

}  // namespace tidelock::config
