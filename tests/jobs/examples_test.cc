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
    output_of("'" CMAKE "' --install '" BUILD
              "/src/api' --component library --prefix here; mv here moved");
  }
};

TEST_F(Examples, TheSchedulerHandsAMachineToTheSecondGangOnlyAfterTheFirst) {
  const std::string story = output_of("'" BUILD "/gang' tidelock.toml");
  EXPECT_THAT(story, ContainsRegex("training is done on machine/3.*claimed 2 machines for rendering"
                                   ".*rendering is done on machine/3.*resigned"));
  EXPECT_THAT(client->list("").wait()->names, testing::IsEmpty());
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
            "-DCMAKE_CXX_COMPILER='" CXX "' -DCMAKE_CXX_FLAGS=" CXX_FLAGS "; ninja -C out gang");
  EXPECT_THAT(output_of("out/gang tidelock.toml"), HasSubstr("resigned"));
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
