#include "tidelock/types.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "api/translate.h"

namespace tidelock {

constexpr std::string_view kSavedMark = "-saved";

Clock::time_point Clock::now() { return api::to_public(net::now_counting_suspend()); }

std::string Handle::text() const {
  return fmt::format("{}-{:016x}{}", token, secret, saved ? kSavedMark : "");
}

std::optional<Handle> Handle::parse(std::string_view text) {
  const std::size_t dash = text.find('-');
  if (dash == std::string_view::npos) return std::nullopt;
  Handle handle{.saved = text.ends_with(kSavedMark)};
  const bool numbers = absl::SimpleAtoi(std::string(text.substr(0, dash)), &handle.token) &&
                       absl::SimpleHexAtoi(std::string(text.substr(dash + 1, 16)), &handle.secret);
  return numbers && handle.text() == text ? std::optional(handle) : std::nullopt;
}

}  // namespace tidelock
