#pragma once

#include <functional>
#include <map>

#include "admin/cluster_status.h"
#include "net/poller.h"
#include "server/operator_port.h"

namespace tidelock::server {

// Asks and instructs the servers of a running cluster. It needs the cluster key.
class Operator {
 public:
  using Wanted = std::function<bool(const ClusterStatus&)>;

  // `config` must outlive it. It waits up to `for_names` for DNS. Throws Error.
  explicit Operator(const config::Config& config,
                    Duration for_names = AddressBook::kFirstLookupsTimeout);
  Operator(const config::Config& config, const seal::KeyringWatch& keys,
           Duration for_names = AddressBook::kFirstLookupsTimeout);

  // From now on, each survey tells the servers that this idle spare runs, and which keys it has.
  void speak_for_spare(std::optional<std::uint8_t> index) { spare_ = index; }

  // Returns when every server has answered or proved to be down, or after `timeout`. It waits up to
  // 2 s for a server whose answer to an earlier survey came too late.
  ClusterStatus survey(Duration timeout);
  // For one of a series of surveys.
  [[nodiscard]] Duration survey_timeout() const;
  // Surveys until `wanted` accepts the status or `timeout` is over, and returns the last one.
  ClusterStatus await(const Wanted& wanted, Duration timeout);
  // For a command that needs a serving cluster: as await(), with time for an election or a failover
  // to end. It does not wait for a cluster in which no server answers.
  ClusterStatus await_service(const Wanted& wanted = &ClusterStatus::serving);
  // Sends it once. It takes effect only if that server has just answered a survey.
  void order(nopaxos::Node to, const Order& order) { port_.send(to, {number_, order}); }
  // As await(), repeating an order meanwhile.
  ClusterStatus insist(nopaxos::Node to, const Order& order, const Wanted& wanted,
                       Duration timeout);
  // The latest committed list that the nearest servers know. It is empty if the members have never
  // changed. Nothing if no server answers, though it waits up to `for_names` for DNS.
  std::optional<nopaxos::MemberList> ask_for_members(Duration for_names = {});
  // What each of the nearest servers sends to, if it has our members.
  std::vector<ReplicaAddresses> locate_replicas();
  // Where some sequencer hears that proxy.
  std::optional<net::HostPort> locate_proxy(std::uint8_t index);
  // Sends it once, just after a survey or another answer. Nothing if no answer comes in time.
  std::optional<Report> ask(std::uint8_t replica, const Order& order);
  // Likewise, for ReadConfig or ChangeConfig.
  std::optional<ConfigReport> ask_about_config(std::uint8_t replica, const Order& order);
  // All earlier cluster keys are retired, by our file or by a server's word.
  [[nodiscard]] seal::Epoch oldest_key() const { return port_.oldest_key(); }

 private:
  static constexpr Duration kAskAgainAfter = 20ms;
  static constexpr Duration kMinSurveyTimeout = 200ms;
  static constexpr Duration kMaxSurveyTimeout = 500ms;
  static constexpr Duration kFarthest = 2s;

  struct Distance {
    OrderNumber answered;  // The latest survey.
    bool far = false;      // That answer took longer than the survey's timeout.
  };

  void watch_socket();
  // The first few answers of the replicas and the sequencers.
  std::vector<Report> ask_nearest(const ReadMembers& question, Duration for_names);
  void collect_reports(ClusterStatus& status, Instant usual_end);

  const config::Config& config_;
  OperatorPort port_;
  net::Poller poller_;
  OrderNumber number_;
  std::optional<std::uint8_t> spare_;
  std::map<nopaxos::Node, Distance> distances_;
};

}  // namespace tidelock::server
