#include "trail/lines.h"

#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>

#include "leases/operations/events.h"

namespace tidelock::trail {
namespace {

// Appends one object and a newline. A Json would take several times as long.
class LineWriter {
 public:
  explicit LineWriter(std::string& out) : out_(out) {}

  // Leaves out an empty text. One that is not UTF-8 goes under KEY_base64.
  LineWriter& text(std::string_view key, std::string_view text) {
    const auto is_plain = [](char c) { return c >= ' ' && c <= '~' && c != '"' && c != '\\'; };
    if (text.empty()) return *this;
    if (std::ranges::all_of(text, is_plain)) {
      begin(key).append(1, '"').append(text).append(1, '"');
      return *this;
    }
    const auto dump = [&](auto bad_utf8) { return Json(text).dump(-1, ' ', true, bad_utf8); };
    const std::string quoted = dump(Json::error_handler_t::replace);
    if (quoted == dump(Json::error_handler_t::ignore)) {
      begin(key) += quoted;
    } else {
      begin(std::string(key) + "_base64") += Json(absl::Base64Escape(std::string(text))).dump();
    }
    return *this;
  }
  LineWriter& number(std::string_view key, std::uint64_t number) {  // Leaves out zero.
    if (number != 0) begin(key) += fmt::format_int(number).c_str();
    return *this;
  }
  LineWriter& flag(std::string_view key, bool flag) {  // Leaves out false.
    if (flag) begin(key) += "true";
    return *this;
  }
  LineWriter& time(std::string_view key, WallTime time) {
    return text(key, leases::time_text(time));
  }
  LineWriter& actor(const Actor& by) {
    return time("time", by.time).text("principal", by.principal).text("host", by.host);
  }
  void end() { out_ += "}\n"; }

 private:
  std::string& begin(std::string_view key) {
    return out_.append(1, std::exchange(separator_, ',')).append(1, '"').append(key).append("\":");
  }

  std::string& out_;
  char separator_ = '{';
};

std::optional<absl::Time> parse_as(const char* format, const std::string& text,
                                   absl::TimeZone zone) {
  absl::Time time;
  const bool parsed = absl::ParseTime(format, text, zone, &time, nullptr);
  if (!parsed || time < absl::UnixEpoch() || time > absl::FromUnixSeconds(1LL << 37))
    return std::nullopt;
  return time;
}

WallTime wall_time_at(absl::Time time) { return WallTime(Millis(absl::ToUnixMillis(time))); }

}  // namespace

void add_change(std::string& out, const Change& change) {
  LineWriter(out)
      .text("change", name(static_cast<leases::Event>(change.kind)))
      .text("name", change.name)
      .actor(change.by)
      .number("revision", change.revision)
      .number("token", change.token)
      .number("replaces", change.replaces)
      .flag("in_gang", change.in_gang)
      .flag("keeps_actor", change.keeps_actor)
      .flag("revoked", change.revoked)
      .flag("preempted", change.preempted)
      .number("unrenewed_ms", change.unrenewed.count())
      .text("value", change.value)
      .end();
}

void add_holder(std::string& out, const std::string& name, const Holder& holder) {
  LineWriter(out)
      .text("holder", holder.in_transfer ? "ticket" : "lease")
      .text("name", name)
      .actor(holder.by)
      .number("token", holder.token)
      .flag("revoked", holder.revoked)
      .flag("in_gang", holder.in_gang)
      .text("value", holder.value)
      .end();
}

void add_action(std::string& out, const leases::Action& action) {
  LineWriter(out)
      .text("action", action.kind)
      .text("subject", action.subject)
      .actor({action.by.principal, leases::host_text(action.by.host), action.by.time})
      .number("number", action.number)
      .text("detail", action.detail)
      .end();
}

void add_mark(std::string& out, std::string_view kind, const Progress& progress,
              WallTime gap_from) {
  LineWriter(out)
      .text("mark", kind)
      .time("from", gap_from)
      .time("time", progress.time)
      .time("read_at", progress.read_at > progress.time ? progress.read_at : WallTime{})
      .text("prefix", progress.prefix)
      .number("revision", progress.revision)
      .number("last_action", progress.action)
      .time("last_action_time", progress.action_time)
      .number("listed_from", progress.listed_from)
      .number("listed_to", progress.listed_to)
      .end();
}

Progress progress_in(const Json& mark) {
  const auto number = [&](const char* key) { return mark.value(key, std::uint64_t{0}); };
  return {.prefix = mark.value("prefix", ""),
          .revision = number("revision"),
          .time = time_in(mark),
          .action = number("last_action"),
          .action_time = time_in(mark, "last_action_time"),
          .listed_from = number("listed_from"),
          .listed_to = number("listed_to"),
          .read_at = time_in(mark, "read_at")};
}

WallTime time_in(const Json& line, const char* key) {
  const std::optional time = parse_as(absl::RFC3339_full, line.value(key, ""), absl::UTCTimeZone());
  return time ? wall_time_at(*time) : WallTime{};
}

std::optional<WallTime> parse_time(const std::string& text, WallTime now) {
  const absl::TimeZone zone = absl::LocalTimeZone();
  const auto parse = [&](std::string full) -> std::optional<WallTime> {
    std::ranges::replace(full, ' ', 'T');
    for (const char* format :
         {"%Y-%m-%dT%H:%M:%E*S%Ez", "%Y-%m-%dT%H:%M:%E*S", "%Y-%m-%dT%H:%M%Ez", "%Y-%m-%dT%H:%M"}) {
      if (const std::optional time = parse_as(format, full, zone)) return wall_time_at(*time);
    }
    return std::nullopt;
  };
  if (const std::optional time = parse(text)) return time;
  const absl::CivilDay today = absl::ToCivilDay(absl::FromChrono(now), zone);
  for (absl::CivilDay day = today + 1; day >= today - 2; --day) {
    const std::optional time = parse(absl::FormatCivilTime(day) + "T" + text);
    if (!time || *time <= now) return time;
  }
  return std::nullopt;
}

}  // namespace tidelock::trail
