// One script of faults for the clients in all languages, which compete on a real cluster.
// usage: contest COMMAND...
//
// Each command is a contender. For ever, and for each of the names contest/0 to contest/7, it waits
// for a lease of 300 ms, holds it, and then releases it, or transfers and redeems it, or renews it
// once and believes in it until it expires. It gives up on calls early, so that many are resolved.
// It also watches those names from the first revision. It prints these lines, and any other is a
// failure:
//
//   belief NAME TOKEN FROM UNTIL     in nanoseconds of tidelock::Clock
//   change REVISION KIND NAME TOKEN
//
// If a name is added to the command, the contender only waits for that name, once and without a
// limit. Then it prints its local validity and exits.
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <list>
#include <set>
#include <thread>

#include "base/error.h"
#include "clients/stage.h"
#include "net/clock.h"

namespace tidelock::clients {
namespace {

using server::Member;

constexpr std::size_t kValiditiesAfterEachFault = 10;
constexpr net::Weather kUsual{.loss_percent = 1};
constexpr net::Weather kStorm{
    .loss_percent = 15, .loss_run = 2, .duplicate_percent = 5, .reorder_percent = 5};

struct LocalValidity {
  std::string name;
  std::uint64_t token = 0;
  std::int64_t from = 0;
  std::int64_t until = 0;
  std::string_view holder;

  friend auto operator<=>(const LocalValidity&, const LocalValidity&) = default;
};

struct Contender {
  Contender(std::string its_command, const config::Path& log)
      : command(std::move(its_command)),
        process(server::Process::spawn({"/bin/sh", {"-c", "exec " + command}, log}, tether)),
        output(log) {}

  void read_on() {
    unread.append(std::istreambuf_iterator<char>(output), {});
    std::vector<std::string> lines = absl::StrSplit(unread, '\n');
    for (std::size_t i = 0; i + 1 < lines.size(); ++i) {
      const std::vector<std::string> words = absl::StrSplit(lines[i], ' ');
      if (words.size() == 5 && words[0] == "belief") {
        validities.push_back(
            {words[1], std::stoull(words[2]), std::stoll(words[3]), std::stoll(words[4]), command});
      } else if (words.size() == 5 && words[0] == "change") {
        changes.push_back(lines[i]);
      } else {
        throw Error("{} says: {}", command, unread);
      }
    }
    unread = lines.back();
  }

  std::string command;
  server::Tether tether;
  server::Process process;
  std::ifstream output;
  std::string unread;
  std::vector<LocalValidity> validities;
  std::vector<std::string> changes;
};

class Contest : Stage {
 public:
  void enter(const std::string& command) {
    contenders_.emplace_back(command, folder.path() / fmt::format("{}.out", contenders_.size()));
  }

  void run() {
    cluster.set_weather(kUsual);
    all_get_through("1% loss");
    cluster.set_weather(kStorm);
    all_get_through("15% loss, duplication and reordering");
    cluster.set_weather(kUsual);
    delay_answers();
    strike(&Contest::sequencer, "the sequencer");
    strike(&Contest::leader, "the leader");
    strike_proxies();
    strike_gateways();

    for (const Contender& contender : contenders_) {
      contender.process.signal(SIGSTOP);
      std::this_thread::sleep_for(1s);
      contender.process.signal(SIGCONT);
      all_get_through("a pause of " + contender.command);
    }

    const std::vector members = server::members_of(cluster.config());
    for (const Member member : members) cluster.kill(member);
    std::this_thread::sleep_for(1s);
    for (const Member member : members) cluster.start(member);
    all_get_through("the death of every server");
    begin_waits_in_an_outage();

    await_health();
    const std::string rotate = fmt::format("'{}' rotate-principal default '{}' --grace 1s >&-",
                                           TIDELOCK_PROGRAM, cluster.config().client_key.string());
    if (std::system(rotate.c_str()) != 0) throw Error("this failed: {}", rotate);
    std::this_thread::sleep_for(2s);
    all_get_through("a new key");

    judge_validities();
    judge_watches();
  }

 private:
  Member sequencer() { return server::sequencer_member(*await_health().active_sequencer()); }
  Member leader() { return server::replica_member(*await_health().leader()); }

  // Whoever counts a TTL from the answer, and not from the first send, believes for too long.
  void delay_answers() {
    for (int i = 0; i < 30; ++i) {
      for (const bool withheld : {true, false}) {
        cluster.withhold_answers(withheld);
        std::this_thread::sleep_for(withheld ? 130ms : 70ms);
      }
    }
    all_get_through("late answers");
  }

  void strike(Member (Contest::*choose)(), const std::string& whom) {
    Member victim = (this->*choose)();
    cluster.kill(victim);
    all_get_through("the death of " + whom);
    cluster.start(victim);

    victim = (this->*choose)();
    cluster.pause(victim);
    all_get_through("a pause of " + whom);
    cluster.resume(victim);
  }

  // A client uses one proxy, and only it knows which. With no proxy left it uses the sequencers.
  void strike_proxies() {
    for (std::uint8_t i = 0; i < kProxies; ++i) {
      await_health();
      cluster.pause(server::proxy_member(i));
      all_get_through(fmt::format("a pause of proxy {}", i));
      cluster.resume(server::proxy_member(i));
    }
    const Member active = sequencer();
    for (std::uint8_t i = 0; i < kProxies; ++i) cluster.kill(server::proxy_member(i));
    all_get_through("the death of every proxy");
    cluster.pause(active);
    all_get_through("a pause of the sequencer, with no proxy");
    cluster.resume(active);
    for (std::uint8_t i = 0; i < kProxies; ++i) cluster.start(server::proxy_member(i));
  }

  void strike_gateways() {
    gateways->signal(0, SIGKILL);
    all_get_through("the death of a gateway");
    gateways->start(0);
    gateways->signal(1, SIGSTOP);
    all_get_through("a pause of a gateway");
    gateways->signal(1, SIGCONT);
  }

  // As after a power cut, runners start first, then the frontends, and the replicas last.
  void begin_waits_in_an_outage() {
    await_health();
    const std::vector members = server::members_of(cluster.config());
    for (const Member member : members) cluster.kill(member);
    std::list<Contender> waiters;
    for (const Contender& contender : contenders_) {
      const std::string name = fmt::format("waiter-{}", waiters.size());
      waiters.emplace_back(contender.command + " " + name, folder.path() / (name + ".out"));
    }
    for (const bool replicas : {false, true}) {
      std::this_thread::sleep_for(2s);
      for (const Member member : members) {
        if ((member.role == Member::Role::kReplica) == replicas) cluster.start(member);
      }
    }
    const Instant limit = net::now() + 60s;
    for (Contender& waiter : waiters) {
      for (; waiter.validities.empty(); waiter.read_on()) {
        if (net::now() > limit) throw Error("{} did not get its lease", waiter.command);
        std::this_thread::sleep_for(50ms);
      }
    }
    all_get_through("an outage in which waits began");
  }

  void all_get_through(const std::string& fault) {
    const std::int64_t since = net::now_counting_suspend().time_since_epoch().count();
    const auto is_new = [since](const LocalValidity& validity) { return validity.from > since; };
    const Instant limit = net::now() + 60s;
    for (Contender& contender : contenders_) {
      const std::size_t seen = contender.changes.size();
      while (std::cmp_less(std::ranges::count_if(contender.validities, is_new),
                           kValiditiesAfterEachFault) ||
             contender.changes.size() == seen) {
        if (net::now() > limit) throw Error("{} did not get through {}", contender.command, fault);
        std::this_thread::sleep_for(50ms);
        contender.read_on();
      }
    }
    fmt::print("all got through {}\n", fault);
  }

  // Each local validity of a name ends before any with a higher token begins.
  void judge_validities() const {
    std::multiset<LocalValidity> validities;
    for (const Contender& one : contenders_)
      validities.insert(one.validities.begin(), one.validities.end());
    const LocalValidity* last = nullptr;
    for (const LocalValidity& next : validities) {
      if (next.until <= next.from) continue;  // It was paused from the start.
      if (last != nullptr && last->name == next.name &&
          (last->until > next.from || last->token == next.token)) {
        throw Error("{}: {} believed in token {} for {} ns after {} began to believe in {}",
                    next.name, last->holder, last->token, last->until - next.from, next.holder,
                    next.token);
      }
      last = &next;
    }
    fmt::print("{} beliefs, and none overlap\n", validities.size());
  }

  void judge_watches() const {
    const Contender& first = contenders_.front();
    for (const Contender& other : contenders_) {
      const auto [one, two] = std::ranges::mismatch(first.changes, other.changes);
      if (one == first.changes.end() || two == other.changes.end()) continue;
      throw Error("{} saw '{}' where {} saw '{}'", first.command, *one, other.command, *two);
    }
    fmt::print("{} changes, and all watchers agree\n", first.changes.size());
  }

  std::list<Contender> contenders_;
};

}  // namespace
}  // namespace tidelock::clients

int main(int argc, char** argv) try {
  if (argc < 2) throw tidelock::Error("usage: contest COMMAND...");
  tidelock::clients::Contest contest;
  for (int i = 1; i < argc; ++i) contest.enter(argv[i]);
  contest.run();
} catch (const tidelock::Error& error) {
  fmt::print(stderr, "contest: {}\n", error.what());
  return 1;
}
