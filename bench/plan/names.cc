#include "bench/plan/names.h"

#include <fmt/compile.h>

#include <algorithm>
#include <charconv>
#include <map>

namespace tidelock::bench {

Names::Names(const Workload& workload, std::string tag) : tag_(std::move(tag)) {
  std::map<std::string, std::uint32_t> counts{{std::string(kPreloadPrefix), workload.preload}};
  for (const Population& population : workload.populations) {
    std::uint32_t& count = counts[population.keys.prefix];
    count = std::max(count, population.keys.count);
  }
  NameId next = 0;
  for (const auto& [prefix, count] : counts) {
    families_.push_back({prefix, next, count});
    next += count;
  }
}

NameId Names::first(std::string_view prefix) const {
  return std::ranges::find(families_, prefix, &Family::prefix)->first;
}

std::string Names::text(NameId name) const {
  const Family& family = *std::prev(std::ranges::upper_bound(families_, name, {}, &Family::first));
  return fmt::format(FMT_COMPILE("{}{}{:0{}}"), family.prefix, tag_, name - family.first, kDigits);
}

NameId Names::id(std::string_view text) const {
  NameId rank = 0;
  std::from_chars(text.end() - kDigits, text.end(), rank);
  return first(text.substr(0, text.size() - kDigits - tag_.size())) + rank;
}

}  // namespace tidelock::bench
