#pragma once

#include <boost/pfr/core.hpp>

#include <chrono>
#include <ranges>
#include <string>
#include <string_view>
#include <type_traits>

namespace tidelock {

// Shows a value in the message of a failed check: a number, an enum, a duration, an instant, text,
// or an optional, a range or a plain struct of those.
template <class T>
std::string debug_text(const T& value) {
  if constexpr (std::is_arithmetic_v<T>) {
    return std::to_string(value);
  } else if constexpr (std::is_enum_v<T>) {
    return debug_text(static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (std::is_convertible_v<T, std::string_view>) {
    return std::string(std::string_view(value));
  } else if constexpr (std::is_convertible_v<T, std::chrono::nanoseconds>) {
    return debug_text(std::chrono::nanoseconds(value).count()).append("ns");
  } else if constexpr (requires { value.time_since_epoch(); }) {
    return debug_text(value.time_since_epoch());
  } else if constexpr (requires { value.has_value(); }) {
    return value.has_value() ? debug_text(*value) : "none";
  } else {
    std::string parts;
    int count = 0;
    const auto add = [&](const auto& part) {
      parts.append(count++ == 0 ? "" : " ").append(debug_text(part));
    };
    if constexpr (std::ranges::range<T>) {
      for (const auto& element : value) add(element);
    } else {
      boost::pfr::for_each_field(value, add);
    }
    return count == 1 ? parts : std::string("{").append(parts).append("}");
  }
}

}  // namespace tidelock
