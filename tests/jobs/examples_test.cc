// The examples, built here and against an installed library.
#include "processes/running.h"

namespace tidelock::server {
namespace {

using testing::ContainsRegex;

struct Examples : Running {
  Examples() { start(); }

  // What the script printed. It runs in the cluster's folder, and must succeed.
  std::string output_of(const std::string& script) const {
    Shell shell(fmt::format("exec 2>&1; set -e; cd '{}'; {}", folder.path().string(), script));
    const std::string output = shell.rest();
    EXPECT_EQ(shell.exit_code(), 0) << output;
    return output;
  }
  void install() const {
    output_of("'" CMAKE "' --install '" BUILD "/src/api' --component library --prefix here; '" CMAKE
              "' --install '" BUILD
              "/src/capi' --component c-library --prefix here; mv here moved");
  }
};

TEST_F(Examples, TheSchedulerGetsAMachineThatWasKeptForAGangThatLeft) {
  const Lease busy = client->acquire("busy", {.ttl = 1min}).wait().value();
  Lease job = client->acquire("job", {.ttl = 1min}).wait().value();
  const auto gang = job.acquire_gang({"busy", "machine/1"}, {.wait = 1min});
  while (client->get("machine/1").wait()->waiter_count == 0) continue;
  Shell scheduler(
      fmt::format("cd '{}'; exec '" BUILD "/gang' tidelock.toml", folder.path().string()));
  scheduler.line();
  ASSERT_THAT(scheduler.line(), HasSubstr("waiting"));
  const Lease half_a_minute =
      client->acquire("timer", {.ttl = 30s, .auto_renew = false}).wait().value();
  job.release().wait().value();
  EXPECT_THAT(scheduler.rest(), HasSubstr("resigned"));
  EXPECT_TRUE(half_a_minute.safe()) << "the scheduler sat out its watch's wait of a minute";
}

TEST_F(Examples, TheSchedulerHandsAMachineToTheSecondGangOnlyAfterTheFirst) {
  const std::string story = output_of("'" BUILD "/gang' tidelock.toml");
  EXPECT_THAT(story, ContainsRegex("training is done on machine/3.*claimed 2 machines for rendering"
                                   ".*rendering is done on machine/3.*resigned"));
  EXPECT_THAT(client->list("").wait()->names, testing::IsEmpty());
}

TEST_F(Examples, TheJobQueuesSuccessorAdoptsItsJobsAfterAKill) {
  ASSERT_THAT(tidelock("add-space jobs --timeout 60s"), Exits(0, ""));
  ASSERT_THAT(tidelock("set-principal default --admin jobs --timeout 60s"), Exits(0, ""));
  const Space jobs = client->space("jobs");
  for (const std::string job : {"a", "b", "c", "d", "e"}) {
    jobs.put("queued/" + job, "run " + job).wait().value();
  }
  const std::string command = fmt::format("exec '" BUILD "/job_queue' '{}' 2>&1", file.string());
  Shell first(command);
  ASSERT_THAT(first.line(), HasSubstr("elected"));
  Shell second(command);
  for (int job = 0; job < 4; ++job) ASSERT_THAT(first.line(), HasSubstr("started"));
  const Token before = client->get("machine/0").wait()->holders.at(0).token;
  Pending<Lease> rival = client->acquire("machine/0", {.ttl = 1min, .wait = 5min});

  first.signal(SIGKILL);
  ASSERT_THAT(second.line(), HasSubstr("elected"));
  for (int job = 0; job < 4; ++job) ASSERT_THAT(second.line(), HasSubstr("adopted"));
  const NameInfo machine = client->get("machine/0").wait().value();
  EXPECT_TRUE(machine.holders.at(0).token > before && machine.waiter_count == 1);

  jobs.erase("running/b").wait().value();
  EXPECT_THAT(second.line(), HasSubstr("b has ended"));
  EXPECT_THAT(second.line(), HasSubstr("started e on machine/1"));
  EXPECT_THAT(jobs.get("running/e").wait().value().value().value, testing::EndsWith(" run e"));
  second.signal(SIGKILL);
}

TEST_F(Examples, APausedHolderCorruptsOnlyTheStoreThatChecksNoTokens) {
  EXPECT_THAT(output_of("'" BUILD "/fenced_store' tidelock.toml"),
              ContainsRegex("Without the check.*deposits 60, balance 10: CORRUPTED.*"
                            "With the check.*Ada.*rejected.*deposits 50, balance 50: intact"));
}

TEST_F(Examples, BuildWithTheInstalledCMakePackage) {
  install();
  output_of("'" CMAKE "' -S '" EXAMPLES
            "' -B out -G Ninja -DCMAKE_PREFIX_PATH=$PWD/moved "
            "-DCMAKE_CXX_COMPILER='" CXX "' -DCMAKE_CXX_FLAGS=" CXX_FLAGS
            " -DCMAKE_C_FLAGS=" CXX_FLAGS "; ninja -C out gang runner");
  EXPECT_THAT(output_of("out/gang tidelock.toml"), HasSubstr("resigned"));
  EXPECT_THAT(output_of("out/runner tidelock.toml"), HasSubstr("released 4"));
}

TEST_F(Examples, TheCRunnerBuildsAsC99AndHearsOfARevocation) {
  install();
  output_of(
      "export PKG_CONFIG_PATH=$(find $PWD/moved -name pkgconfig); cc -std=c99 -Wall -Wextra "
      "-pedantic -Werror " CXX_FLAGS " '" EXAMPLES
      "/runner.c' -o runner "
      "$(pkg-config --cflags --libs tidelock-c) -Wl,-rpath,$(pkg-config --variable libdir "
      "tidelock-c)");
  ASSERT_THAT(tidelock("set-principal default --admin machine/"), Exits(0, ""));
  const std::jthread revoker([this] {
    EXPECT_TRUE(eventually([this] { return client->list("machine/").wait()->names.size() == 4; }));
    EXPECT_TRUE(client->revoke("machine/2").wait());
  });
  EXPECT_THAT(output_of("./runner tidelock.toml 90"),
              ContainsRegex("(holds machine/[0-3] with token [0-9]+\n){4}"
                            "machine/2 is in doubt.*released 4"));
  EXPECT_THAT(client->list("").wait()->names, testing::IsEmpty());
}

TEST(SharedLibrary, ExportsExactlyTheFunctionsOfItsHeader) {
  Shell exported("nm -D --defined-only -j '" BUILD
                 "/libtidelock-c.so.1' | grep -vx TIDELOCK_1 | sort");
  Shell declared("sed -nE 's/^[a-z].*[ *](tidelock_[a-z_]+)\\(.*/\\1@@TIDELOCK_1/p' '" EXAMPLES
                 "/../include/tidelock/tidelock.h' | sort");
  const std::string functions = declared.rest();
  EXPECT_THAT(functions, HasSubstr("tidelock_open"));
  EXPECT_EQ(exported.rest(), functions);
}

TEST_F(Examples, BuildWithTheInstalledPkgConfigFile) {
  install();
  output_of("export PKG_CONFIG_PATH=$(find $PWD/moved -name pkgconfig); '" CXX
            "' -std=c++20 " CXX_FLAGS " '" EXAMPLES
            "/gang.cc' -o gang $(pkg-config --cflags --libs tidelock)");
  EXPECT_THAT(output_of("./gang tidelock.toml"), HasSubstr("resigned"));
}

}  // namespace
}  // namespace tidelock::server
