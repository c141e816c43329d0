// `tidelock run`, with real processes: as root and not, with a namespace and without.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "jobs/wire_to_cut.h"
#include "processes/running.h"

namespace tidelock::server {
namespace {

namespace fs = std::filesystem;

constexpr uid_t kNobody = 65534;
constexpr int kLeaseEnding = 75;

// It outlives SIGTERM, and leaves a daemon that keeps changing its process id. All its processes
// share one file lock, so that is free only when the last of them is dead. Any that a
// test leaves alive end when the file is removed.
constexpr const char* kStubborn = R"(
  exec 9>lock; flock 9
  trap "" TERM HUP
  (setsid sh -c "while [ -e lock ]; do sleep 0.2; done" &)
  hop() { sleep 0.02; [ -e lock ] && hop & }
  hop
  trap "echo warned" TERM
  echo $TIDELOCK_TOKEN
  while [ -e lock ] && [ ! -e enough ]; do sleep 0.05; done)";

constexpr const char* kUntilEnough =
    "echo ready; while [ -e key ] && [ ! -e enough ]; do sleep 0.05; done; exit 42";

constexpr const char* kWithAWorker = R"(
  exec 9>lock; flock 9
  (echo ready; while [ -e lock ]; do sleep 0.05; done) & wait)";
constexpr const char* kWithADaemon = R"(
  exec 9>lock; flock 9
  setsid sh -c "echo ready; while [ -e lock ]; do sleep 0.05; done" & wait)";

// Each of its processes has a session of its own, and lives only until it has started the next.
constexpr const char* kWithAHoppingDaemon = R"(
  exec 9>lock; flock 9
  echo "[ -e lock ] && exec setsid -f sh hop" >hop
  sh hop; echo ready
  while [ -e lock ] && [ ! -e enough ]; do sleep 0.05; done)";

struct Way {
  bool as_root;
  bool in_namespace;
};

class Job : public Running, public testing::WithParamInterface<Way> {
 protected:
  void SetUp() override {
    const Way way = GetParam();
    if (way.as_root && ::geteuid() != 0) GTEST_SKIP() << "this needs root";
    const uid_t user = !way.as_root && ::geteuid() == 0 ? kNobody : ::geteuid();
    if (user != ::geteuid())
      become = fmt::format("setpriv --reuid {0} --regid {0} --clear-groups", user);
    if (way.in_namespace && Shell(become + " unshare -Urpf --mount-proc true").exit_code() != 0) {
      GTEST_SKIP() << "this machine allows no namespaces";
    }
    start();
    config::Config own = config;
    wire.emplace(own);
    own.client_key = home.path() / "key";
    std::ofstream(home.path() / "tidelock.toml")
        << config::format(own, home.path() / "tidelock.toml");
    fs::copy(config.client_key, own.client_key);
    ASSERT_EQ(Shell(fmt::format("chown -R {} '{}'", user, home.path().string())).exit_code(), 0);
    // A copy for each test would be gigabytes for the disk that the servers sync to.
    std::error_code other_disk;
    fs::create_hard_link(TIDELOCK_PROGRAM, home.path() / "tidelock", other_disk);
    if (other_disk) fs::copy(TIDELOCK_PROGRAM, home.path() / "tidelock");
    fs::permissions(home.path() / "tidelock", fs::perms::others_read | fs::perms::others_exec,
                    fs::perm_options::add);
  }

  Shell run(const std::string& flags, const std::string& script) const {
    return Shell(
        fmt::format("cd '{}'; exec {} ./tidelock run job -c tidelock.toml {} {} -- sh -c '{}'",
                    home.path().string(), become, GetParam().in_namespace ? "" : "--no-namespace",
                    flags, script));
  }

  static pid_t reaper_of(const Shell& wrapper) {
    return std::stoi(Shell(fmt::format("pgrep -P {}", wrapper.pid())).line());
  }

  bool tree_is_dead() const {
    const net::Descriptor lock(::open((home.path() / "lock").c_str(), O_RDONLY), "open the lock");
    return ::flock(lock.get(), LOCK_EX | LOCK_NB) == 0;
  }

  // Starts the stubborn command, lines up behind it, does `harm`, and looks the moment it is next.
  int expect_dead_before_the_lease_passes(const std::function<void(Shell&)>& harm) {
    Shell wrapper = run("--ttl 4s", kStubborn);
    const Token token = std::stoull(wrapper.line());
    Pending<Lease> next = client->acquire("job", {.wait = 1min});
    EXPECT_FALSE(tree_is_dead());
    harm(wrapper);
    const Lease lease = next.wait().value();
    EXPECT_TRUE(tree_is_dead());
    EXPECT_GT(lease.token(), token);
    return wrapper.exit_code();
  }

  // Neither gets to act on the other's death. Returns when the lease has passed on.
  void kill_both_under(const char* script) {
    become = "setsid " + become;
    Shell wrapper = run("--ttl 4s", script);
    EXPECT_EQ(wrapper.line(), "ready");
    EXPECT_FALSE(tree_is_dead());
    const pid_t reaper = reaper_of(wrapper);
    wrapper.signal(SIGSTOP);
    ::waitpid(wrapper.pid(), nullptr, WUNTRACED);
    ::kill(reaper, SIGKILL);
    wrapper.signal(SIGKILL);
    client->acquire("job", {.wait = 1min}).wait().value();
  }

  support::TempFolder home;
  std::string become;
  std::optional<WireToCut> wire;
};

TEST_P(Job, WaitsItsTurnKnowsItsTokenOutlastsItsTtlAndReleases) {
  Lease lease = client->acquire("job").wait().value();
  Shell impatient = run("--wait 0s", "echo ran");
  EXPECT_EQ(impatient.rest(), "");
  EXPECT_EQ(impatient.exit_code(), 1);

  Shell wrapper =
      run("--ttl 2s", "echo $TIDELOCK_TOKEN; echo $TIDELOCK_NAME $(id -u); sleep 3; exit 42");
  ASSERT_TRUE(eventually([&] { return client->get("job").wait()->waiter_count == 1; }))
      << tidelock("status").output;
  lease.release().wait().value();
  EXPECT_TRUE(client->validate("job", std::stoull(wrapper.line())).wait()->current);
  EXPECT_EQ(wrapper.line(), "job " + Shell(become + " id -u").line());
  EXPECT_EQ(wrapper.exit_code(), 42);
  EXPECT_EQ(client->get("job").wait()->holder_count, 0);
}

TEST_P(Job, IsReleasedThoughItEndsInAnOutage) {
  Shell wrapper = run("--ttl 10m --timeout 60s", kUntilEnough);
  EXPECT_EQ(wrapper.line(), "ready");
  wire->set_down(true);
  std::ofstream(home.path() / "enough").close();
  std::this_thread::sleep_for(2s);  // Longer than a client takes to close.
  wire->set_down(false);
  EXPECT_EQ(wrapper.exit_code(), 42);
  EXPECT_EQ(client->get("job").wait()->holder_count, 0);
}

TEST_P(Job, KeepsItsExitCodeAndWarnsIfItsReleaseGetsNoAnswer) {
  Shell wrapper = run("--ttl 10m --timeout 1s 2>&1", kUntilEnough);
  EXPECT_EQ(wrapper.line(), "ready");
  wire->cut();
  std::ofstream(home.path() / "enough").close();
  EXPECT_THAT(wrapper.rest(), HasSubstr("the release was not confirmed"));
  EXPECT_EQ(wrapper.exit_code(), 42);
}

TEST_P(Job, DoesNotStartUnderALeaseThatArrivesInDoubt) {
  wire->delay_by(440ms);
  Shell wrapper = run("--ttl 1s --wait 0s --timeout 60s", "echo ran");
  EXPECT_EQ(wrapper.rest(), "");
  EXPECT_EQ(wrapper.exit_code(), 4);
}

TEST_P(Job, GoesOnWaitingAfterALeaseThatArrivesInDoubt) {
  wire->delay_by(440ms);
  Watch watch = client->watch("job").wait().value();
  Shell wrapper = run("--ttl 1s --timeout 60s", "echo ran");
  for (int grants = 0; grants < 2;) {
    const Changes news = watch.next(60s).wait().value();
    ASSERT_FALSE(news.changes.empty());
    for (const Change& change : news.changes) grants += change.kind == Change::Kind::kGranted;
  }
  wrapper.signal(SIGTERM);
  EXPECT_EQ(wrapper.rest(), "");
}

TEST_P(Job, GetsTheWrappersSignals) {
  Shell wrapper = run("", R"(trap "echo noted" USR1; echo ready; while :; do sleep 0.05; done)");
  wrapper.line();
  wrapper.signal(SIGUSR1);
  EXPECT_EQ(wrapper.line(), "noted");
  wrapper.signal(SIGTERM);
  EXPECT_EQ(wrapper.exit_code(), 128 + SIGTERM);
}

TEST_P(Job, LeavesNoDaemonWhenItExits) {
  const auto finish = [&](Shell&) { std::ofstream(home.path() / "enough"); };
  EXPECT_EQ(expect_dead_before_the_lease_passes(finish), 0);
}

TEST_P(Job, IsWarnedAndThenKilledWhenTheNetworkIsCut) {
  const int exit_code = expect_dead_before_the_lease_passes([&](Shell& wrapper) {
    wire->cut();
    EXPECT_EQ(wrapper.line(), "warned");
  });
  EXPECT_EQ(exit_code, kLeaseEnding);
}

TEST_P(Job, IsWarnedAgainAtALaterDoubt) {
  Shell wrapper = run("--ttl 16s", kStubborn);
  wrapper.line();
  wire->set_down(true);
  ASSERT_EQ(wrapper.line(), "warned");
  wire->set_down(false);
  std::this_thread::sleep_for(2500ms);  // Without a renewal, the command is killed after 2 s.
  EXPECT_THAT(tidelock("revoke job --timeout 60s"), Exits(0, "revoked=1"));
  EXPECT_EQ(wrapper.line(), "warned");
  std::ofstream(home.path() / "enough").close();
  EXPECT_EQ(wrapper.exit_code(), kLeaseEnding);
}

TEST_P(Job, DiesWhenItsLeaseIsRevoked) {
  const auto revoke = [&](Shell&) {
    EXPECT_THAT(tidelock("revoke job --timeout 60s"), Exits(0, "revoked=1"));
  };
  EXPECT_EQ(expect_dead_before_the_lease_passes(revoke), kLeaseEnding);
}

TEST_P(Job, DiesWhenTheWrapperIsKilled) {
  expect_dead_before_the_lease_passes([](Shell& wrapper) { wrapper.signal(SIGKILL); });
}

TEST_P(Job, DiesWhenTheReaperIsKilled) {
  expect_dead_before_the_lease_passes([](Shell& wrapper) { ::kill(reaper_of(wrapper), SIGKILL); });
}

TEST_P(Job, DiesWhenTheWrapperIsFrozen) {
  const auto freeze = [](Shell& wrapper) { wrapper.signal(SIGSTOP); };
  EXPECT_EQ(expect_dead_before_the_lease_passes(freeze), 128 + SIGKILL);
}

TEST_P(Job, DiesWhenTheWrapperAndTheReaperAreFrozen) {
  expect_dead_before_the_lease_passes([](Shell& wrapper) {
    ::kill(reaper_of(wrapper), SIGSTOP);
    wrapper.signal(SIGSTOP);
  });
}

// SIGKILL cannot get a process past a tracer's stop at its exit, just as it cannot end a write to a
// stalled filesystem.
TEST_P(Job, DiesWhenTheWrapperCannotDieEvenIfTheReaperIsFrozen) {
  Shell wrapper = run("--ttl 4s", kStubborn);
  wrapper.line();
  if (::ptrace(PTRACE_SEIZE, wrapper.pid(), nullptr, PTRACE_O_TRACEEXIT) != 0) {
    GTEST_SKIP() << "this needs ptrace";
  }
  ::ptrace(PTRACE_INTERRUPT, wrapper.pid(), nullptr, nullptr);
  ::waitpid(wrapper.pid(), nullptr, 0);
  ::kill(reaper_of(wrapper), SIGSTOP);

  const Lease next = client->acquire("job", {.wait = 1min}).wait().value();
  EXPECT_TRUE(tree_is_dead());
  ::waitpid(wrapper.pid(), nullptr, WNOHANG);
  ::ptrace(PTRACE_DETACH, wrapper.pid(), nullptr, nullptr);
}

TEST_P(Job, IsKilledByTheWrapperThoughItsLogIsStalled) {
  const fs::path fifo = home.path() / "log";
  ASSERT_EQ(::mkfifo(fifo.c_str(), 0600), 0);
  net::Descriptor log(::open(fifo.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC), "open a FIFO");
  while (::write(log.get(), "x", 1) > 0) continue;
  Shell wrapper = run("--ttl 4s 2>log", kStubborn);
  wrapper.line();

  EXPECT_THAT(tidelock("revoke job --timeout 60s"), Exits(0, "revoked=1"));
  const Lease next = client->acquire("job", {.wait = 1min}).wait().value();
  EXPECT_TRUE(tree_is_dead());
  for (char byte = 0; ::read(log.get(), &byte, 1) > 0;) continue;
  EXPECT_EQ(wrapper.exit_code(), kLeaseEnding) << "it was not left to the fuse";
}

TEST_P(Job, IsWarnedThoughNobodyReadsTheWrappersLog) {
  const fs::path fifo = home.path() / "log";
  ASSERT_EQ(::mkfifo(fifo.c_str(), 0600), 0);
  net::Descriptor log(::open(fifo.c_str(), O_RDWR | O_CLOEXEC), "open a FIFO");
  become = "env --default-signal=PIPE " + become;
  Shell wrapper = run("--ttl 10s 2>log", R"(
    trap "sleep 0.2; echo wound down; exit" TERM; echo ready; while :; do sleep 0.05; done)");
  wrapper.line();
  log = {};

  EXPECT_THAT(tidelock("revoke job --timeout 60s"), Exits(0, "revoked=1"));
  EXPECT_EQ(wrapper.line(), "wound down");
  EXPECT_EQ(wrapper.exit_code(), kLeaseEnding);
}

// timeout(1), for one, leaves the process group that has the keyboard.
TEST_P(Job, GetsCtrlCInAnyProcessGroup) {
  become = "env --default-signal=INT setsid --ctty " + become;
  for (const char* prefix : {"", "setsid"}) {
    const net::Descriptor keyboard(::posix_openpt(O_RDWR | O_NOCTTY | O_CLOEXEC), "open a pty");
    ASSERT_EQ(::unlockpt(keyboard.get()), 0);
    Shell wrapper = run(fmt::format("<{}", ::ptsname(keyboard.get())),
                        fmt::format(R"(exec {} sh -c "echo ready; exec sleep 20")", prefix));
    ASSERT_EQ(wrapper.line(), "ready");
    ASSERT_EQ(::write(keyboard.get(), "\3", 1), 1);
    EXPECT_EQ(wrapper.exit_code(), 128 + SIGINT) << prefix;
    client->acquire("job", {.wait = 1min}).wait().value().release().wait().value();
  }
}

TEST_P(Job, GoesOnWaitingAfterAHangupUnderNohup) {
  Lease lease = client->acquire("job").wait().value();
  become = "nohup " + become;
  Shell wrapper = run("</dev/null", "echo ran");
  ASSERT_TRUE(eventually([&] { return client->get("job").wait()->waiter_count == 1; }));
  wrapper.signal(SIGHUP);
  lease.release().wait().value();
  EXPECT_EQ(wrapper.line(), "ran");
}

TEST_P(Job, DiesWhenItsLeaseIsRevokedThoughTheReaperCannotRun) {
  if (GetParam().in_namespace) GTEST_SKIP() << "there the reaper's death is what kills them";
  Shell wrapper = run("--ttl 4s", kStubborn);
  wrapper.line();
  const pid_t reaper = reaper_of(wrapper);
  if (::ptrace(PTRACE_ATTACH, reaper, nullptr, nullptr) != 0) GTEST_SKIP() << "this needs ptrace";
  ::waitpid(reaper, nullptr, 0);  // Now not even SIGCONT wakes it.

  EXPECT_THAT(tidelock("revoke job --timeout 60s"), Exits(0, "revoked=1"));
  const Lease next = client->acquire("job", {.wait = 1min}).wait().value();
  EXPECT_TRUE(tree_is_dead());
  ::kill(reaper, SIGKILL);
  ::waitpid(reaper, nullptr, 0);
}

// An eighth of this TTL is little time on a loaded machine, so this test sets no deadline.
TEST_P(Job, DiesWhenAShortLeaseIsRevokedThoughTheReaperCannotRun) {
  if (GetParam().in_namespace) GTEST_SKIP() << "there the reaper's death is what kills them";
  Shell wrapper = run("--ttl 2s", kStubborn);
  wrapper.line();
  const pid_t reaper = reaper_of(wrapper);
  if (::ptrace(PTRACE_ATTACH, reaper, nullptr, nullptr) != 0) GTEST_SKIP() << "this needs ptrace";
  ::waitpid(reaper, nullptr, 0);

  EXPECT_THAT(tidelock("revoke job --timeout 60s"), Exits(0, "revoked=1"));
  const Lease next = client->acquire("job", {.wait = 1min}).wait().value();
  EXPECT_TRUE(eventually([&] { return tree_is_dead(); }));
  ::kill(reaper, SIGKILL);
  ::waitpid(reaper, nullptr, 0);
}

TEST_P(Job, DiesWhenTheWrapperIsFrozenAndTheReaperIsKilled) {
  expect_dead_before_the_lease_passes([](Shell& wrapper) {
    const pid_t reaper = reaper_of(wrapper);  // This is slow, and the fuse must not blow first.
    wrapper.signal(SIGSTOP);
    ::waitpid(wrapper.pid(), nullptr, WUNTRACED);
    ::kill(reaper, SIGKILL);
  });
}

// As in a frozen cgroup, the wrapper can die but the reaper cannot run.
TEST_P(Job, DiesWithItsWorkersThoughTheReaperCannotRun) {
  if (GetParam().in_namespace) GTEST_SKIP() << "there the reaper's death is what kills them";
  become = "setsid " + become;
  Shell wrapper = run("--ttl 4s", kWithAWorker);
  wrapper.line();
  const pid_t reaper = reaper_of(wrapper);
  if (::ptrace(PTRACE_ATTACH, reaper, nullptr, nullptr) != 0) GTEST_SKIP() << "this needs ptrace";
  ::waitpid(reaper, nullptr, 0);
  wrapper.signal(SIGSTOP);
  const Lease next = client->acquire("job", {.wait = 1min}).wait().value();
  EXPECT_TRUE(tree_is_dead());
  ::ptrace(PTRACE_DETACH, reaper, nullptr, nullptr);
}

TEST_P(Job, DiesWithItsWorkersWhenBothAreKilled) {
  kill_both_under(kWithAWorker);
  EXPECT_TRUE(tree_is_dead());
}

TEST_P(Job, LeavesNoDaemonWhenBothAreKilled) {
  kill_both_under(kWithADaemon);
  EXPECT_TRUE(tree_is_dead());
}

TEST_P(Job, LeavesNoHoppingDaemonWhenBothAreKilled) {
  kill_both_under(kWithAHoppingDaemon);
  EXPECT_TRUE(tree_is_dead());
}

TEST_P(Job, LeavesNoHoppingDaemonWhenItExits) {
  Shell wrapper = run("", kWithAHoppingDaemon);
  EXPECT_EQ(wrapper.line(), "ready");
  std::ofstream(home.path() / "enough");
  EXPECT_EQ(wrapper.exit_code(), 0);
  EXPECT_TRUE(tree_is_dead());
}

// The wrapper could not kill a process of another user.
TEST_P(Job, GainsNoRightsFromASetuidProgram) {
  if (GetParam().as_root || ::geteuid() != 0) GTEST_SKIP() << "this needs root and another user";
  fs::copy("/usr/bin/id", home.path() / "id");
  ASSERT_EQ(::chmod((home.path() / "id").c_str(), 04755), 0);
  EXPECT_EQ(run("", "./id -u").line(), std::to_string(kNobody));
}

TEST_P(Job, StopsAndContinuesItsOwnChildren) {
  Shell wrapper = run("", R"sh(
    sh -c "kill -STOP \$\$; echo continued" &
    until grep -q "^State:.[Tt]" /proc/$!/status; do sleep 0.01; done
    sleep 0.2; echo stopped
    while kill -CONT $! 2>/dev/null; do sleep 0.05; done)sh");
  EXPECT_EQ(wrapper.rest(), "stopped\ncontinued\n");
}

TEST_P(Job, TakesAnInnerRunWithItWhenBothAreKilled) {
  kill_both_under(R"(
    exec 9>lock; flock 9
    setsid ./tidelock run inner -c tidelock.toml --no-namespace -- \
      setsid -w sh -c "echo ready; while [ -e lock ]; do sleep 0.05; done" & wait)");
  EXPECT_TRUE(tree_is_dead());
}

TEST_P(Job, LeavesTheWrappersEarlierChildrenAlone) {
  become += R"( sh -c 'sleep 600 >/dev/null & echo $!; exec "$@"' -)";
  Shell wrapper = run("--ttl 4s", kStubborn);
  const pid_t earlier = std::stoi(wrapper.line());
  wrapper.line();
  EXPECT_THAT(tidelock("revoke job --timeout 60s"), Exits(0, "revoked=1"));
  const Lease next = client->acquire("job", {.wait = 1min}).wait().value();
  EXPECT_TRUE(tree_is_dead());
  EXPECT_EQ(wrapper.exit_code(), kLeaseEnding);
  EXPECT_EQ(::kill(earlier, SIGKILL), 0);
}

TEST_P(Job, StartsAfterAWaitThatWasSuspended) {
  Lease lease = client->acquire("job").wait().value();
  Shell wrapper = run("", "echo ran");
  ASSERT_TRUE(eventually([&] { return client->get("job").wait()->waiter_count == 1; }));
  const pid_t reaper = reaper_of(wrapper);
  EXPECT_EQ(Shell(fmt::format("pgrep -P {}", reaper)).rest(), "") << "there is no container yet";
  ::kill(reaper, SIGTSTP);
  lease.release().wait().value();
  EXPECT_EQ(wrapper.line(), "ran");
}

INSTANTIATE_TEST_SUITE_P(Run, Job,
                         testing::Values(Way{true, true}, Way{false, true}, Way{true, false},
                                         Way{false, false}),
                         [](const auto& info) {
                           return fmt::format("As{}{}Namespace",
                                              info.param.as_root ? "Root" : "User",
                                              info.param.in_namespace ? "With" : "Without");
                         });

using RunArguments = Running;

TEST_F(RunArguments, ReachTheCommandUnchangedOrAreRefused) {
  start();
  EXPECT_THAT(tidelock("run job --no-namespace -- printf '<%s>' [a,b] [] '' {} %% ++ -- -h 010"),
              Exits(0, "<[a,b]><[]><><{}><%%><++><--><-h><010>"));
  EXPECT_THAT(tidelock("run job --no-namespace --value= -- echo --limit 10"),
              Exits(0, "--limit 10"));
  EXPECT_THAT(tidelock("run job --no-namespace echo --limit 10"), Exits(2, "put -- before"));
  EXPECT_THAT(tidelock("run --no-namespace -- sh true"), Exits(2, "name is required"));
}

using RunMistakes = Running;

TEST_F(RunMistakes, AreExplainedAndLeaveNoLease) {
  start();
  EXPECT_THAT(tidelock("run job --no-namespace -- no-such-program"), Exits(127, "cannot run"));
  EXPECT_THAT(tidelock("run job --no-namespace -- /"), Exits(126, "cannot run"));
  EXPECT_EQ(tidelock("run job --no-namespace -- / 2>/dev/full #").exit, 126);
  EXPECT_THAT(tidelock("run job --ttl 200ms -- true"), Exits(2, "at least 1s"));
  EXPECT_THAT(tidelock("run job"), Exits(2, "command is required"));
  EXPECT_EQ(client->get("job").wait()->holder_count, 0);
}

}  // namespace
}  // namespace tidelock::server
