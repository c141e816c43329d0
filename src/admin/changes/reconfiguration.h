// Changes the ClusterConfig of a running cluster.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "admin/operator.h"
#include "base/error.h"
#include "protocol/cluster_config.h"

namespace tidelock::server {

// A change was not made, or is not known to have been.
class ChangeFailed : public Error {
 public:
  enum class Kind : std::uint8_t { kRefused, kUnavailable, kUnknown };

  ChangeFailed(Kind kind, const std::string& why) : Error("{}", why), kind_(kind) {}
  [[nodiscard]] Kind kind() const { return kind_; }

 private:
  Kind kind_;
};

// Says why a change must not be made to a cluster in that state, if anything does.
using Objection = std::function<std::optional<std::string>(const ClusterStatus&)>;

// These throw ChangeFailed.

// The latest configuration in the leader's log, committed or not.
[[nodiscard]] ConfigReport leaders_config(Operator& admin);
// The configuration in force. It is refused while a change is under way.
[[nodiscard]] nopaxos::ClusterConfig read_config(Operator& admin);
// Returns once `next` is committed. Its number must be one more than that of the configuration in
// force, so a change never undoes another that was made since read_config().
// It may wait for a leader, so `objection` judges the survey just before each order.
void change_config(Operator& admin, const nopaxos::ClusterConfig& next,
                   const Objection& objection = nullptr);
// Returns once every replica has that configuration, or a later one, on its disk and in force.
// `consequence` says what it means if one does not.
void await_every_replica(Operator& admin, nopaxos::ConfigNumber number, Duration timeout,
                         std::string_view consequence);

}  // namespace tidelock::server
