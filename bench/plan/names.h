#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "bench/plan/workload.h"

namespace tidelock::bench {

using NameId = std::uint32_t;

inline constexpr std::string_view kPreloadPrefix = "preloaded/";

// Numbers a workload's lease names, so that a record needs four bytes for one.
class Names {
 public:
  // A name is its prefix and this many digits, so two prefixes never spell the same name.
  static constexpr std::size_t kDigits = 8;
  static constexpr std::size_t kMaxTag = 7;

  // `tag` follows each prefix. It keeps runs apart that use one cluster.
  explicit Names(const Workload& workload, std::string tag = {});

  // The hottest name with `prefix`. The others follow it.
  [[nodiscard]] NameId first(std::string_view prefix) const;
  [[nodiscard]] std::string text(NameId name) const;
  [[nodiscard]] NameId id(std::string_view text) const;
  [[nodiscard]] NameId count() const { return families_.back().first + families_.back().count; }

 private:
  struct Family {
    std::string prefix;
    NameId first = 0;
    std::uint32_t count = 0;
  };

  std::string tag_;
  std::vector<Family> families_;
};

}  // namespace tidelock::bench
