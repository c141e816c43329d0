#include "admin/operator.h"

#include <algorithm>
#include <thread>

#include "config/members.h"
#include "net/clock.h"

namespace tidelock::server {
namespace {

void record(ClusterStatus& status, std::uint8_t index, const ReplicaReport& report) {
  status.replicas[index] = report;
}

void record(ClusterStatus& status, std::uint8_t index, const SequencerReport& report) {
  status.sequencers[index] = report;
  for (const ControllerReport& controller : report.controllers) {
    if (controller.index < status.controllers.size())
      status.controllers[controller.index] = controller;
  }
}

void record(ClusterStatus& status, std::uint8_t index, const ProxyReport& report) {
  status.proxies[index] = report;
}

void record(ClusterStatus& /*status*/, std::uint8_t /*index*/, const BackupReport& /*report*/) {}
void record(ClusterStatus& /*status*/, std::uint8_t /*index*/, const ConfigReport& /*report*/) {}
void record(ClusterStatus& /*status*/, std::uint8_t /*index*/, const MembersReport& /*report*/) {}
void record(ClusterStatus& /*status*/, std::uint8_t /*index*/, const TailReport& /*report*/) {}

nopaxos::Node sender_of(const Report& report, std::uint8_t index) {
  if (std::holds_alternative<SequencerReport>(report)) return nopaxos::sequencer_node(index);
  if (std::holds_alternative<ProxyReport>(report)) return nopaxos::proxy_node(index);
  return nopaxos::replica_node(index);
}

}  // namespace

Operator::Operator(const config::Config& config, Duration for_names)
    : Operator(config, seal::KeyringWatch(config.cluster_key), for_names) {}

Operator::Operator(const config::Config& config, const seal::KeyringWatch& keys, Duration for_names)
    : config_(config), port_(config, keys, {}, {}, for_names) {
  watch_socket();
}

void Operator::watch_socket() {
  port_.socket().report_unreachable();
  poller_.watch(port_.socket().fd());
}

ClusterStatus Operator::survey(Duration timeout) {
  ClusterStatus status;
  status.replicas.resize(config_.replicas.size());
  status.sequencers.resize(config_.sequencers.size());
  status.proxies.resize(config_.proxies.size());
  status.controllers.resize(config_.controllers.size());
  status.listed = config::list_members(config_).group;
  status.vacant = vacancies_of(config_);
  if (port_.renew_socket_if_unfit()) watch_socket();
  port_.forget_closed_ports();
  ++number_;

  std::vector<nopaxos::Node> awaited = nodes_of(config_);
  const Instant usual_end = net::now() + timeout;
  const Instant far_end = std::max(usual_end, net::now() + kFarthest);
  const auto is_far = [&](nopaxos::Node node) { return distances_[node].far; };
  for (Instant ask_at = net::now(); !awaited.empty();) {
    const Instant give_up_at = std::ranges::any_of(awaited, is_far) ? far_end : usual_end;
    if (net::now() >= give_up_at) break;
    if (net::now() >= ask_at) {
      Inquire inquiry;
      if (spare_) inquiry.spare = {*spare_, port_.keyring().fingerprint, nopaxos::kLatestVersion};
      for (const nopaxos::Node node : awaited) port_.send(node, {number_, inquiry});
      ask_at = net::now() + kAskAgainAfter;
    }
    std::erase_if(awaited,
                  [&](auto node) { return port_.addresses().all(member_at(node)).empty(); });
    if (!awaited.empty()) poller_.wait_until(std::min(ask_at, give_up_at));
    collect_reports(status, usual_end);
    std::erase_if(awaited, [&](nopaxos::Node node) { return status.process(member_at(node)); });
    while (const std::optional member = port_.take_stopped()) {
      std::erase_if(awaited, [&](auto node) { return member_at(node) == member; });
    }
  }
  for (const nopaxos::Node silent : awaited) distances_[silent].far = false;
  for (const nopaxos::Node node : nodes_of(config_)) {
    const Member member = member_at(node);
    if (!status.process(member)) status.why_silent[member] = port_.explain_silence(member);
  }
  status.unresolved = port_.addresses().problems();
  status.complaint = port_.take_complaint();
  return status;
}

void Operator::collect_reports(ClusterStatus& status, Instant usual_end) {
  port_.drain([&](std::uint8_t index, const Numbered<Report>& report) {
    if (std::holds_alternative<MembersReport>(report.body)) return;
    Distance& distance = distances_[sender_of(report.body, index)];
    if (report.number > distance.answered) {
      distance = {report.number, report.number != number_ || net::now() > usual_end};
    }
    if (report.number != number_) return;
    std::visit([&](const auto& body) { record(status, index, body); }, report.body);
  });
}

Duration Operator::survey_timeout() const {
  return std::clamp<Duration>(config_.protocol.failure_timeout, kMinSurveyTimeout,
                              kMaxSurveyTimeout);
}

ClusterStatus Operator::await(const Wanted& wanted, Duration timeout) {
  const Instant give_up_at = net::now() + timeout;
  while (true) {
    ClusterStatus status = survey(survey_timeout());
    if (wanted(status) || net::now() >= give_up_at) return status;
    std::this_thread::sleep_for(kAskAgainAfter / 4);
  }
}

ClusterStatus Operator::await_service(const Wanted& wanted) {
  constexpr Duration kForAnyAnswer = 1s;
  constexpr Duration kForAnElection = 10s;
  ClusterStatus first = survey(kForAnyAnswer);
  return first.silent() || wanted(first) ? first : await(wanted, kForAnElection);
}

std::vector<Report> Operator::ask_nearest(const ReadMembers& question, Duration for_names) {
  std::vector<Report> answers;
  const Instant names_by = net::now() + for_names;
  std::vector<nopaxos::Node> nodes = nodes_of(config_);
  std::erase_if(nodes, [](nopaxos::Node node) { return node.role == nopaxos::Role::kProxy; });
  std::size_t accounted_for = 0;
  Instant end = net::now() + survey_timeout();
  for (Instant ask_at = net::now(); accounted_for < nodes.size() && net::now() < end;) {
    if (net::now() >= ask_at) {
      if (port_.renew_socket_if_unfit()) watch_socket();
      for (const nopaxos::Node node : nodes) port_.send(node, {number_, question});
      if (answers.empty() && net::now() < names_by && port_.addresses().awaits_lookup()) {
        end = net::now() + survey_timeout();
      }
      ask_at = net::now() + 2 * kAskAgainAfter;
      accounted_for = 0;
    }
    poller_.wait_until(std::min(ask_at, end));
    while (port_.take_stopped()) ++accounted_for;
    port_.drain([&](std::uint8_t /*index*/, const Numbered<Report>& report) {
      ++accounted_for;
      end = std::min(end, net::now() + kAskAgainAfter);
      answers.push_back(report.body);
    });
  }
  return answers;
}

// Servers tell each other at once, so the first few answers are as good as all.
std::optional<nopaxos::MemberList> Operator::ask_for_members(Duration for_names) {
  const std::vector<Report> answers = ask_nearest({}, for_names);
  if (answers.empty()) return std::nullopt;
  nopaxos::MemberNews latest;
  for (const Report& answer : answers) {
    const auto* report = std::get_if<MembersReport>(&answer);
    if (report == nullptr || !report->news.rank().is_committed()) continue;
    if (report->news.rank().supersedes(latest.rank())) latest = report->news;
  }
  return latest.members;
}

std::vector<ReplicaAddresses> Operator::locate_replicas() {
  std::vector<ReplicaAddresses> found;
  for (const Report& answer : ask_nearest({.locate_replicas = true}, {})) {
    const auto* report = std::get_if<MembersReport>(&answer);
    if (report == nullptr || !report->replica_addresses) continue;
    const ReplicaAddresses& theirs = *report->replica_addresses;
    if (theirs.members == config_.members_version &&
        theirs.by_index.size() == config_.replicas.size()) {
      found.push_back(theirs);
    }
  }
  return found;
}

std::optional<net::HostPort> Operator::locate_proxy(std::uint8_t index) {
  ++number_;
  std::optional<Bytes> address;
  for (const Instant end = net::now() + kFarthest; !address && net::now() < end;) {
    for (const nopaxos::Node node : nodes_of(config_)) {
      if (node.role == nopaxos::Role::kSequencer) port_.send(node, {number_, ReadMembers{index}});
    }
    const Instant ask_at = net::now() + kAskAgainAfter;
    while (!address && net::now() < ask_at) {
      poller_.wait_until(ask_at);
      while (port_.socket().take_unreachable()) continue;
      port_.drain([&](std::uint8_t /*index*/, const Numbered<Report>& report) {
        const auto* members = std::get_if<MembersReport>(&report.body);
        if (members == nullptr || report.number != number_ || !members->proxy_address) return;
        address = members->proxy_address;
      });
    }
  }
  return address ? std::optional(net::HostPort::parse(*address)) : std::nullopt;
}

std::optional<Report> Operator::ask(std::uint8_t replica, const Order& order) {
  port_.send(nopaxos::replica_node(replica), {++number_, order});
  std::optional<Report> answer;
  const Duration timeout =
      distances_[nopaxos::replica_node(replica)].far ? kFarthest : survey_timeout();
  for (const Instant end = net::now() + timeout; !answer && net::now() < end;) {
    poller_.wait_until(end);
    while (port_.socket().take_unreachable()) continue;
    port_.drain([&](std::uint8_t /*index*/, const Numbered<Report>& report) {
      if (report.number == number_) answer = report.body;
    });
  }
  return answer;
}

std::optional<ConfigReport> Operator::ask_about_config(std::uint8_t replica, const Order& order) {
  const std::optional<Report> answer = ask(replica, order);
  const auto* report = answer ? std::get_if<ConfigReport>(&*answer) : nullptr;
  return report != nullptr ? std::optional(*report) : std::nullopt;
}

ClusterStatus Operator::insist(nopaxos::Node to, const Order& order, const Wanted& wanted,
                               Duration timeout) {
  port_.send(to, {number_, order});
  return await(
      [&](const ClusterStatus& status) {
        if (wanted(status)) return true;
        port_.send(to, {number_, order});
        return false;
      },
      timeout);
}

}  // namespace tidelock::server
