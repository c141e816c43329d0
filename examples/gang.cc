// A scheduler is elected, claims a gang of machines for each job, all or none, and hands each
// machine to a runner. Nobody else can take a machine on its way from one to the other.
//
// usage: gang [CLUSTER_FILE]
#include <tidelock/client.h>

#include <future>
#include <iostream>
#include <syncstream>
#include <thread>

namespace {

using namespace std::chrono_literals;
using Machines = std::vector<std::string>;

void say(const auto&... words) { (std::osyncstream(std::cout) << ... << words) << std::endl; }

// It would be on another machine. The ticket is all that it needs, so that travels as text.
void be_runner(const tidelock::ClientOptions& cluster, const std::string& job,
               const std::string& machine, const std::string& ticket) {
  tidelock::Client client(cluster);
  tidelock::Lease lease =
      client.redeem(tidelock::Handle::parse(ticket).value(), {.value = job}).wait().value();
  say("runner: ", job, " starts on ", machine, " with token ", lease.token());
  for (int step = 0; step < 10; ++step) {
    if (!lease.safe()) return say("runner: ", job, " is abandoned on ", machine);
    std::this_thread::sleep_for(30ms);  // The work.
  }
  say("runner: ", job, " is done on ", machine);
}  // The lease is released here.

// Holds no machine while it waits for the others, so two gangs cannot deadlock.
std::vector<tidelock::Lease> claim(tidelock::Client& client, const Machines& machines) {
  // Started first, so that no release can slip between a refusal and the wait.
  tidelock::Watch watch = client.watch("machine/").wait().value();
  for (;;) {
    auto gang = client.acquire_all(machines, {.value = "scheduler"}).wait();
    if (gang || !gang.failure().busy) return std::move(gang).value();
    say("scheduler: waiting, since ", gang.failure().message);
    watch.next(1s).wait().value();  // A waiter that leaves the line makes no change.
  }
}

void be_scheduler(const tidelock::ClientOptions& cluster) {
  const std::vector<std::pair<std::string, Machines>> jobs{
      {"training", {"machine/1", "machine/2", "machine/3"}},
      {"rendering", {"machine/3", "machine/4"}}};

  tidelock::Client client(cluster);
  tidelock::Leadership office = client.campaign("scheduler").wait().value();
  say("scheduler: elected with token ", office.token());

  std::vector<std::future<void>> runners;
  for (const auto& [job, machines] : jobs) {
    std::vector<tidelock::Lease> gang = claim(client, machines);
    if (!office.safe()) throw std::runtime_error("another scheduler may have taken over");
    say("scheduler: claimed ", gang.size(), " machines for ", job);
    for (std::size_t i = 0; i < gang.size(); ++i) {
      const std::string ticket = gang[i].transfer().wait().value().text();
      runners.push_back(
          std::async(std::launch::async, be_runner, cluster, job, machines[i], ticket));
    }
  }
  for (auto& runner : runners) runner.get();
  office.resign().wait().value();
  say("scheduler: resigned");
}

}  // namespace

int main(int argc, char** argv) try {
  be_scheduler({.config_file = argc > 1 ? argv[1] : "local/tidelock.toml"});
} catch (const std::exception& error) {
  std::cerr << "gang: " << error.what() << '\n';
  return 1;
}
