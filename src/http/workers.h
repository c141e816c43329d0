#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "http/server.h"

namespace tidelock::http {

// Threads for the answers that would hold up a loop. A free thread goes to the party that has the
// fewest, no party gets more than a quarter of them, and the last quarter is kept for upkeep.
// Use it only on its loop.
class Workers {
 public:
  Workers(Loop& loop, std::size_t threads);  // At least four.
  ~Workers();

  // Responds with the result of `answer`, or refuses if `party` has its share of the connections.
  void run(std::shared_ptr<Exchange> exchange, const std::shared_ptr<Party>& party, Work work,
           std::function<Response()> answer);

 private:
  class Crew;
  std::unique_ptr<Crew> crew_;
};

}  // namespace tidelock::http
