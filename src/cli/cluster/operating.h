// What the operators' commands share.
#pragma once

#include <fmt/core.h>

#include "admin/status/diagnosis.h"
#include "cli/flags.h"
#include "cli/output.h"
#include "config/table.h"
#include "net/clock.h"

namespace tidelock::cli {

inline constexpr Duration kSurveyTimeout = 1s;
inline constexpr Duration kProbeTimeout = 2s;
inline constexpr Duration kOrderTimeout = 10s;

inline constexpr const char* kTokensAboveHelp =
    "Only if a known token is ahead of the date: go on above this one, and not the date";

inline std::string describe_wait(leases::Millis known_max_ttl) {
  return fmt::format(
      "YOU RUN `tidelock shorten-wait --longest-ttl TTL`, with the highest max_ttl that this "
      "cluster, or any from its backups, has had. The highest known here is {}, but a raise can "
      "be missing. If etcd's clients had longer leases, add `--longest-anchor-ttl TTL`",
      config::duration_text(known_max_ttl));
}

// What an accepted loss does, whether by `accept-loss` or by `restore`.
inline Exit answer_succession(const Options& options, Json fields, std::string_view done,
                              const leases::Limits& limits, leases::Millis known_max_ttl) {
  fields["tokens_above"] = limits.counts_from;
  fields["grants_after_ms"] = limits.grants_from.count();
  fields["known_max_ttl_ms"] = known_max_ttl.count();
  return answer(options, fields,
                fmt::format("{}; tokens will be above {}, and nothing is granted until {}", done,
                            limits.counts_from, describe_wait(known_max_ttl)));
}

inline Exit fail_unserved(const Options& options, const server::ClusterStatus& status,
                          const config::Config& config) {
  const server::Finding why = diagnose(status, config).front();
  return fail(options, Exit::kUnavailable,
              fmt::format("the cluster is not serving: {}; {}", why.problem, why.advice));
}

// Says on standard error how long work is going: a line now and then, and none if it is quick.
class Progress {
 public:
  void show(std::string_view state) {
    if (net::now() - shown_at_ < kEvery) return;
    shown_at_ = net::now();
    warn("{:5.1f} s  {}\n", std::chrono::duration<double>(shown_at_ - began_at_).count(), state);
  }

 private:
  static constexpr Duration kEvery = 500ms;

  Instant began_at_ = net::now();
  Instant shown_at_ = began_at_;
};

}  // namespace tidelock::cli
