#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string_view>

#include "base/rate_limit.h"
#include "http/workers.h"
#include "monitor/viewer.h"

namespace tidelock::monitor {

// Nothing if the request needs a pass.
[[nodiscard]] std::optional<http::Response> answer_anybody(const http::Request& request,
                                                           const Sighting& sighting);

// What the monitor answers at each path, and to whom. A request with no good pass, such as a health
// check, is answered on the loop, so it neither takes a worker nor waits for one.
class Site final : public http::Handler {
 public:
  Site(const Lookout& lookout, http::Loop& loop);

  void handle(std::shared_ptr<http::Exchange> exchange) override;
  [[nodiscard]] http::Response refusal(http::Status status, std::string_view why) const override;

 private:
  // What all the passes of one principal have in common.
  struct Share {
    std::shared_ptr<http::Party> party = std::make_shared<http::Party>();
    RateLimit searches;
  };

  void serve(std::shared_ptr<http::Exchange> exchange, const Viewer& viewer,
             const std::shared_ptr<const Sighting>& sighting);
  [[nodiscard]] Share& share_of(const Viewer& viewer, Instant now);

  const Lookout& lookout_;
  std::map<leases::PrincipalId, Share> shares_;
  http::Workers reporters_;  // These only compute, so that metrics never wait for the cluster.
  http::Workers searchers_;
};

}  // namespace tidelock::monitor
