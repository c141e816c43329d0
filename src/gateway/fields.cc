#include "gateway/fields.h"

#include <charconv>

namespace tidelock::gateway {
namespace {

nlohmann::json parse_body(const std::string& body, std::size_t most_objects) try {
  const std::size_t nul = body.find('\0');  // The parser would stop there.
  if (nul != std::string::npos) invalid("the body is not JSON in UTF-8; see byte {}", nul + 1);
  // The parser keeps only the last of two like fields. With a callback, it takes quadratic time for
  // an array of objects.
  using Event = nlohmann::json::parse_event_t;
  // No valid body is near these limits, which keep a large one from holding up its thread.
  constexpr std::size_t kMostFields = 64;
  constexpr std::size_t kMostEvents = 2 * leases::kMaxGang;
  std::size_t members = 0;
  std::size_t kept_members = 0;
  std::size_t objects = 0;
  std::size_t events = 0;
  const auto count_members = [&](int depth, Event event, const nlohmann::json& parsed) {
    if (event == Event::object_start && depth > 0 && ++objects > most_objects) {
      if (most_objects == 0) invalid("no field may hold a JSON object");
      invalid("the body has too many objects; at most {} are allowed", most_objects);
    }
    if (event == Event::object_end) kept_members += parsed.size();
    if (event == Event::key && ++members > kMostFields * (objects + 1)) {
      invalid("the body has too many fields");
    }
    if (++events > kMostEvents) {
      invalid("the body has too many values; a gang may have at most {} names", leases::kMaxGang);
    }
    return true;
  };
  nlohmann::json json = nlohmann::json::parse(body, count_members);
  if (!json.is_object()) invalid("the body must be a JSON object");
  if (kept_members != members) invalid("a field is given twice");
  return json;
} catch (const nlohmann::json::parse_error& error) {  // Its own message might quote a handle.
  invalid("the body is not JSON in UTF-8; see byte {}", error.byte);
} catch (const nlohmann::json::out_of_range&) {
  invalid("a number in the body is too large");
}

}  // namespace

std::uint64_t parse_decimal(std::string_view name, std::string_view text) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || end != text.end()) invalid("{} must be a string of digits", name);
  return number;
}

Fields fields_of_post(const http::Request& request, std::size_t most_objects) {
  if (!request.query.empty()) invalid("a POST takes its arguments in the body, not in the URL");
  return Fields(parse_body(request.body, most_objects));
}

Fields fields_of_get(const http::Request& request) {
  nlohmann::json parameters = nlohmann::json::object();
  for (const auto& [name, value] : request.query) {
    if (!parameters.emplace(name, value).second) invalid("a parameter is given twice");
  }
  return Fields(std::move(parameters));
}

}  // namespace tidelock::gateway
