// The lines of an audit trail. Each is one JSON object, whose first key says what it is.
// docs/audit.md describes them.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "leases/operations/actor.h"
#include "tidelock/watch.h"

namespace tidelock::trail {

using Json = nlohmann::ordered_json;

inline constexpr std::string_view kChangeLine = R"({"change":)";
inline constexpr std::string_view kHolderLine = R"({"holder":)";
inline constexpr std::string_view kActionLine = R"({"action":)";
inline constexpr std::string_view kMarkLine = R"({"mark":)";

// The kinds of mark.
inline constexpr std::string_view kFileBegins = "file_begins";
inline constexpr std::string_view kProgress = "progress";
inline constexpr std::string_view kGapInChanges = "gap_in_changes";
inline constexpr std::string_view kGapInActions = "gap_in_actions";
inline constexpr std::string_view kListingBegins = "listing_begins";
inline constexpr std::string_view kListingEnds = "listing_ends";

// How far a trail has got. Every mark has it.
struct Progress {
  std::string prefix;
  Revision revision = 0;
  WallTime time;                  // The trail has every change before it.
  std::uint64_t action = 0;       // The last action's number,
  WallTime action_time;           // and its time, which tells it from another cluster's.
  std::uint64_t listed_from = 0;  // The files of the last whole listing since a gap, or zero.
  std::uint64_t listed_to = 0;
  WallTime
      read_at;  // No change up to `revision` is later, so a trail that begins here begins then.
};

void add_change(std::string& out, const Change& change);
void add_holder(std::string& out, const std::string& name, const Holder& holder);
void add_action(std::string& out, const leases::Action& action);
void add_mark(std::string& out, std::string_view kind, const Progress& progress,
              WallTime gap_from = {});

// These throw a Json::exception if the line is not as those write it.
[[nodiscard]] Progress progress_in(const Json& mark);
[[nodiscard]] WallTime time_in(const Json& line, const char* key = "time");  // Zero if it has none.

// Takes RFC 3339; or a local date and time; or a local time, which means the last one before `now`.
[[nodiscard]] std::optional<WallTime> parse_time(const std::string& text, WallTime now);

}  // namespace tidelock::trail
