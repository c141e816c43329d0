#include "server/process/log.h"

// Only this file uses spdlog, and it compiles its own copy. Loading the shared library would add
// 0.5 ms to every command's start. See journal/one-client-core.md.
#undef SPDLOG_COMPILED_LIB

#include <absl/strings/ascii.h>
#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <optional>

#include "net/clock.h"

namespace tidelock::server::log {
namespace {

constexpr std::size_t kMaxWaitingLines = 256;

std::string quoted_if_needed(const std::string& value) {
  const auto is_plain = [](char c) { return absl::ascii_isgraph(c) && c != '"' && c != '='; };
  if (!value.empty() && std::ranges::all_of(value, is_plain)) return value;
  return fmt::format("{:?}", value);
}

class Output {
 public:
  explicit Output(std::string_view server) {
    logger_ = std::make_shared<spdlog::async_logger>(
        std::string(server), std::make_shared<spdlog::sinks::stderr_sink_st>(), thread_,
        spdlog::async_overflow_policy::overrun_oldest);
    logger_->set_pattern("time=%Y-%m-%dT%H:%M:%S.%eZ level=%l server=%n %v",
                         spdlog::pattern_time_type::utc);
  }

  void write(spdlog::level::level_enum level, const char* event, const Fields& fields) {
    Allowance& allowance = allowances_[event];
    if (!allowance.limit.admit(kLinesPerEvent, net::now())) {
      ++allowance.suppressed;
      return;
    }
    std::string line = "event=" + quoted_if_needed(event);
    for (const auto& [key, value] : fields) {
      line += fmt::format(" {}={}", key, quoted_if_needed(value));
    }
    if (allowance.suppressed > 0) {
      line += fmt::format(" suppressed={}", std::exchange(allowance.suppressed, 0));
    }
    logger_->log(level, line);
  }

 private:
  struct Allowance {
    RateLimit limit;
    std::uint64_t suppressed = 0;
  };

  std::shared_ptr<spdlog::details::thread_pool> thread_ =
      std::make_shared<spdlog::details::thread_pool>(kMaxWaitingLines, 1);
  std::shared_ptr<spdlog::logger> logger_;
  std::map<std::string_view, Allowance> allowances_;  // No more than there are literals.
};

std::mutex output_mutex;
std::optional<Output> output;

void write(spdlog::level::level_enum level, const char* event, const Fields& fields) {
  const std::scoped_lock lock(output_mutex);
  if (output) output->write(level, event, fields);
}

}  // namespace

void info(const char* event, const Fields& fields) { write(spdlog::level::info, event, fields); }
void warn(const char* event, const Fields& fields) { write(spdlog::level::warn, event, fields); }
void error(const char* event, const Fields& fields) { write(spdlog::level::err, event, fields); }

Writer::Writer(std::string_view server) {
  const std::scoped_lock lock(output_mutex);
  output.emplace(server);
}

Writer::~Writer() {
  const std::scoped_lock lock(output_mutex);
  output.reset();
}

}  // namespace tidelock::server::log
