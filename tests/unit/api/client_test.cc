#include "tidelock/client.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <future>
#include <latch>
#include <list>

#include "api/engine.h"
#include "unit/api/loopback_service.h"

namespace tidelock {
namespace {

using Code = Failure::Code;
using ::testing::HasSubstr;

struct Api : ::testing::Test {
  testing::LoopbackService service;
  Client ada{{.config_file = service.config_file}};
  Client bob{{.config_file = service.config_file}};
};

// Runs `body` in a forked child, in new namespaces if `flags` ask for them.
int exit_code_of_child(const std::function<int()>& body, long flags = 0) {
  const long child = flags == 0 ? ::fork() : ::syscall(SYS_clone, flags | SIGCHLD, 0, 0, 0, 0);
  if (child == 0) {
    ::alarm(120);
    ::_exit(body());
  }
  int status = -1;
  ::waitpid(static_cast<pid_t>(child), &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

TEST_F(Api, ALeaseKeepsOthersOutUntilItIsDestroyed) {
  std::optional lease = ada.acquire("printer", {.ttl = 1h, .value = "ada"}).wait().value();
  const Token token = lease->token();
  EXPECT_TRUE(lease->safe());
  EXPECT_TRUE(bob.validate("printer", token).wait()->current);

  const Failure refusal = bob.acquire("printer").wait().failure();
  EXPECT_EQ(refusal.code, Code::kBusy);
  EXPECT_EQ(refusal.busy.value().holders.at(0).value, "ada");

  Pending<Lease> waiting = bob.acquire("printer", {.wait = 1min});
  lease.reset();
  EXPECT_GT(waiting.wait()->token(), token);
}

TEST_F(Api, ACountTakesTheFirstFreeNamesAndSaysWhich) {
  const Lease taken = bob.acquire("gpu/1").wait().value();
  const std::vector<std::string> gpus{"gpu/0", "gpu/1", "gpu/2", "gpu/3"};
  std::vector two = ada.acquire_all(gpus, {}, 2).wait().value();
  ASSERT_EQ(two.size(), 2);
  EXPECT_EQ(two[0].name() + two[1].name(), "gpu/0gpu/2");
  EXPECT_TRUE(bob.validate("gpu/2", two[1].token()).wait()->current);
  EXPECT_EQ(bob.acquire_all(gpus, {}, 2).wait().failure().code, Code::kBusy);
  EXPECT_TRUE(two[1].release().wait());
  EXPECT_TRUE(bob.acquire_all(gpus, {}, 2).wait());
  for (const std::size_t count : {0UL, 5UL, SIZE_MAX})
    EXPECT_EQ(ada.acquire_all(gpus, {}, count).wait().failure().code, Code::kInvalid);
}

TEST_F(Api, ALeaseSaysWhyItFellIntoDoubt) {
  const auto trouble_of = [](const Lease& lease) {
    while (lease.standing() == Standing::kHeld) std::this_thread::sleep_for(1ms);
    return lease.trouble();
  };
  Lease revoked = ada.acquire("revoked", {.ttl = 1h}).wait().value();
  EXPECT_EQ(revoked.trouble(), Trouble::kNone);
  EXPECT_TRUE(bob.revoke("revoked").wait());
  EXPECT_EQ(trouble_of(revoked), Trouble::kRevoked);
  EXPECT_TRUE(revoked.release().wait());
  EXPECT_EQ(revoked.trouble(), Trouble::kRevoked);

  const Lease preempted = ada.acquire("preempted", {.ttl = 1h}).wait().value();
  const Pending<Lease> preemptor = bob.preempt("preempted");
  EXPECT_EQ(trouble_of(preempted), Trouble::kPreempted);

  Lease taken = ada.acquire("taken", {.ttl = 1h}).wait().value();
  EXPECT_TRUE(bob.release({taken.token(), taken.handle().secret}).wait());
  EXPECT_FALSE(taken.renew().wait());
  EXPECT_EQ(trouble_of(taken), Trouble::kTakenOver);

  const Lease forgotten = ada.acquire("idle", {.ttl = 3s, .auto_renew = false}).wait().value();
  const Lease cut_off = ada.acquire("cut", {.ttl = 4s}).wait().value();
  service.deaf = true;
  EXPECT_EQ(trouble_of(forgotten), Trouble::kNotRenewed);
  EXPECT_EQ(trouble_of(cut_off), Trouble::kCutOff);
  service.deaf = false;
}

TEST_F(Api, ALeaseThatNobodyCollectsIsReleased) {
  std::ignore = ada.acquire("printer", {.ttl = 1h});
  ada.acquire("scanner").wait().value();
  EXPECT_TRUE(bob.acquire("printer", {.wait = 1min}).wait());
}

TEST_F(Api, ThousandsOfCallsCanBeInFlight) {
  constexpr int kCalls = 2000;
  std::vector<Lease> leases;
  std::latch ended(kCalls);
  for (int i = 0; i < kCalls; ++i) {
    ada.acquire("machine/" + std::to_string(i), {.ttl = 1h}).then([&](Result<Lease> lease) {
      if (lease) leases.push_back(std::move(lease).value());
      ended.count_down();
    });
  }
  ended.wait();
  EXPECT_EQ(leases.size(), kCalls);
}

TEST_F(Api, ACallbackMayWaitForAnotherCall) {
  std::promise<unsigned> holders;
  ada.acquire_all({"a", "b"}).then([&](Result<std::vector<Lease>>) {
    holders.set_value(ada.get("b").wait()->holder_count);
  });
  EXPECT_EQ(holders.get_future().get(), 1);
}

TEST_F(Api, ATransferredLeaseIsKeptForWhoeverHasTheTicket) {
  Lease lease = ada.acquire("machine", {.ttl = 1h}).wait().value();
  Pending<Handle> transfer = lease.transfer();
  EXPECT_FALSE(lease.safe());
  const Handle ticket = Handle::parse(transfer.wait()->text()).value();

  EXPECT_EQ(bob.acquire("machine").wait().failure().code, Code::kBusy);
  EXPECT_GT(bob.redeem(ticket).wait()->token(), lease.token());
  EXPECT_EQ(bob.redeem(ticket).wait().failure().code, Code::kGone);
}

TEST_F(Api, ASavedHandleGivesNobodyElseAValidityWhileItsHolderRuns) {
  const Lease lease = ada.acquire("machine", {.ttl = 1h}).wait().value();
  const Handle saved = Handle::parse(lease.handle().text()).value();
  EXPECT_EQ(bob.renew(saved).wait().failure().code, Code::kInvalid);
  EXPECT_EQ(bob.release(saved).wait().failure().code, Code::kInvalid);
  EXPECT_EQ(bob.transfer(saved).wait().failure().code, Code::kInvalid);
  EXPECT_EQ(bob.hand_off(saved).wait().failure().code, Code::kInvalid);
  EXPECT_EQ(bob.acquire("machine").wait().failure().code, Code::kBusy);
  EXPECT_TRUE(lease.safe());
}

TEST(FinalizedApi, ALeaseIsReleasedIfItWasRevokedBeforeItsHandOff) {
  testing::LoopbackService service;
  Client ada({.config_file = service.config_file});
  Client bob({.config_file = service.config_file});
  for (const bool destroyed_first : {false, true}) {
    std::optional lease = ada.acquire("printer", {.ttl = 1h, .wait = 1min}).wait().value();
    ASSERT_EQ(bob.revoke("printer").wait()->holders, 1);
    Pending<HandedOff> hand_off = lease->hand_off();
    if (destroyed_first) lease.reset();
    EXPECT_EQ(hand_off.wait().failure().code, Code::kRevoked);
    lease.reset();
    ASSERT_TRUE(bob.acquire("printer", {.wait = 1min}).wait());
  }
}

TEST(FinalizedApi, ALeaseIsReleasedIfItsHandOffWasUnknownAndThenRevoked) {
  testing::LoopbackService service;
  Client ada({.config_file = service.config_file, .retry_for = 1s, .resolve_for = 1ms});
  Client bob({.config_file = service.config_file});
  std::optional lease = ada.acquire("printer", {.ttl = 1h, .wait = 1min}).wait().value();
  ASSERT_EQ(bob.revoke("printer").wait()->holders, 1);
  service.deaf = true;
  EXPECT_EQ(lease->hand_off().wait().failure().code, Code::kUnknown);
  service.deaf = false;
  while (lease->hand_off().wait().failure().code != Code::kRevoked) continue;
  lease.reset();
  EXPECT_TRUE(bob.acquire("printer", {.wait = 10s}).wait());
}

TEST_F(Api, ALeaseIsReleasedIfItsTransferFails) {
  for (const bool destroyed_first : {false, true}) {
    std::optional lease = ada.acquire("printer", {.ttl = 1h, .wait = 1min}).wait().value();
    ASSERT_EQ(bob.revoke("printer").wait()->holders, 1);
    Pending<Handle> transfer = lease->transfer();
    if (destroyed_first) lease.reset();
    EXPECT_EQ(transfer.wait().failure().code, Code::kRevoked);
    lease.reset();
    ASSERT_TRUE(bob.acquire("printer", {.wait = 1min}).wait());
  }
}

TEST_F(Api, DestroyingALeaseLeavesItsUnknownTransferToARetry) {
  Client cyd({.config_file = service.config_file, .retry_for = 1s, .resolve_for = 1ms});
  std::optional lease = cyd.acquire("printer", {.ttl = 1h, .wait = 1min}).wait().value();
  Handle handle = lease->handle();
  handle.saved = false;
  service.deaf = true;
  EXPECT_FALSE(lease->transfer().wait());
  lease.reset();
  service.deaf = false;
  Result<Handle> ticket = cyd.transfer(handle).wait();
  while (!ticket && ticket.failure().code != Code::kGone) ticket = cyd.transfer(handle).wait();
  EXPECT_TRUE(ticket);
}

TEST_F(Api, DestroyingALeaseDoesNotSpoilItsTransfer) {
  Pending<Handle> ticket = ada.acquire("printer", {.ttl = 1h}).wait()->transfer();
  EXPECT_TRUE(bob.redeem(ticket.wait().value(), {.ttl = 1h}).wait());
}

TEST_F(Api, ADetachedLeaseOutlivesItsClient) {
  const Handle handle =
      Client({service.config_file}).acquire("printer", {.ttl = 1h}).wait()->detach();
  EXPECT_GT(bob.renew(handle, 2h).wait().value(), Clock::now() + 1h);
  EXPECT_EQ(bob.revoke("printer").wait()->holders, 1);
  EXPECT_EQ(bob.renew(handle).wait().failure().code, Code::kRevoked);
  EXPECT_TRUE(bob.release(handle).wait());
  EXPECT_TRUE(bob.list("").wait()->names.empty());
}

TEST_F(Api, ADetachedLeaseAnswersOnlyToItsHandle) {
  Lease lease = ada.acquire("printer", {.ttl = 1h}).wait().value();
  const Handle handle = lease.detach();
  ASSERT_FALSE(lease.release().wait());
  EXPECT_THAT(lease.transfer().wait().failure().message, HasSubstr("detached"));
  EXPECT_TRUE(bob.release(handle).wait());
}

TEST_F(Api, AHolderThatIsCutOffIsTold) {
  std::promise<void> lapsed;
  std::once_flag once;
  Client cyd({service.config_file});
  const auto on_change = [&once, &lapsed](Token, Standing standing) {
    if (standing == Standing::kLapsed) std::call_once(once, [&] { lapsed.set_value(); });
  };
  const Lease lease = cyd.acquire("printer", {.ttl = 2s, .on_change = on_change}).wait().value();
  service.deaf = true;
  lapsed.get_future().wait();
  EXPECT_FALSE(lease.safe());
  service.deaf = false;
}

TEST_F(Api, DestroyingAClientEndsItsCallsAndLeavesItsLeasesTruthful) {
  std::optional<Client> cyd(std::in_place, ClientOptions{service.config_file});
  Lease lease = cyd->acquire("printer", {.ttl = 1h}).wait().value();
  Pending<Lease> waiting = cyd->acquire("printer", {.wait = 1h});
  cyd.reset();

  EXPECT_FALSE(waiting.wait());
  EXPECT_TRUE(lease.safe());
  EXPECT_EQ(lease.renew().wait().failure().code, Code::kInvalid);
}

TEST_F(Api, DestroyingAClientEndsACallbackThatCallsAgainAfterNotExecuted) {
  std::optional<Client> cyd(std::in_place, ClientOptions{service.config_file});
  Watch watch = cyd->watch("machine/").wait().value();
  int timeout = 50;
  std::function<void()> follow = [&] {
    watch.next().then([&](const Result<Changes>& news) {
      if (news || (news.failure().code == Code::kNotExecuted && --timeout > 0)) follow();
    });
  };
  follow();
  cyd.reset();
  EXPECT_GT(timeout, 0);
}

TEST_F(Api, DestroyingAClientEndsACallbackThatCallsAgainAfterAnyFailure) {
  std::optional<Client> cyd(std::in_place, ClientOptions{service.config_file});
  Watch watch = cyd->watch("machine/").wait().value();
  const Clock::time_point limit = Clock::now() + 30s;
  int refusals = 0;
  std::function<void()> follow = [&] {
    watch.next().then([&](const Result<Changes>& news) {
      if (!news && news.failure().code == Code::kInvalid) ++refusals;
      if (Clock::now() < limit) follow();
    });
  };
  follow();
  cyd.reset();
  EXPECT_TRUE(Clock::now() < limit);
  EXPECT_GT(refusals, 10) << "a short chain of callbacks runs to its end";

  refusals = 0;
  follow();  // Now each callback runs inside the call before it.
  EXPECT_GT(refusals, 10);
}

TEST_F(Api, BadInputIsExplained) {
  EXPECT_THAT(ada.acquire("two words").wait().failure().message, HasSubstr("without spaces"));
  EXPECT_THAT(ada.acquire("x", {.ttl = 5ms}).wait().failure().message, HasSubstr("from 100"));
  EXPECT_THAT(ada.acquire("x", {.ttl = 48h}).wait().failure().message, HasSubstr("86400000"));
  EXPECT_EQ(ada.acquire("x", {.limit = 65537}).wait().failure().code, Code::kInvalid);
  EXPECT_EQ(ada.acquire_all({"x"}, {.wait = 1s}).wait().failure().code, Code::kInvalid);
  EXPECT_EQ(ada.get(std::string(5000, 'x')).wait().failure().code, Code::kInvalid);
  EXPECT_FALSE(Handle::parse("7-abc"));
  EXPECT_THROW(Client({service.folder / "missing.toml"}), std::runtime_error);
}

TEST_F(Api, AWrongKeyIsReportedAsSuchAndNotAsATimeout) {
  const config::Path key = service.folder / "stranger.key";
  seal::write_key_file(key, to_text(seal::Keyring::generate().issue(seal::kFirstCredential)));
  Client stranger({.config_file = service.config_file, .key_file = key, .retry_for = 1h});
  EXPECT_EQ(stranger.acquire("printer").wait().failure().code, Code::kRejected);
}

TEST_F(Api, SilenceIsUnknownOnlyForAWriteThatWasSent) {
  Client cyd({.config_file = service.config_file, .retry_for = 1s, .resolve_for = 1ms});
  Lease lease = cyd.acquire("printer").wait().value();
  service.deaf = true;
  Pending<NameInfo> read = cyd.get("printer");
  EXPECT_EQ(lease.release().wait().failure().code, Code::kUnknown);
  EXPECT_EQ(read.wait().failure().code, Code::kNotExecuted);
  service.deaf = false;
}

TEST_F(Api, ARenewalIsRefusedWhileATransferMayYetTakeEffect) {
  Client cyd({.config_file = service.config_file, .retry_for = 1s, .resolve_for = 1ms});
  const Handle handle = ada.acquire("printer", {.ttl = 1h}).wait()->detach();
  // So that it has an identity. The lease is kept, or the transfer might wait behind its release.
  Result<Lease> scanner = cyd.acquire("scanner").wait();
  while (!scanner) scanner = cyd.acquire("scanner").wait();
  service.deaf = true;
  EXPECT_EQ(cyd.transfer(handle).wait().failure().code, Code::kUnknown);
  const Failure refusal = cyd.renew(handle).wait().failure();
  EXPECT_EQ(refusal.code, Code::kNotExecuted);
  EXPECT_THAT(refusal.message, HasSubstr("transfer"));
  service.deaf = false;
}

TEST_F(Api, ALeaseThatOutlivesItsClientIsToldToWindDown) {
  std::vector<Standing> changes;
  const auto note = [&](Token, Standing standing) { changes.push_back(standing); };
  std::optional<Client> cyd(std::in_place, ClientOptions{service.config_file});
  const Lease lease = cyd->acquire("printer", {.ttl = 1h, .on_change = note}).wait().value();
  cyd.reset();
  EXPECT_THAT(changes, ::testing::ElementsAre(Standing::kInDoubt));
  EXPECT_EQ(lease.standing(), Standing::kInDoubt);
}

TEST_F(Api, AForkedChildNeitherBelievesNorReleasesNorHangs) {
  std::optional<Client> cyd(std::in_place, ClientOptions{service.config_file});
  std::optional lease = cyd->acquire("printer", {.ttl = 1h}).wait().value();
  std::optional waiting = cyd->acquire("printer", {.wait = 1h});
  const pid_t child = ::fork();
  if (child == 0) {
    ::alarm(60);
    EXPECT_FALSE(lease->safe());
    EXPECT_EQ(lease->standing(), Standing::kLost);
    // In a time namespace, the clock can be below zero.
    EXPECT_LT(lease->safe_until(), Clock::time_point(-24h * 365));
    EXPECT_THAT(waiting->wait().failure().message, HasSubstr("fork"));
    EXPECT_THAT(lease->renew().wait().failure().message, HasSubstr("fork"));
    EXPECT_THAT(lease->release().wait().failure().message, HasSubstr("fork"));
    EXPECT_EQ(lease->detach().secret, 0U);
    std::optional<Code> code;
    cyd->get("printer").then([&](const Result<NameInfo>& info) { code = info.failure().code; });
    EXPECT_EQ(code, Code::kInvalid);
    cyd.reset();
    lease.reset();
    waiting.reset();
    ::_exit(HasFailure() ? 1 : 0);
  }
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_TRUE(lease->safe());
  EXPECT_TRUE(lease->renew().wait());
}

// The parent's threads may have been in the middle of anything, and have held any mutex.
TEST_F(Api, AForkedChildNeverTouchesTheCore) {
  const config::Config config = config::load(service.config_file);
  const auto engine = std::make_shared<api::Engine>(config, client::Settings{},
                                                    seal::read_principal_key(config.client_key));
  const auto child_drops_its_job = [&] {
    return exit_code_of_child([&] {
             const auto ran = std::make_shared<bool>(false);
             engine->post([ran](Instant) { *ran = true; });
             return *ran || ran.use_count() > 1;
           }) == 0;
  };
  EXPECT_TRUE(child_drops_its_job());
  engine->close();  // From now on, a job runs in the thread that posts it.
  EXPECT_TRUE(child_drops_its_job());
}

// A runner that is process 1 of its container starts a job in a PID namespace of its own.
TEST(Fork, IsNoticedThoughTheChildHasItsParentsProcessId) {
  constexpr int kForbidden = 77;
  const int code = exit_code_of_child([&] {
    if (::unshare(CLONE_NEWPID) != 0 && ::unshare(CLONE_NEWUSER | CLONE_NEWPID) != 0) {
      return kForbidden;
    }
    return exit_code_of_child([&] {
      const testing::LoopbackService service;
      Client runner({.config_file = service.config_file, .retry_for = 60s});
      const Lease lease = runner.acquire("printer", {.ttl = 1h}).wait().value();
      const int job =
          exit_code_of_child([&] { return ::getpid() != 1 || lease.safe(); }, CLONE_NEWPID);
      return ::getpid() != 1 || job != 0 || !lease.safe();
    });
  });
  if (code == kForbidden) GTEST_SKIP() << "this system forbids PID namespaces";
  EXPECT_EQ(code, 0);
}

// Two clients with one key pair would share a connection, and get each other's answers.
TEST(Fork, JobsThatHaveTheirParentsProcessIdDrawDifferentKeys) {
  constexpr int kForbidden = 77;
  using Keys = std::array<seal::Key, 2>;
  void* shared =
      ::mmap(nullptr, sizeof(Keys), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(shared, MAP_FAILED);
  Keys& keys = *static_cast<Keys*>(shared);
  const auto runner = [&] {
    std::ignore = seal::random_key();  // For its own client.
    for (seal::Key& key : keys) {
      const auto job = [&] {
        key = seal::random_key();
        return ::getpid() != 1;
      };
      if (exit_code_of_child(job, CLONE_NEWPID) != 0) return 1;
    }
    return ::getpid() == 1 ? 0 : 1;
  };
  const int code = exit_code_of_child([&] {
    const bool allowed =
        ::unshare(CLONE_NEWPID) == 0 || ::unshare(CLONE_NEWUSER | CLONE_NEWPID) == 0;
    return allowed ? exit_code_of_child(runner) : kForbidden;
  });
  const bool alike = keys[0] == keys[1];
  ::munmap(shared, sizeof(Keys));
  if (code == kForbidden) GTEST_SKIP() << "this system forbids PID namespaces";
  ASSERT_EQ(code, 0);
  EXPECT_FALSE(alike);
}

TEST_F(Api, AClientsOwnFileNeedsOnlyAKeyAndOneProxy) {
  const config::Path file = service.folder / "own.toml";
  std::ofstream(file) << fmt::format(
      "client_key = 'client.key'\nproxies = [{{ client_address = '{}' }}]\n",
      config::load(service.config_file).sequencers[0].client_address.text());
  EXPECT_TRUE(Client({.config_file = file}).acquire("printer").wait());
}

TEST(OldServers, OfTheFirstReleaseAreNamedAndNeverBelieved) {
  const testing::LoopbackService service(testing::LoopbackService::kFirstRelease);
  const Result<Lease> lease =
      Client({.config_file = service.config_file, .retry_for = 1h}).acquire("printer").wait();
  ASSERT_FALSE(lease);
  EXPECT_EQ(lease.failure().code, Code::kRejected);
  EXPECT_THAT(lease.failure().message, HasSubstr("run release 0.2.0"));
}

TEST(OldServers, AtClusterVersion1FailEveryReadWithTheRemedy) {
  const testing::LoopbackService service(testing::LoopbackService::kUnfinalized);
  Client client({.config_file = service.config_file, .retry_for = 1h});
  EXPECT_THAT(client.get("printer").wait().failure().message, HasSubstr("upgrade finalize"));
  EXPECT_THAT(client.list("").wait().failure().message, HasSubstr("upgrade finalize"));
  EXPECT_THAT(client.watch("").wait().failure().message, HasSubstr("upgrade finalize"));
}

TEST_F(Api, AKeyFileThatHangsStopsNeitherCallsNorClosing) {
  const config::Path key = service.folder / "own.key";
  const config::Path fifo = service.folder / "fifo";
  std::filesystem::copy(config::load(service.config_file).client_key, key);
  std::optional<Client> cyd(std::in_place, ClientOptions{service.config_file, key});
  Lease lease = cyd->acquire("printer", {.ttl = 1h}).wait().value();
  ASSERT_EQ(::mkfifo(fifo.c_str(), 0600), 0);
  std::filesystem::rename(fifo, key);

  // This waits for a reader, which then hangs until the FIFO is closed.
  const net::Descriptor writer(::open(key.c_str(), O_WRONLY | O_CLOEXEC), "open a FIFO");
  EXPECT_TRUE(lease.renew().wait());
  cyd.reset();
  EXPECT_TRUE(lease.safe());
}

TEST_F(Api, AnEmptyFileNameStandsForNoOtherFile) {
  const auto is_refused = ::testing::ThrowsMessage<std::exception>(HasSubstr("file is empty"));
  EXPECT_THAT([&] { Client({.config_file = service.config_file, .key_file = ""}); }, is_refused);
  EXPECT_THAT([&] { Client({.config_file = ""}); }, is_refused);
}

// The call runs during the warning, which is the earliest that a program can know of the problem.
TEST_F(Api, ACallThatFailsAfterAWarningAboutTheKeyFileRepeatsIt) {
  const config::Path key = service.folder / "own.key";
  seal::write_key_file(key, to_text(seal::Keyring::generate().issue(seal::kFirstCredential)));
  const auto warned = std::make_shared<std::latch>(1);
  const auto called = std::make_shared<std::latch>(1);
  const auto on_warning = [warned, called](const std::string&) {
    warned->count_down();
    called->wait();
  };
  Client cyd({.config_file = service.config_file,
              .key_file = key,
              .retry_for = 1h,
              .on_warning = on_warning});
  permissions(key, std::filesystem::perms::others_read, std::filesystem::perm_options::add);
  warned->wait();
  EXPECT_THAT(cyd.get("a").wait().failure().message, HasSubstr("own.key is open to other users"));
  called->count_down();
}

TEST_F(Api, AClientFollowsItsKeyFileAfterAChangeOfDirectory) {
  const config::Path key = service.folder / "own.key";
  seal::write_key_file(key, to_text(seal::Keyring::generate().issue(seal::kFirstCredential)));
  const config::Path home = std::filesystem::current_path();
  std::filesystem::current_path(service.folder);
  Client cyd({.config_file = "tidelock.toml", .key_file = "own.key"});
  std::filesystem::current_path(home);
  ASSERT_FALSE(cyd.get("printer").wait());

  std::filesystem::rename(config::load(service.config_file).client_key, key);
  const Clock::time_point limit = Clock::now() + 30s;
  while (!cyd.get("printer").wait()) ASSERT_LT(Clock::now(), limit);
}

TEST_F(Api, EveryHolderOfASharedNameCanBeRead) {
  std::list<Client> clients;
  std::vector<Token> granted;
  const LeaseOptions options{.ttl = 1h, .limit = 8, .value = std::string(256, 'v')};
  while (granted.size() < 8) {
    Client& client = clients.emplace_back(ClientOptions{service.config_file});
    granted.push_back(client.acquire("pool", options).wait()->detach().token);
  }
  std::vector<Token> seen;
  for (NameInfo info = ada.get("pool").wait().value(); !info.holders.empty();
       info = ada.get("pool", seen.back()).wait().value()) {
    EXPECT_EQ(info.holder_count, 8U);
    EXPECT_LT(info.holders.size(), 8U);
    for (const Holder& holder : info.holders) seen.push_back(holder.token);
  }
  EXPECT_EQ(seen, granted);
}

}  // namespace
}  // namespace tidelock
