#include "http/rpc.h"

#include <array>
#include <charconv>

namespace tidelock::http {

std::optional<Duration> parse_rpc_timeout(std::string_view text) {
  constexpr std::string_view kLetters = "HMSmun";
  constexpr std::array<Duration, kLetters.size()> kUnits{1h, 1min, 1s, 1ms, 1us, 1ns};
  std::uint32_t count = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), count);
  if (error != std::errc{} || text.end() - rest != 1) return std::nullopt;
  const std::size_t unit = kLetters.find(*rest);
  if (unit == std::string_view::npos || count > std::chrono::years(1) / kUnits[unit])
    return std::nullopt;
  return count * kUnits[unit];
}

}  // namespace tidelock::http
