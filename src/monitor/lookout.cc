#include "monitor/lookout.h"

#include <algorithm>
#include <condition_variable>

#include "admin/moves.h"
#include "admin/status/diagnosis.h"
#include "base/error.h"
#include "config/members.h"
#include "server/process/log.h"

namespace tidelock::monitor {
namespace {

namespace log = server::log;

std::filesystem::file_time_type written(const config::Path& file) {
  std::error_code ignored;  // Loading it will say what is wrong.
  return last_write_time(file, ignored);
}

}  // namespace

Lookout::Line::Line(config::Config given, const nopaxos::MemberList& logged,
                    std::vector<config::Move> found)
    : file(std::move(given)),
      members(logged),
      moves(std::move(found)),
      config(with_moves(with_members(file, members), moves)) {}

Lookout::Lookout(config::Path config_file)
    : config_file_(std::move(config_file)),
      config_written_(written(config_file_)),
      line_(std::make_unique<Line>(config::load(config_file_))) {
  look();
  if (follow_members()) look();
  // The first list is read page by page, so a long one leaves that sighting stale.
  if (!last_list_.empty() && net::now() - draft_.at > kInterval) look();
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

std::shared_ptr<const Sighting> Lookout::latest() const {
  const std::scoped_lock lock(latest_mutex_);
  return latest_;
}

void Lookout::run(const std::stop_token& stop) {
  std::mutex unshared;
  std::unique_lock lock(unshared);
  std::condition_variable_any alarm;
  const auto stopped = [&] { return stop.stop_requested(); };
  while (!alarm.wait_for(lock, stop, draft_.at + kInterval - net::now(), stopped)) {
    follow_config_file();
    try {
      follow_members();
      follow_moves();
      look();
    } catch (const Error& error) {  // Such as a lack of descriptors. Sightings go stale meanwhile.
      log::error("cannot look at the cluster", {{"why", error.what()}});
    }
  }
}

// As with a key file, a read that failed is tried again.
void Lookout::follow_config_file() {
  const auto found = written(config_file_);
  if (std::exchange(config_written_, found) == found && config_problem_.empty()) return;
  const std::string old_problem = std::exchange(config_problem_, {});
  try {
    line_ = std::make_unique<Line>(config::load(config_file_));
    if (line_->keys.key().cluster != draft_.keyring.cluster) {
      draft_.retired_below = 0;
      draft_.tally.reset();
    }
    log::info("configuration changed");
  } catch (const Error& error) {
    config_problem_ = error.what();
    if (config_problem_ != old_problem)
      log::error("configuration ignored", {{"why", config_problem_}});
  }
}

bool Lookout::follow_members() {
  const auto knows_more = [&](const auto& report) {
    return report && report->peers.members > line_->config.members_version;
  };
  if (std::ranges::none_of(draft_.status.replicas, knows_more) &&
      std::ranges::none_of(draft_.status.sequencers, knows_more)) {
    return false;
  }
  const std::optional members = line_->surveyor.ask_for_members();
  if (!members || members->version() <= line_->config.members_version) return false;
  line_ = std::make_unique<Line>(line_->file, *members, line_->moves);
  log::info("members changed");
  return true;
}

void Lookout::follow_moves() {
  if (!suggests_moves(draft_.status, draft_.config)) return;
  std::vector moves = server::find_moves(line_->config, seal::KeyRole::kMonitor);
  if (moves.empty()) return;
  moves.insert(moves.begin(), line_->moves.begin(), line_->moves.end());
  line_ = std::make_unique<Line>(line_->file, line_->members, moves);
  log::info("replicas moved");
}

void Lookout::follow_key_file() {
  if (line_->keys.poll(draft_.at)) {
    const std::string& problem = line_->keys.problem();
    problem.empty() ? line_->reader.reset() : log::error("key file ignored", {{"why", problem}});
  }
  if (line_->reader) return;
  line_->prober.emplace(line_->config, line_->keys.key(), kProbeTimeout);
  line_->reader.emplace(line_->config, line_->keys.key().issue_for_reading(leases::kOperator),
                        kProbeTimeout);
}

void Lookout::look() {
  const bool was_serving = !latest_ || draft_.status.serving();
  draft_.at = net::now();
  follow_key_file();
  draft_.config = line_->config;
  draft_.keyring = line_->keys.key();
  const Duration timeout = std::max(kSurveyTimeout, line_->surveyor.survey_timeout());
  draft_.status = line_->prober->survey(line_->surveyor, timeout);
  draft_.history.add(draft_.status, draft_.at, wall_time());
  note_tally();
  note_retirement();
  read_principals();

  if (was_serving && !draft_.status.serving()) {
    const server::Finding why = diagnose(draft_.status, draft_.config).front();
    log::warn("not serving", {{"why", why.problem}, {"advice", why.advice}});
  }
  if (!was_serving && draft_.status.serving()) log::info("serving");

  auto sighting = std::make_shared<const Sighting>(draft_);
  const std::scoped_lock lock(latest_mutex_);
  latest_ = std::move(sighting);
}

// A new leader may lack what the old one had executed and not committed. Prometheus would take that
// small fall for a restart, and so count every lease again.
void Lookout::note_tally() {
  const std::optional leader = draft_.status.leader();
  if (!leader) return;
  const nopaxos::Slot history{draft_.status.history().value};
  if (std::exchange(tallied_history_, history) != history) draft_.tally.reset();
  const leases::Tally before = draft_.tally.value_or(leases::Tally{});
  const leases::Tally& now = draft_.status.replicas[*leader]->tally;
  draft_.tally = {std::max(before.grants, now.grants), std::max(before.releases, now.releases),
                  std::max(before.expiries, now.expiries),
                  std::max(before.revocations, now.revocations)};
}

// `retire-cluster-key` cannot wait for monitors, which no configuration lists. So a monitor whose
// file still has the old key takes the servers' word.
void Lookout::note_retirement() {
  draft_.retired_below = std::max(draft_.retired_below, line_->surveyor.oldest_key());
  // One that lacks the new key hears only rejections. Anyone on the path can forge those, so the
  // word of any replica overrules them. A server with an older file than ours knows nothing.
  const std::optional<seal::Complaint>& complaint = draft_.status.complaint;
  if (complaint && complaint->why != seal::Drop::kOtherVersion && !complaint->is_behind) {
    draft_.key_refused = true;
  }
  const auto answered = [](const auto& report) { return report.has_value(); };
  if (std::ranges::any_of(draft_.status.replicas, answered)) draft_.key_refused = false;
}

// Listing the principals takes the same path as any client's call, and says whose passes are good.
void Lookout::read_principals() {
  const Instant began = net::now();
  auto principals = line_->reader->list(last_list_);
  draft_.probe = principals ? std::optional(net::now() - began) : std::nullopt;
  const nopaxos::Slot committed_before = committed_;
  if (principals) committed_ = {};  // The cluster may be a new one.
  for (const auto& report : draft_.status.replicas) {
    if (report) committed_ = std::max(committed_, report->status.hard_state.sync_point);
  }
  if (principals) {
    draft_.principals = last_list_ = std::move(principals).value();
    missed_lists_ = 0;
  } else if (draft_.status.answers_requests() || committed_ > committed_before) {
    // Only in an outage can nobody revoke a key.
    missed_lists_ = std::min(missed_lists_ + 1, kMaxMissedLists);
    if (missed_lists_ == kMaxMissedLists) draft_.principals.clear();
  }
}

}  // namespace tidelock::monitor
