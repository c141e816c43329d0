#include "gateway/requests.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>
#include <charconv>

#include "api/translate.h"
#include "gateway/refusal.h"
#include "leases/relay.h"
#include "leases/streams.h"
#include "leases/validation.h"

namespace tidelock::gateway {
namespace {

template <class... Args>
[[noreturn]] void invalid(fmt::format_string<Args...> format, Args&&... args) {
  throw Refusal{kInvalid, fmt::format(format, std::forward<Args>(args)...)};
}

std::uint64_t parse_decimal(std::string_view name, std::string_view text) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || end != text.end()) invalid("{} must be a string of digits", name);
  return number;
}

// The members of a body, or the parameters of a URL. Reading one removes it, so that a misspelt one
// is left over. Null means absent, except where that would widen a write.
class Fields {
 public:
  explicit Fields(nlohmann::json object) : object_(std::move(object)) {}

  std::optional<std::string> optional_text(const char* name) {
    nlohmann::json field = take(name);
    if (field.is_null()) return std::nullopt;
    if (!field.is_string()) invalid("{} must be a string", name);
    return std::move(field.get_ref<std::string&>());
  }

  std::string text(const char* name) {
    std::optional found = optional_text(name);
    if (!found) invalid("{} is missing", name);
    return std::move(*found);
  }

  template <class Ordinal>
  std::optional<Ordinal> ordinal(const char* name) {
    const std::optional found = optional_text(name);
    return found ? std::optional(Ordinal{parse_decimal(name, *found)}) : std::nullopt;
  }

  std::uint64_t number(const char* name, std::uint64_t usual, std::uint64_t most) {
    const nlohmann::json field = take(name);
    if (field.is_null()) return usual;
    if (!field.is_number_unsigned() || field.get<std::uint64_t>() > most) {
      invalid("{} must be a whole number, and at most {}", name, most);
    }
    return field.get<std::uint64_t>();
  }

  Millis millis(const char* name, Millis usual) {
    return Millis(number(name, usual.count(), leases::kWidestLimits.max_ttl.count()));
  }

  // A wait for ever is spelt as a huge number, so this one is cut where a TTL is refused.
  Millis wait(Millis usual = {}) {
    const std::uint64_t asked = number("wait_ms", usual.count(), UINT64_MAX);
    return Millis(std::min<std::uint64_t>(asked, leases::kWidestLimits.max_wait.count()));
  }

  leases::Handle handle(const char* name, bool may_be_saved = false) {
    const std::optional parsed = Handle::parse(text(name));
    if (!parsed) invalid("{} must look like 42-0123456789abcdef", name);
    if (parsed->saved && !may_be_saved) invalid("{}", api::kHandleIsSaved);
    return api::to_wire(*parsed);
  }

  Bytes value() {
    const std::optional plain = optional_text("value");
    const std::optional encoded = optional_text("value_base64");
    if (plain && encoded) invalid("give value or value_base64, but not both");
    Bytes bytes = plain.value_or("");
    if (encoded && !absl::Base64Unescape(*encoded, &bytes)) invalid("value_base64 is not base64");
    return bytes;
  }

  leases::Get name_and_after() {
    return {text("name"), ordinal<leases::Token>("after").value_or(leases::Token{})};
  }

  Millis ttl() { return millis("ttl_ms", LeaseOptions{}.ttl); }

  leases::Terms terms() {
    return {ttl(), static_cast<std::uint16_t>(number("limit", leases::kExclusive, leases::kShared)),
            value()};
  }

  std::vector<leases::AcquireAll::Member> members() {
    const nlohmann::json names = take("names");
    if (!names.is_array()) invalid("names must be an array of strings");
    std::vector<leases::AcquireAll::Member> members;
    for (const nlohmann::json& name : names) {
      if (!name.is_string()) invalid("names must be an array of strings");
      members.push_back({name.get<std::string>()});
    }
    return members;
  }

  // Without a token, a revocation is of every holder.
  std::optional<leases::Token> victim() {
    refuse_null("token");
    return ordinal<leases::Token>("token");
  }

  std::optional<leases::Condition> condition() {
    refuse_null("if_held_name");
    refuse_null("if_held_token");
    std::optional name = optional_text("if_held_name");
    const std::optional token = ordinal<leases::Token>("if_held_token");
    if (name.has_value() != token.has_value())
      invalid("give if_held_name and if_held_token together");
    if (!name || !token) return std::nullopt;
    return leases::Condition{std::move(*name), *token};
  }

  // A ticket keeps its secret, so that a lost answer does not lose the ticket.
  leases::Adopt adoption() {
    if (object_["ticket"].is_null()) {
      object_.erase("ticket");
      return {handle("handle", /*may_be_saved=*/true)};
    }
    if (optional_text("handle")) invalid("give handle or ticket, but not both");
    const leases::Handle ticket = handle("ticket");
    return {ticket, ticket.secret};
  }

  void require_no_more() const {
    if (object_.empty()) return;
    invalid("this operation has no \"{}\"; see /openapi.yaml", object_.begin().key().substr(0, 16));
  }

 private:
  // A script's look-up gives null when it finds nothing, as when the holder that it meant has left.
  void refuse_null(const char* name) const {
    const auto found = object_.find(name);
    if (found != object_.end() && found->is_null()) invalid("{} must be a string, not null", name);
  }

  nlohmann::json take(const char* name) {
    const auto found = object_.find(name);
    if (found == object_.end()) return {};
    nlohmann::json field = std::move(*found);
    object_.erase(found);
    return field;
  }

  nlohmann::json object_;
};

template <class Parsed>
struct Route {
  std::string_view path;
  Parsed (*parse)(Fields&);
};

using Posted = leases::LeaseOperation;
constexpr auto kWrites = std::to_array<Route<Posted>>({
    {"/v1/renew",
     [](Fields& in) -> Posted {
       return leases::Renew{in.handle("handle"), in.millis("ttl_ms", {})};
     }},
    {"/v1/acquire",
     [](Fields& in) -> Posted {
       return leases::Acquire{in.text("name"), {}, in.terms(), in.wait()};
     }},
    {"/v1/release", [](Fields& in) -> Posted { return leases::Release{in.handle("handle")}; }},
    {"/v1/acquire-all",
     [](Fields& in) -> Posted {
       return leases::AcquireAll{in.members(), in.terms()};
     }},
    {"/v1/transfer", [](Fields& in) -> Posted { return leases::Transfer{in.handle("handle")}; }},
    {"/v1/redeem",
     [](Fields& in) -> Posted {
       return leases::Redeem{in.handle("ticket"), {}, in.ttl(), in.value()};
     }},
    {"/v1/revoke",
     [](Fields& in) -> Posted {
       return leases::Revoke{in.text("name"), in.victim()};
     }},
    {"/v1/revoke-waiters", [](Fields& in) -> Posted { return leases::ClearLine{in.text("name")}; }},
    {"/v1/hand-off", [](Fields& in) -> Posted { return leases::HandOff{in.handle("handle")}; }},
    {"/v1/adopt", [](Fields& in) -> Posted { return in.adoption(); }},
    {"/v1/set-value",
     [](Fields& in) -> Posted {
       return leases::SetValue{in.handle("handle", /*may_be_saved=*/true), in.value()};
     }},
    {"/v1/cordon",
     [](Fields& in) -> Posted {
       return leases::Cordon{in.text("name"), in.optional_text("reason").value_or("")};
     }},
    {"/v1/uncordon", [](Fields& in) -> Posted { return leases::Uncordon{in.text("name")}; }},
    {"/v1/preempt",
     [](Fields& in) -> Posted {
       return leases::Preempt{{in.text("name"), {}, in.terms(), in.wait(leases::Limits{}.max_wait)},
                              in.victim()};
     }},
});

constexpr auto kReads = std::to_array<Route<leases::Request>>({
    {"/v1/get", [](Fields& in) -> leases::Request { return leases::Inspect{in.name_and_after()}; }},
    {"/v1/waiters",
     [](Fields& in) -> leases::Request {
       return leases::Inspect{in.name_and_after(), /*only_waiters=*/true};
     }},
    {"/v1/gang", [](Fields& in) -> leases::Request { return leases::ReadGang{in.text("name")}; }},
    {"/v1/list",
     [](Fields& in) -> leases::Request {
       return leases::List{in.optional_text("prefix").value_or(""),
                           in.optional_text("after").value_or("")};
     }},
    {"/v1/validate",
     [](Fields& in) -> leases::Request {
       return leases::Validate{in.text("name"), {parse_decimal("token", in.text("token"))}};
     }},
    {"/v1/watch",
     [](Fields& in) -> leases::Request {
       leases::ReadRange range{.prefix = in.optional_text("prefix").value_or("")};
       const std::optional after = in.ordinal<leases::Revision>("after");
       const std::string initial = in.optional_text("initial").value_or("false");
       if (initial != "true" && initial != "false") invalid("initial must be true or false");
       if (initial == "true" && after) invalid("give initial or after, but not both");
       if (initial == "true") range.subject = leases::Subject::kHolders;
       if (after) range.after = leases::position_of(*after);
       return range;
     }},
});

template <class Parsed, std::size_t kCount>
const Route<Parsed>* route_in(const std::array<Route<Parsed>, kCount>& routes,
                              std::string_view path) {
  const auto* found = std::ranges::find(routes, path, &Route<Parsed>::path);
  return found == routes.end() ? nullptr : found;
}

void require_valid(const auto& parsed, const Fields& rest) {
  rest.require_no_more();
  if (const auto problem = leases::find_problem(parsed, leases::kWidestLimits))
    invalid("{}", *problem);
}

nlohmann::json parse_body(const std::string& body) try {
  const std::size_t nul = body.find('\0');  // The parser would stop there.
  if (nul != std::string::npos) invalid("the body is not JSON in UTF-8; see byte {}", nul + 1);
  // The parser keeps only the last of two like fields. With a callback, it takes quadratic time for
  // an array of objects.
  using Event = nlohmann::json::parse_event_t;
  // No valid body is near these limits, which keep a large one from holding up its thread.
  constexpr std::size_t kMostFields = 64;
  constexpr std::size_t kMostEvents = 2 * leases::kMaxGang;
  std::size_t members = 0;
  std::size_t events = 0;
  const auto count_members = [&](int depth, Event event, auto&) {
    if (event == Event::object_start && depth > 0) invalid("no field may hold a JSON object");
    if (event == Event::key && ++members > kMostFields) invalid("the body has too many fields");
    if (++events > kMostEvents) {
      invalid("the body has too many values; a gang may have at most {} names", leases::kMaxGang);
    }
    return true;
  };
  nlohmann::json json = nlohmann::json::parse(body, count_members);
  if (!json.is_object()) invalid("the body must be a JSON object");
  if (json.size() != members) invalid("a field is given twice");
  return json;
} catch (const nlohmann::json::parse_error& error) {  // Its own message might quote a handle.
  invalid("the body is not JSON in UTF-8; see byte {}", error.byte);
} catch (const nlohmann::json::out_of_range&) {
  invalid("a number in the body is too large");
}

Fields fields_of_post(const http::Request& request) {
  if (!request.query.empty()) invalid("a POST takes its arguments in the body, not in the URL");
  return Fields(parse_body(request.body));
}

}  // namespace

const std::string_view kAcquireGangPath = "/v1/acquire-gang";

std::optional<std::string_view> method_for(std::string_view path) {
  if (route_in(kWrites, path) != nullptr || path == kAcquireGangPath) return "POST";
  if (route_in(kReads, path) != nullptr) return "GET";
  return std::nullopt;
}

leases::Relay parse_write(const http::Request& request) {
  Fields fields = fields_of_post(request);
  leases::Operation write = leases::Relay{
      route_in(kWrites, request.path)->parse(fields), {}, fields.condition(), request.peer};
  require_valid(write, fields);
  return std::get<leases::Relay>(std::move(write));
}

client::GangRequest parse_gang(const http::Request& request) {
  Fields fields = fields_of_post(request);
  client::GangRequest gang{
      fields.handle("handle", /*may_be_saved=*/true), {}, fields.wait(), fields.condition()};
  std::vector<Bytes> names;
  for (auto& member : fields.members()) names.push_back(std::move(member.name));
  if (const leases::Problem problem = plan_gang(std::move(names), gang.plan))
    invalid("{}", *problem);
  require_valid(on_condition(gang.condition, leases::GangStep{.step = leases::GangStep::Confirm{}}),
                fields);
  return gang;
}

leases::Request parse_read(const http::Exchange& exchange) {
  nlohmann::json parameters = nlohmann::json::object();
  for (const auto& [name, value] : exchange.request().query) {
    if (!parameters.emplace(name, value).second) invalid("a parameter is given twice");
  }
  Fields fields(std::move(parameters));
  leases::Request read = route_in(kReads, exchange.request().path)->parse(fields);
  require_valid(read, fields);
  // An EventSource reconnects with its first URL, and says in this header how far it got.
  if (auto* watch = std::get_if<leases::ReadRange>(&read)) {
    if (const std::optional last = exchange.header("Last-Event-ID")) {
      watch->subject = leases::Subject::kChanges;
      watch->after = leases::position_of({parse_decimal("Last-Event-ID", *last)});
    }
  }
  return read;
}

}  // namespace tidelock::gateway
