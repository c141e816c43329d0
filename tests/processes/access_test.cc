// Principals and keys, managed from the command line while clients work.
#include <atomic>
#include <deque>
#include <fstream>
#include <sstream>

#include "processes/running.h"
#include "seal/key_file.h"

namespace tidelock::server {
namespace {

namespace fs = std::filesystem;
using testing::Not;

std::string contents_of(const fs::path& file) {
  return (std::stringstream() << std::ifstream(file).rdbuf()).str();
}

class Access : public Running {
 protected:
  void SetUp() override { start_without_failovers(); }

  Ran patiently(const std::string& arguments) const {
    return tidelock(arguments + " --timeout 60s");
  }
  void add_runners(const std::string& flags) const {
    ASSERT_THAT(patiently(fmt::format("add-principal runners {} {}", key, flags)),
                Exits(0, "name=runners"));
  }
  Client runner(Millis timeout = 60s) const { return Client({file, key, timeout, timeout}); }

  const std::string key = folder.path() / "runners.key";
};

// Renews a lease again and again, and expects every renewal to succeed.
class Renewer {
 public:
  explicit Renewer(Client& client)
      : lease_(client.acquire("jobs/1", {.ttl = 10min}).wait().value()) {}

  void await_more() {
    const int before = renewals_;
    EXPECT_TRUE(eventually([&] { return renewals_ > before + 1; }));
  }

 private:
  Lease lease_;
  std::atomic<int> renewals_ = 0;
  std::jthread thread_{[this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++renewals_) {
      const auto renewed = lease_.renew().wait();
      EXPECT_TRUE(renewed) << renewed.failure().message;
      std::this_thread::sleep_for(2ms);
    }
  }};
};

TEST_F(Access, APrincipalHasItsRightsAndNoOthersUntilItIsRevoked) {
  add_runners("--hold jobs/ --read status/");
  const auto as_runner = [&](const std::string& command) {
    return patiently(command + " --key " + key);
  };
  EXPECT_THAT(as_runner("acquire jobs/1 --ttl 10m"), Exits(0, "token="));
  EXPECT_THAT(as_runner("get status/x"), Exits(0, "holder_count=0"));
  EXPECT_THAT(as_runner("acquire status/x"), Exits(2, "runners has no right to hold \"status/x\""));
  EXPECT_THAT(as_runner("list"), Exits(2, "no right to read"));
  EXPECT_THAT(as_runner("revoke jobs/1"), Exits(2, "no right to admin"));

  EXPECT_THAT(patiently("set-principal runners --admin jobs/ --max-leases 1"),
              Exits(0, "admin jobs/*"));
  EXPECT_THAT(as_runner("revoke jobs/1"), Exits(0, "revoked=1"));
  EXPECT_THAT(as_runner("acquire jobs/2"), Exits(1, "quota of 1 leases"));

  EXPECT_THAT(patiently("revoke-principal runners"), Exits(0, "name=runners"));
  EXPECT_THAT(as_runner("get jobs/1"), Exits(2, "this key was revoked"));
  EXPECT_THAT(patiently("principals").output, Not(HasSubstr("runners")));
}

TEST_F(Access, TheFirstClientKeyCanNeitherRevokeNorHoldForLong) {
  const std::string with_key = " --key " + config.client_key.string();
  EXPECT_THAT(patiently("acquire jobs/1 --ttl 2h"), Exits(2, "at most 3600000 ms"));
  EXPECT_THAT(patiently("set-principal default --max-ttl 2h"), Exits(0, "max_ttl_ms=7200000"));
  EXPECT_THAT(patiently("acquire jobs/1 --ttl 2h"), Exits(0, "token="));
  EXPECT_THAT(patiently("revoke jobs/1" + with_key), Exits(2, "no right to admin"));
  EXPECT_THAT(patiently("revoke jobs/1"), Exits(0, "revoked=1")) << "with the cluster key";
}

TEST_F(Access, ARivalsTimeIsShownAndSet) {
  add_runners("--hold jobs/");
  EXPECT_THAT(patiently("rival-time runners"), Exits(0, "rival_time_ms=4000"));
  EXPECT_THAT(patiently("rival-time runners --set 30s"), Exits(0, "rival_time_ms=30000"));
  EXPECT_THAT(patiently("rival-time runners --set 61s"), Exits(2, "rival's time"));
  EXPECT_THAT(patiently("rival-time nobody"), Exits(2, "no principal named nobody"));
  EXPECT_THAT(patiently("rival-time runners"), Exits(0, "rival_time_ms=30000"));
  EXPECT_THAT(patiently("rival-time default"), Exits(0, "rival_time_ms=4000"));
}

TEST_F(Access, ARightInUseIsDroppedOnlyOnPurpose) {
  add_runners("--hold jobs/");
  Client ada = runner();
  Lease lease = ada.acquire("jobs/1", {.ttl = 10min}).wait().value();
  EXPECT_THAT(patiently("set-principal runners --read lock/ --read jobs/"),
              Exits(0, "hold jobs/*\n  read lock/*"));
  EXPECT_THAT(patiently("set-principal runners --drop job"), Exits(2, "no right to exactly"));
  EXPECT_THAT(patiently("set-principal runners --drop jobs/"), Exits(2, "Add --force"));
  EXPECT_THAT(patiently("set-principal runners --drop lock/ --drop jobs/ --hold job"),
              Exits(0, ""));
  EXPECT_TRUE(lease.renew().wait());

  EXPECT_THAT(patiently("set-principal runners --drop job --force"), Exits(0, ""));
  EXPECT_EQ(lease.renew().wait().failure().code, Failure::Code::kDenied);
}

TEST_F(Access, PrincipalsOutliveARestartOfEveryReplica) {
  no_failover.emplace(*cluster, std::initializer_list{Reason::kLeaderExited, Reason::kStartup});
  add_runners("--hold jobs/");
  for (std::uint8_t i = 0; i < 5; ++i) cluster->kill(replica_member(i));
  for (std::uint8_t i = 0; i < 5; ++i) cluster->start(replica_member(i));
  EXPECT_TRUE(runner().acquire("jobs/1").wait());
  EXPECT_EQ(runner().acquire("other").wait().failure().code, Failure::Code::kDenied);
}

TEST_F(Access, AnotherClientOfThePrincipalCannotTouchALease) {
  add_runners("--hold jobs/");
  Client ada = runner(), bob = runner();
  const Lease lease = ada.acquire("jobs/1", {.ttl = 10min}).wait().value();
  const Handle guess{bob.get("jobs/1").wait()->holders.at(0).token, 0};
  EXPECT_EQ(bob.renew(guess).wait().failure().code, Failure::Code::kGone);
  EXPECT_EQ(bob.release(guess).wait().failure().code, Failure::Code::kGone);
  EXPECT_EQ(bob.transfer(guess).wait().failure().code, Failure::Code::kGone);
  EXPECT_TRUE(bob.validate("jobs/1", lease.token()).wait()->current);
}

TEST_F(Access, ARunningClientFollowsItsRotatedKeyAndTheOldOneStops) {
  add_runners("--hold jobs/");
  const std::string stolen = key + ".stolen";
  fs::copy_file(key, stolen);
  Client ada = runner();
  Renewer renewer(ada);

  EXPECT_THAT(patiently(fmt::format("rotate-principal runners {} --grace 1h", key)), Exits(0, ""));
  EXPECT_THAT(patiently("get jobs/1 --key " + stolen), Exits(0, "holder_count=1"));
  std::this_thread::sleep_for(2 * seal::PrincipalKeyWatch::kInterval);
  renewer.await_more();

  // A script is run again, and its key file has been lost.
  const std::string again = key + ".again";
  EXPECT_THAT(patiently("rotate-principal runners " + again), Exits(2, "write-principal-key"));
  EXPECT_FALSE(fs::exists(again));
  EXPECT_THAT(patiently("write-principal-key runners " + again), Exits(0, "name=runners"));
  EXPECT_EQ(to_text(seal::read_principal_key(again)), to_text(seal::read_principal_key(key)));
  EXPECT_THAT(patiently("write-principal-key runners " + config.cluster_key.string()),
              Exits(2, "this is the cluster key"));
  EXPECT_THAT(patiently("get jobs/1 --key " + stolen), Exits(0, "holder_count=1"));

  EXPECT_THAT(patiently(fmt::format("rotate-principal runners {} --force", key)), Exits(0, ""));
  EXPECT_THAT(patiently("get jobs/1 --key " + stolen), Exits(2, "replaced by a newer one"));
  renewer.await_more();
}

TEST_F(Access, AQuietHolderKeepsItsIdentityThroughARotationWithNoGrace) {
  add_runners("--hold jobs/");
  const std::string stolen = key + ".stolen";
  fs::copy_file(key, stolen);
  const LeaseOptions terms{.ttl = 1h, .limit = 2};
  Client ada = runner();
  const Lease lease = ada.acquire("jobs/1", terms).wait().value();
  Client thief({.config_file = file, .key_file = stolen, .retry_for = 60s});
  std::ignore = thief.acquire("jobs/2").wait()->detach();

  EXPECT_THAT(patiently(fmt::format("rotate-principal runners {} --grace 0s", key)), Exits(0, ""));
  // The thief's identity is evicted when Ada's would be.
  ASSERT_TRUE(eventually([&] {
    const std::string listed = patiently("principals").output;
    return listed.find("name=runners clients=") != std::string::npos &&
           listed.find("name=runners clients=2") == std::string::npos;
  }));
  EXPECT_EQ(ada.acquire("jobs/1", terms).wait().failure().code, Failure::Code::kBusy);
}

TEST_F(Access, TheClusterKeyIsRotatedWithoutOneFailedCall) {
  add_runners("--hold jobs/");
  Client ada = runner();
  Renewer renewer(ada);

  EXPECT_THAT(patiently("rotate-cluster-key"), Exits(0, "use the new cluster key"));
  std::this_thread::sleep_for(2 * seal::KeyringWatch::kInterval);
  renewer.await_more();
  EXPECT_THAT(patiently("retire-cluster-key --unused-for 1h"), Exits(1, "clients still use"));
  std::this_thread::sleep_for(16s);  // The rotation itself counts as a use.
  renewer.await_more();
  EXPECT_THAT(patiently("retire-cluster-key --unused-for 15s"), Exits(1, "clients still use"));

  EXPECT_THAT(patiently("rotate-principal runners " + key), Exits(0, ""));
  std::this_thread::sleep_for(2 * seal::PrincipalKeyWatch::kInterval);
  renewer.await_more();
  EXPECT_THAT(patiently("retire-cluster-key --unused-for 0"), Exits(0, "only the newest"));
  EXPECT_TRUE(eventually([&] { return patiently("get x").exit == 2; })) << "its key is an old one";
  EXPECT_THAT(patiently("get x"), Exits(2, "cluster key that was retired"));
  renewer.await_more();
  await_health();
}

TEST_F(Access, ARevokedKeyThatKeepsTryingDoesNotHoldUpARetirement) {
  add_runners("--hold jobs/");
  Client revoked = runner(1s);
  ASSERT_TRUE(eventually([&] { return static_cast<bool>(revoked.get("jobs/1").wait()); }));
  client.reset();
  ASSERT_THAT(patiently("revoke-principal runners"), Exits(0, ""));
  const std::jthread caller([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(20ms)) {
      EXPECT_FALSE(revoked.get("jobs/1").wait());
    }
  });
  ASSERT_THAT(patiently("rotate-cluster-key"), Exits(0, ""));
  std::this_thread::sleep_for(1s);  // For it to call under what is now the old key.
  EXPECT_TRUE(
      eventually([&] { return patiently("retire-cluster-key --unused-for 2s").exit == 0; }));
}

TEST_F(Access, ARotationWaitsForEveryServer) {
  const Member follower = replica_member((await_health().leader().value() + 1) % 5);
  cluster->kill(follower);
  EXPECT_THAT(tidelock("rotate-cluster-key --timeout 1s"), Exits(3, follower.name()));
  EXPECT_THAT(patiently("retire-cluster-key"), Exits(1, "never had another key"));
  cluster->start(follower);
  EXPECT_THAT(patiently("rotate-cluster-key"), Exits(0, "use the new cluster key"));
  await_health();
}

TEST_F(Access, ARunawayIsSlowedAndToldWhyWhileItsPrincipalsOtherClientsWork) {
  add_runners("--hold jobs/ --connection-rate 5");
  Client runaway = runner(500ms), ada = runner();
  EXPECT_TRUE(eventually([&] {
    std::vector<Pending<NameInfo>> calls;
    for (int i = 0; i < 200; ++i) calls.push_back(runaway.get("jobs/1"));
    EXPECT_TRUE(ada.get("jobs/1").wait());
    const auto last = calls.back().wait();
    return !last && last.failure().message.find("over its rate") != std::string::npos;
  }));
}

class AccessThroughAStandby : public Access {
  void SetUp() override {
    net::HostPort& address = config.sequencers[1].client_address;
    address = net::Address::resolve(fmt::format("127.0.0.2:{}", address.port()));
    start_without_failovers();
  }
};

TEST_F(AccessThroughAStandby, ClientsAreServedAndHeldToTheirRates) {
  add_runners("--hold jobs/ --connection-rate 5");
  std::deque<Client> runners;
  for (int i = 0; i < 24; ++i) runners.emplace_back(ClientOptions{file, key, 60s, 60s});
  EXPECT_TRUE(eventually([&] {
    std::vector<Pending<NameInfo>> calls;
    for (std::size_t i = 0; i < 8 * runners.size(); ++i)
      calls.push_back(runners[i / 8].get("jobs/1"));
    for (auto& call : calls) EXPECT_TRUE(call.wait());
    return std::ranges::any_of(await_health().sequencers, [](const auto& report) {
      return !report->status.active && report->frontend.stats.refused_over_rate > 0 &&
             report->frontend.stats.calls > 100;
    });
  }));
}

TEST_F(Access, AKeyOfAnotherClusterIsNamedAsTheProblem) {
  const seal::Keyring foreign = seal::Keyring::generate();
  seal::write_key_file(key, to_text(foreign.issue(seal::kFirstCredential)));
  EXPECT_THAT(patiently("get x --key " + key), Exits(2, "does not accept this key"));
  EXPECT_THAT(patiently("get x --key " + config.cluster_key.string()), Exits(2, "is for servers"));

  config.cluster_key = folder.path() / "foreign.key";
  seal::write_key_file(config.cluster_key, to_text(foreign));
  const fs::path mistaken = folder.path() / "mistaken.toml";
  std::ofstream(mistaken) << config::format(config, mistaken);
  EXPECT_TRUE(eventually([&] {
    return tidelock("status -c " + mistaken.string()).output.find("does not accept this key") !=
           std::string::npos;
  }));
}

TEST_F(Access, KeysAreForTheirOwnerAloneAndNoSecretIsEverShown) {
  add_runners("--hold jobs/");
  const Handle handle = runner().acquire("jobs/1", {.ttl = 10min}).wait()->detach();
  std::vector<std::string> secrets{fmt::format("{:016x}", handle.secret),
                                   std::to_string(handle.secret)};
  for (const fs::path& each : {config.cluster_key, config.client_key, fs::path(key)}) {
    EXPECT_EQ(fs::status(each).permissions(), fs::perms::owner_read | fs::perms::owner_write);
    secrets.push_back(contents_of(each).substr(40, 24));
  }

  std::string shown = patiently("rotate-cluster-key").output + tidelock("status --json").output;
  for (const char* read : {"get jobs/1", "list", "principals"}) {
    shown += patiently(read).output + patiently(read + std::string(" --json")).output;
  }
  const fs::path log = cluster->log_file(replica_member(0));
  EXPECT_TRUE(
      eventually([&] { return contents_of(log).find("keys changed") != std::string::npos; }));
  for (const auto& entry : fs::directory_iterator(folder.path())) {
    if (entry.path().extension() == ".log") shown += contents_of(entry);
  }
  EXPECT_THAT(shown, testing::AllOf(HasSubstr("jobs/1"), HasSubstr("keys changed")));
  for (const std::string& secret : secrets) EXPECT_THAT(shown, Not(HasSubstr(secret)));
}

}  // namespace
}  // namespace tidelock::server
