#include "base/check.h"

#include <fmt/core.h>

#include <cstdlib>

#include "base/last_words.h"

namespace tidelock {

void invariant_broken(std::string_view what, std::source_location where) {
  write_last_words(
      fmt::format("{}:{}: broken invariant: {}\n", where.file_name(), where.line(), what));
  std::abort();
}

}  // namespace tidelock
