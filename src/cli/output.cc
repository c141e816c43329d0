#include "cli/output.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstring>

#include "api/actor_json.h"

namespace tidelock::cli {
namespace {

std::atomic<bool> wrote = false;
std::atomic<int> write_error = 0;

std::string dump(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

// A value is anyone's bytes, so all but the plainest text is quoted and escaped.
std::string as_word(const Json& json) {
  const auto is_plain = [](char c) { return c > ' ' && c <= '~' && c != '"'; };
  const auto* text = json.get_ptr<const std::string*>();
  const bool plain = text != nullptr && !text->empty() && std::ranges::all_of(*text, is_plain);
  return plain ? *text : json.dump(-1, ' ', true, Json::error_handler_t::replace);
}

std::string as_text(const Json& fields) {
  std::string line;
  for (const auto& [key, value] : fields.items()) {
    if (value.is_structured()) continue;
    line += fmt::format("{}{}={}", line.empty() ? "" : " ", key, as_word(value));
  }
  return line;
}

Json to_json(const NameInfo& info) {
  Json holders = Json::array();
  for (const Holder& holder : info.holders) {
    holders.push_back({{"token", holder.token},
                       {"remaining_ms", holder.remaining.count()},
                       {"limit", holder.limit},
                       {"in_transfer", holder.in_transfer},
                       {"revoked", holder.revoked},
                       {"value", holder.value}});
    api::add_actor(holders.back(), holder.by, holder.in_gang);
  }
  Json json{{"name", info.name},
            {"holder_count", info.holder_count},
            {"waiter_count", info.waiter_count},
            {"holders", std::move(holders)}};
  if (info.cordon) json["cordon"] = *info.cordon;
  for (const Waiter& waiter : info.waiters) {
    api::add_actor(json["waiters"].emplace_back(Json{{"place", waiter.place}}), waiter.by);
  }
  return json;
}

std::string holders_text(const Json& info) {
  std::string text;
  for (const Json& holder : info["holders"]) text += fmt::format("  {}\n", as_text(holder));
  for (const Json& waiter : info.value("waiters", Json::array()))
    text += fmt::format("  waiting {}\n", as_text(waiter));
  return text;
}

std::pair<const char*, Exit> name_and_exit(Failure::Code code) {
  using enum Failure::Code;
  switch (code) {
    case kBusy:
      return {"busy", Exit::kRefused};
    case kGone:
      return {"gone", Exit::kRefused};
    case kRevoked:
      return {"revoked", Exit::kRefused};
    case kFull:
      return {"full", Exit::kRefused};
    case kHistoryGone:
      return {"history_gone", Exit::kRefused};
    case kConditionFailed:
      return {"condition_failed", Exit::kRefused};
    case kConflict:
      return {"conflict", Exit::kRefused};
    case kInvalid:
      return {"invalid", Exit::kError};
    case kDenied:
      return {"denied", Exit::kError};
    case kRejected:
      return {"rejected", Exit::kError};
    case kNotExecuted:
      return {"not_executed", Exit::kUnavailable};
    case kTooLate:
      return {"too_late", Exit::kUnknown};
    case kStaleGrant:
      return {"stale_grant", Exit::kUnknown};
    case kUnknown:
      break;
  }
  return {"unknown", Exit::kUnknown};
}

}  // namespace

void write_output(std::string_view text) {
  if (output_is_lost()) return;
  wrote = true;
  std::fwrite(text.data(), 1, text.size(), stdout);
  std::fflush(stdout);
  if (std::ferror(stdout) != 0) lose_output(errno);
}

void write_warning(std::string_view text) { std::fwrite(text.data(), 1, text.size(), stderr); }

void lose_output(int error) {
  if (write_error.exchange(error) == 0) {
    warn("tidelock: cannot write the result: {}\n", std::strerror(error));
  }
}

bool output_is_lost() { return write_error != 0; }

Exit account_for_output(Exit exit) {
  if (exit != Exit::kDone) return exit;
  // A network filesystem may report a failed write only when the file is closed.
  const int copy = wrote ? ::dup(STDOUT_FILENO) : -1;
  if (copy >= 0 && ::close(copy) != 0) lose_output(errno);
  return output_is_lost() ? Exit::kUnknown : exit;
}

Exit answer(const Options& options, const Json& json, std::string_view text) {
  say("{}\n", options.json ? dump(json) : text);
  return Exit::kDone;
}

Exit fail(const Options& options, Exit exit, std::string_view error) {
  if (options.json) print(options, {{"error", error}});
  warn("tidelock: {}\n", error);
  return exit;
}

void print(const Options& options, const Json& fields) {
  say("{}\n", options.json ? dump(fields) : as_text(fields));
}

void print(const Options& options, const NameInfo& info) {
  print_all(options, std::span(&info, 1));
}

void print_all(const Options& options, const std::vector<Json>& lines) {
  std::string text;
  for (const Json& line : lines) (text += options.json ? dump(line) : as_text(line)) += '\n';
  write_output(text);
}

void print_all(const Options& options, std::span<const NameInfo> names) {
  constexpr std::size_t kLongestWrite = 1 << 20;
  std::string text;
  for (const NameInfo& info : names) {
    const Json json = to_json(info);
    text += options.json ? dump(json) + '\n' : as_text(json) + '\n' + holders_text(json);
    if (text.size() >= kLongestWrite) write_output(std::exchange(text, {}));
  }
  write_output(text);
}

Exit report(const Options& options, const Failure& failure) {
  const auto [code, exit] = name_and_exit(failure.code);
  Json json{{"error", failure.message}, {"code", code}};
  if (failure.busy) json["busy"] = to_json(*failure.busy);

  if (options.json) print(options, json);
  warn("tidelock: {}\n", failure.message);
  if (failure.busy) write_warning(holders_text(json["busy"]));
  return exit;
}

Millis::rep millis_until(Clock::time_point time) {
  return std::max(std::chrono::floor<Millis>(time - Clock::now()), 0ms).count();
}

}  // namespace tidelock::cli
