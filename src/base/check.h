// Assertions on our own invariants. A failed check stops the process, in release builds too. Never
// use one on input: bad input is dropped or refused.
//
//   check(leading, "only the leader commits a no-op");
//   check_le(sync_point, log.end(), "the sync point is inside the log");
//
// The comparing forms also print both values: "... is inside the log (8 <= 7 is false)".
#pragma once

#include <functional>
#include <source_location>
#include <string>
#include <string_view>

#include "base/debug_text.h"

namespace tidelock {

[[noreturn]] void invariant_broken(std::string_view what, std::source_location where);

inline void check(bool holds, std::string_view invariant,
                  std::source_location where = std::source_location::current()) {
  if (!holds) [[unlikely]] {
    invariant_broken(invariant, where);
  }
}

// One comparing form of check(). The right side is converted to the type of the left.
template <class Compare>
struct ComparingCheck {
  std::string_view symbol;

  template <class T>
  void operator()(const T& left, const std::type_identity_t<T>& right, std::string_view invariant,
                  std::source_location where = std::source_location::current()) const {
    if (!Compare{}(left, right)) [[unlikely]] {
      fail(left, right, invariant, where);
    }
  }

 private:
  template <class T>
  [[noreturn, gnu::cold, gnu::noinline]] void fail(const T& left, const T& right,
                                                   std::string_view invariant,
                                                   std::source_location where) const {
    std::string what(invariant);
    what.append(" (").append(debug_text(left)).append(symbol).append(debug_text(right));
    invariant_broken(what.append(" is false)"), where);
  }
};

inline constexpr ComparingCheck<std::equal_to<>> check_eq{" == "};
inline constexpr ComparingCheck<std::not_equal_to<>> check_ne{" != "};
inline constexpr ComparingCheck<std::less<>> check_lt{" < "};
inline constexpr ComparingCheck<std::less_equal<>> check_le{" <= "};
inline constexpr ComparingCheck<std::greater<>> check_gt{" > "};
inline constexpr ComparingCheck<std::greater_equal<>> check_ge{" >= "};

}  // namespace tidelock
