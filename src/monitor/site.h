#pragma once

#include <mutex>
#include <string>
#include <string_view>

#include "base/rate_limit.h"
#include "monitor/viewer.h"

namespace tidelock::monitor {

struct Visit {
  std::string path;
  std::string pass;
  std::string prefix;  // For a search.
};

struct Answer {
  int status = 200;
  std::string body;
  const char* type = "text/plain; charset=utf-8";
};

// What the monitor answers at each path, and to whom. Any thread may ask.
class Site {
 public:
  explicit Site(const Lookout& lookout) : lookout_(lookout) {}

  [[nodiscard]] Answer answer(const Visit& visit);

 private:
  static constexpr Rate kSearches{.per_second = 10, .burst = 20};  // By all viewers together.

  [[nodiscard]] Answer answer_search(const std::string& prefix, const Viewer& viewer,
                                     const Sighting& sighting);

  const Lookout& lookout_;
  std::mutex searches_mutex_;
  RateLimit searches_;
};

}  // namespace tidelock::monitor
