#pragma once

#include <cstddef>
#include <functional>

namespace tidelock::leases {

// Whoever runs the side lanes while the router goes on. No result depends on how or when.
class Crew {
 public:
  using Work = std::function<void(std::size_t)>;

  virtual ~Crew() = default;

  // Calls `work` once with each number below `parts`: in any order, on any threads, and at any time
  // until finish() returns. The two calls alternate.
  virtual void start(std::size_t parts, const Work& work) = 0;
  virtual void finish() = 0;
};

}  // namespace tidelock::leases
