// A server's log: one line of key=value pairs (logfmt) for each event, on standard error.
//
//   log::warn("sequencer exited", {{"sequencer", 1}, {"pid", 4242}});
//   time=2027-01-04T15:32:18.250Z level=warning server=controller-0 event="sequencer exited" ...
#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/rate_limit.h"

namespace tidelock::server::log {

// For each event on its own, so that a flood of one hides no other. The next line that gets out
// says how many were `suppressed`.
inline constexpr Rate kLinesPerEvent{.per_second = 2, .burst = 30};

// Keys and handles have no formatter, so they cannot become fields.
struct Field {
  Field(const char* name, const auto& content) : key(name), value(fmt::to_string(content)) {}

  std::string_view key;
  std::string value;

  friend bool operator==(const Field&, const Field&) = default;
};
using Fields = std::vector<Field>;

// Any thread may call these. An event is a literal; whatever varies goes in the fields.
void info(const char* event, const Fields& fields = {});
void warn(const char* event, const Fields& fields = {});
void error(const char* event, const Fields& fields = {});

// While it lives, lines are written by a thread of its own, which drops the oldest when it falls
// behind. So a reader that stops reading cannot stall a server. Without one, nothing is written.
class Writer {
 public:
  explicit Writer(std::string_view server);
  Writer(const Writer&) = delete;
  ~Writer();  // Writes what is left.
};

}  // namespace tidelock::server::log
