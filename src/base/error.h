#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <utility>

namespace tidelock {

// A failure that a person has to act on. The message says what is wrong and what to do.
class Error : public std::runtime_error {
 public:
  template <class... Args>
  explicit Error(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

}  // namespace tidelock
