// Keeps docs/settings.md true.
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "base/error.h"
#include "config/table.h"
#include "config/tuning.h"

namespace tidelock::config {
namespace {

std::string section_of_the_reference(std::string_view heading) {
  std::ifstream file(SETTINGS);
  const std::string text{std::istreambuf_iterator<char>(file), {}};
  const std::size_t start = text.find(fmt::format("## {}\n", heading));
  return text.substr(start, text.find("\n## ", start) - start);
}

template <class Value>
std::string as_in_the_reference(std::string_view key, Value value) {
  if constexpr (std::is_integral_v<Value>) {
    if (value == 0 || key.find("_bytes") == std::string_view::npos) return fmt::to_string(value);
    const auto bytes = static_cast<std::uint64_t>(value);
    const int unit = std::countr_zero(bytes) / 10;
    return fmt::format("{} {}iB", bytes >> (10 * unit), std::string_view(" KMG").at(unit));
  } else if constexpr (std::is_floating_point_v<Value>) {
    return fmt::to_string(value);
  } else {
    return duration_text(value);
  }
}

void expect_rows_under(std::string_view heading, auto each_key) {
  std::vector<testing::Matcher<std::string>> expected;
  const Config defaults{.limits = leases::kNewClusterLimits};
  each_key(defaults, [&](std::string_view key, auto... numbers) {
    expected.emplace_back(testing::StartsWith(
        fmt::format("{}` | {} | {} to {} |", key, as_in_the_reference(key, numbers)...)));
  });
  std::vector<std::string> rows = absl::StrSplit(section_of_the_reference(heading), "\n| `");
  rows.erase(rows.begin());
  EXPECT_THAT(rows, testing::ElementsAreArray(expected));
}

// The parser names the keys that it knows when it meets another, here just after `value`.
std::vector<std::string> keys_allowed_after(const std::string& value, const char* separator) {
  constexpr const char* kEveryRole = R"(
cluster_id = "test"
cluster_key = "cluster.key"
client_key = "client.key"
replicas = [{address = "a:1", data = "a"}, {address = "b:1", data = "b"}, {address = "c:1", data = "c"}]
sequencers = [{client_address = "d:1", peer_address = "d:2"}]
proxies = [{client_address = "e:1", peer_address = "e:2"}]
controllers = [{address = "d:3", sequencers = [0]}]
spares = [{address = "f:1", data = "f"}]
)";
  try {
    std::ignore =
        parse(absl::StrReplaceAll(kEveryRole, {{value, value + separator + "stray = 1"}}), "");
  } catch (const Error& error) {
    const std::vector<std::string> halves = absl::StrSplit(error.what(), "allowed here: ");
    if (halves.size() == 2) return absl::StrSplit(halves[1], ", ");
  }
  return {};
}

TEST(SettingsReference, HasTheDefaultAndTheRangeOfEachNumber) {
  expect_rows_under("Limits", [](auto& all, auto key) { each_limit_key(all, key); });
  expect_rows_under("Tuning", [](auto& all, auto key) { each_tuning_key(all, key); });
}

TEST(SettingsReference, HasEveryOtherKey) {
  for (const std::string last_value : {"test", "a:1", "d:1", "e:1", "d:3", "f:1"}) {
    const bool of_a_server = last_value != "test";
    const std::string section =
        section_of_the_reference(of_a_server ? "Each server" : "The cluster");
    const auto keys = keys_allowed_after(last_value + '"', of_a_server ? ", " : "\n");
    EXPECT_THAT(keys, testing::Not(testing::IsEmpty())) << last_value;
    for (const std::string& key : keys) EXPECT_THAT(section, testing::HasSubstr('`' + key + '`'));
  }
}

}  // namespace
}  // namespace tidelock::config
