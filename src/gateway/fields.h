// The arguments of a request. Whatever reads them throws Refusal if they are invalid.
#pragma once

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <algorithm>

#include "api/translate.h"
#include "gateway/refusal.h"
#include "leases/admission/validation.h"

namespace tidelock::gateway {

template <class... Args>
[[noreturn]] void invalid(fmt::format_string<Args...> format, Args&&... args) {
  throw Refusal{kInvalid, fmt::format(format, std::forward<Args>(args)...)};
}

[[nodiscard]] std::uint64_t parse_decimal(std::string_view name, std::string_view text);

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
    return parse_handle(name, text(name), may_be_saved);
  }

  std::vector<leases::Handle> handles(std::size_t most) {
    const nlohmann::json texts = take("handles");
    if (!texts.is_array() || texts.empty() || texts.size() > most ||
        !std::ranges::all_of(texts, &nlohmann::json::is_string)) {
      invalid("handles must be an array of 1 to {} strings", most);
    }
    std::vector<leases::Handle> all;
    for (const nlohmann::json& each : texts) {
      all.push_back(parse_handle("each handle", each.get_ref<const std::string&>(), false));
    }
    return all;
  }

  // Text, or any bytes under the name with "_base64".
  std::optional<Bytes> optional_bytes(const char* name) {
    std::optional plain = optional_text(name);
    const std::optional encoded = optional_text((std::string(name) + "_base64").c_str());
    if (!encoded) return plain;
    if (plain) invalid("give {0} or {0}_base64, but not both", name);
    if (!absl::Base64Unescape(*encoded, &plain.emplace())) invalid("{}_base64 is not base64", name);
    return plain;
  }

  Bytes value() { return optional_bytes("value").value_or(""); }

  // Each of the objects in an array, which may be absent.
  void each(const char* name, const auto& read) {
    refuse_null(name);
    nlohmann::json array = take(name);
    if (!array.is_null() && !array.is_array()) invalid("{} must be an array of objects", name);
    for (nlohmann::json& object : array) {
      if (!object.is_object()) invalid("{} must be an array of objects", name);
      Fields fields(std::move(object));
      read(fields);
      fields.require_no_more();
    }
  }

  leases::Get name_and_after() {
    return {text("name"), ordinal<leases::Token>("after").value_or(leases::Token{})};
  }

  Millis ttl() { return millis("ttl_ms", LeaseOptions{}.ttl); }

  leases::Terms terms() {
    return {ttl(), static_cast<std::uint16_t>(number("limit", leases::kExclusive, leases::kShared)),
            value()};
  }

  // Of all the names, unless there is a count.
  leases::LeaseOperation acquire_all() {
    refuse_null("count");
    const std::uint64_t count = number("count", UINT64_MAX, leases::kMaxMembers);
    if (count == UINT64_MAX) return leases::AcquireAll{members(), terms()};
    leases::AcquireSome some{{}, std::vector<leases::Secret>(count), terms()};
    for (auto& member : members()) some.candidates.names.push_back(std::move(member.name));
    return some;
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

  // A script's look-up gives null when it finds nothing, as when the holder that it meant has left.
  void refuse_null(const char* name) const {
    const auto found = object_.find(name);
    if (found != object_.end() && found->is_null())
      invalid("{} may be left out, but not null", name);
  }

 private:
  static leases::Handle parse_handle(const char* name, const std::string& text, bool may_be_saved) {
    const std::optional parsed = Handle::parse(text);
    if (!parsed) invalid("{} must look like 42-0123456789abcdef", name);
    if (parsed->saved && !may_be_saved) invalid("{}", api::kHandleIsSaved);
    return api::to_wire(*parsed);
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

// The body may have `most_objects` objects inside it.
[[nodiscard]] Fields fields_of_post(const http::Request& request, std::size_t most_objects = 0);
[[nodiscard]] Fields fields_of_get(const http::Request& request);

}  // namespace tidelock::gateway
