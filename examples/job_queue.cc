// A scheduler that keeps its jobs in records. Run several: one leads, and when that is killed its
// successor adopts the machines of the running jobs, so no rival gets them in between.
//
//   queued/JOB    whoever submits a job puts this, with what it is to run
//   running/JOB   the machine, the handle of its lease, and what it runs; delete it to end the job
//
// usage: job_queue [CLUSTER_FILE]
#include <tidelock/client.h>

#include <algorithm>
#include <iostream>
#include <map>
#include <sstream>

namespace {

using namespace std::chrono_literals;
using tidelock::Commit;
using tidelock::KeyRange;
using tidelock::Record;

constexpr int kMachines = 4;
constexpr auto kTermTtl = 2s;
constexpr auto kMachineTtl = 12s;  // It must outlast an election.

void say(const auto&... words) { (std::cout << ... << words) << std::endl; }

std::string job_of(const Record& record) { return record.key.substr(record.key.find('/') + 1); }

struct Placement {
  static Placement parse(const std::string& value) {
    Placement placement;
    std::istringstream in(value);
    in >> placement.machine >> placement.handle >> std::ws;
    std::getline(in, placement.work, '\0');
    return placement;
  }
  [[nodiscard]] std::string text() const { return machine + ' ' + handle + ' ' + work; }

  std::string machine;
  std::string handle;
  std::string work;
};

// One term of office. Each of its writes is on the condition that the term goes on.
class Term {
 public:
  Term(tidelock::Client& client, tidelock::Token token)
      : client_(client), jobs_(client.space("jobs")), leads_{"job-queue", token} {}
  Term(const Term&) = delete;
  // Whatever ends the term, the machines stay held for the successor.
  ~Term() {
    for (auto& [job, lease] : machines_) std::ignore = lease.detach();
  }

  // Acts on the jobs as of one revision, and then waits until they change.
  void step() {
    const tidelock::Records all = jobs_.list(KeyRange::all()).wait().value();
    std::erase_if(machines_, [&](const auto& held) {
      if (std::ranges::count(all.records, "running/" + held.first, &Record::key) > 0) return false;
      say(held.first, " has ended");
      return true;  // That releases its machine.
    });
    adopt_all(all.records);
    for (const Record& record : all.records) {
      if (record.key.starts_with("queued/") && !machines_.contains(job_of(record))) start(record);
    }
    jobs_.watch(KeyRange::all(), {.after = all.revision}).wait()->next(1s).wait().value();
  }

 private:
  // All at once, since each waits until the last leader can no longer believe in that lease.
  void adopt_all(const std::vector<Record>& records) {
    std::vector<std::pair<const Record*, tidelock::Pending<tidelock::Lease>>> adoptions;
    for (const Record& record : records) {
      if (!record.key.starts_with("running/")) continue;
      const auto held = machines_.find(job_of(record));
      if (held != machines_.end() && held->second.standing() != tidelock::Standing::kLost) continue;
      machines_.erase(job_of(record));
      const auto saved = tidelock::Handle::parse(Placement::parse(record.value).handle);
      adoptions.emplace_back(
          &record, client_.adopt(saved.value_or(tidelock::Handle{}), {.if_held = leads_}));
    }
    for (auto& [record, adoption] : adoptions) {
      const std::string job = job_of(*record);
      const Placement was = Placement::parse(record->value);
      tidelock::Result<tidelock::Lease> lease = adoption.wait();
      if (!lease && lease.failure().code == tidelock::Failure::Code::kGone) {
        if (replace(*record, "queued/" + job, was.work)) say(job, " has lost ", was.machine);
      } else if (place(*record, was, std::move(lease).value())) {
        say("adopted ", job, " on ", was.machine);
      }
    }
  }

  void start(const Record& queued) {
    for (int number = 0; number < kMachines; ++number) {
      const Placement to{"machine/" + std::to_string(number), {}, queued.value};
      auto lease = client_.acquire(to.machine, {.ttl = kMachineTtl, .if_held = leads_}).wait();
      if (!lease && lease.failure().code == tidelock::Failure::Code::kBusy) continue;
      if (place(queued, to, std::move(lease).value())) {
        say("started ", job_of(queued), " on ", to.machine);
      }
      return;
    }
  }

  bool place(const Record& old, Placement placement, tidelock::Lease lease) {
    const std::string job = job_of(old);
    placement.handle = lease.handle().text();
    machines_.insert_or_assign(job, std::move(lease));  // First, in case the outcome is unknown.
    if (replace(old, "running/" + job, placement.text())) return true;
    machines_.erase(job);
    return false;
  }

  // False if somebody has changed the old record since it was listed.
  bool replace(const Record& old, const std::string& key, const std::string& value) {
    Commit commit{.guards = {{KeyRange::only(old.key), 1, old.revision}},
                  .changes = {Commit::Put{key, value}},
                  .if_held = leads_};
    if (key != old.key) commit.changes.emplace_back(Commit::Erase{KeyRange::only(old.key)});
    tidelock::Result<tidelock::Committed> done = jobs_.commit(commit).wait();
    if (!done && done.failure().code == tidelock::Failure::Code::kConflict) return false;
    done.value();
    return true;
  }

  tidelock::Client& client_;
  tidelock::Space jobs_;
  tidelock::Condition leads_;
  std::map<std::string, tidelock::Lease> machines_;  // By job.
};

}  // namespace

// It exits at any failure that it does not expect. Have it started again, as a candidate.
int main(int argc, char** argv) try {
  tidelock::Client client({.config_file = argc > 1 ? argv[1] : "local/tidelock.toml"});
  const tidelock::Leadership office =
      client.campaign("job-queue", {.ttl = kTermTtl}).wait().value();
  say("elected with token ", office.token());
  for (Term term(client, office.token()); office.standing() != tidelock::Standing::kLost;) {
    term.step();
  }
  say("deposed");
  return 1;
} catch (const std::exception& error) {
  std::cerr << "job_queue: " << error.what() << '\n';
  return 1;
}
