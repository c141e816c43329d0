#pragma once

#include "cli/output.h"

namespace tidelock::cli {

// Shows each piece of news, and sits out outages, until there is some other failure.
Exit follow(const Options& options, auto& follower, auto show) {
  for (bool in_outage = false; !output_is_lost();) {
    auto news = follower.next().wait();
    if (news) {
      show(news.value());
    } else if (news.failure().code != Failure::Code::kNotExecuted) {
      return report(options, news.failure());
    } else if (!in_outage) {
      warn("tidelock: the cluster is not answering; still trying\n");
    }
    in_outage = !news;
  }
  return Exit::kUnknown;
}

}  // namespace tidelock::cli
