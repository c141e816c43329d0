// Holders in C and C++ that run out of something, or exit from a signal handler. Each is this test
// program, run again with TIDELOCK_HARDSHIP set.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/time.h>

#include <csignal>
#include <map>

#include "support/known_issue.h"
#include "support/shell.h"
#include "tidelock/client.h"
#include "tidelock/tidelock.h"
#include "unit/api/loopback_service.h"

namespace tidelock::testing {
namespace {

constexpr int kSetUpFailed = 9;

std::string hardship() {
  const char* name = ::secure_getenv("TIDELOCK_HARDSHIP");
  return name != nullptr ? name : "";
}

// Runs the present test once for each name. With one arena, all threads run out of memory together.
std::map<std::string, int> exit_codes_of(const std::vector<std::string>& names) {
  const LoopbackService service;
  std::map<std::string, support::Shell> children;
  for (const std::string& name : names) {
    children.emplace(
        name,
        fmt::format("ulimit -c 0; MALLOC_ARENA_MAX=1 TIDELOCK_HARDSHIP={} TIDELOCK_CONFIG='{}' "
                    "exec '{}' --gtest_filter=Hardship.{}",
                    name, std::string(service.config_file),
                    std::filesystem::read_symlink("/proc/self/exe").string(),
                    ::testing::UnitTest::GetInstance()->current_test_info()->name()));
  }
  std::map<std::string, int> codes;
  for (auto& [name, child] : children) {
    child.rest();  // Otherwise the child's first line could meet a closed pipe.
    codes[name] = child.exit_code();
  }
  return codes;
}

void set_limit(decltype(RLIMIT_AS) resource, rlim_t most) {
  const rlimit limit{.rlim_cur = most, .rlim_max = most};
  if (::setrlimit(resource, &limit) != 0) ::_exit(kSetUpFailed);
}

void forbid_threads_and_descriptors() {
  constexpr uid_t kNobody = 65534;  // The limit on threads does not bind root.
  set_limit(RLIMIT_NPROC, 0);
  set_limit(RLIMIT_NOFILE, 3);
  if (::getuid() == 0 && ::setuid(kNobody) != 0) ::_exit(kSetUpFailed);
}

void use_up_memory() {
  set_limit(RLIMIT_AS, 0);
  static void* volatile last = nullptr;
  for (const std::size_t size : {1 << 16, 1 << 8, 1}) {
    do last = ::operator new(size, std::nothrow);
    while (last != nullptr);
  }
}

tidelock_lease* lease_in_c(tidelock_client* client, Millis ttl) {
  tidelock_terms terms = TIDELOCK_TERMS_INIT;
  terms.ttl_ms = ttl.count();
  terms.wait_ms = 60'000;
  terms.auto_renew = false;
  tidelock_call* call = tidelock_acquire(client, hardship().c_str(), &terms);
  if (tidelock_wait(call, TIDELOCK_FOREVER)->status != TIDELOCK_OK) ::_exit(kSetUpFailed);
  tidelock_lease* lease = tidelock_take_lease(call, 0);
  tidelock_call_free(call);
  return lease;
}

// In a child, takes a lease and starves. It exits with 0 if it hears of the doubt.
void hold_if_child(void (*starve)()) {
  const std::string how = hardship();
  if (how.empty()) return;
  ::alarm(60);  // It ends a child that hears nothing.
  if (how == "c") {
    tidelock_call* doubt =
        tidelock_lease_await_doubt(lease_in_c(tidelock_open(nullptr, nullptr, 0), 4s));
    starve();
    ::_exit(tidelock_wait(doubt, TIDELOCK_FOREVER)->status);
  }
  Client client{ClientOptions{}};
  LeaseOptions options{.ttl = 4s, .wait = 1min, .auto_renew = false};
  if (how == "callback") options.on_change = [](Token, Standing) { ::_exit(0); };
  Lease lease = client.acquire(how, options).wait().value();
  if (how == "fence" && !lease.fence()) ::_exit(kSetUpFailed);
  starve();
  for (;;) ::pause();
}

struct Hardship : ::testing::Test {
  void SetUp() override {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "a sanitizer needs descriptors and memory, and takes locks at exit";
#endif
  }
};

TEST_F(Hardship, ADoubtNeedsNoNewThreadOrDescriptor) {
  hold_if_child(forbid_threads_and_descriptors);
  const std::map<std::string, int> expected{{"c", 0}, {"callback", 0}, {"fence", 128 + SIGKILL}};
  EXPECT_EQ(exit_codes_of({"c", "callback", "fence"}), expected);
}

TEST_F(Hardship, WithoutMemoryAHolderHearsOfItsDoubtOrDies) {
  hold_if_child(use_up_memory);
  for (const auto& [how, code] : exit_codes_of({"c", "callback", "fence"})) {
    EXPECT_THAT(code, ::testing::AnyOf(how == "fence" ? 128 + SIGKILL : 0, 128 + SIGABRT)) << how;
  }
}

// Many of these signals arrive while the thread holds a lock that the client's thread needs.
TEST_F(Hardship, ExitEndsThoughASignalHandlerCallsIt) {
  if (!hardship().empty()) {
    tidelock_lease* lease = lease_in_c(tidelock_open(nullptr, nullptr, 0), 10min);
    // NOLINTNEXTLINE(concurrency-mt-unsafe): programs do this.
    std::ignore = std::signal(SIGPROF, [](int) { std::exit(0); });
    ::alarm(60);  // It ends a child that hangs.
    const itimerval soon{.it_value = {.tv_usec = 20'000}};
    ::setitimer(ITIMER_PROF, &soon, nullptr);
    while (tidelock_lease_safe(lease)) continue;
    ::_exit(kSetUpFailed);
  }
  std::vector<std::string> names;
  for (const char letter : std::string("abcdefghijklmnop")) names.emplace_back(1, letter);
  EXPECT_THAT(exit_codes_of(names), ::testing::Each(::testing::Pair(::testing::_, 0)));
}

// Only some of these signals arrive inside malloc, so it tries until a child hangs.
TEST_F(Hardship, ExitEndsThoughItsSignalInterruptedACallThatAllocates) {
  if (!hardship().empty()) {
    tidelock_client* client = tidelock_open(nullptr, nullptr, 0);
    if (client == nullptr) ::_exit(kSetUpFailed);
    // NOLINTNEXTLINE(concurrency-mt-unsafe): programs do this.
    std::ignore = std::signal(SIGPROF, [](int) {
      ::alarm(5);  // It ends a child that hangs.
      std::exit(0);
    });
    const itimerval soon{.it_value = {.tv_usec = 20'000}};
    ::setitimer(ITIMER_PROF, &soon, nullptr);
    const std::string name(2000, 'n');
    for (;;) tidelock_call_free(tidelock_get(client, name.c_str(), 0));
  }
  std::vector<std::string> names;
  for (const char letter : std::string("abcdefghijklmnop")) names.emplace_back(1, letter);
  bool all_ended = true;
  for (int round = 0; round < 30 && all_ended; ++round) {
    for (const auto& [name, code] : exit_codes_of(names)) {
      ASSERT_NE(code, kSetUpFailed);
      all_ended &= code == 0;
    }
  }
  KNOWN_ISSUE(all_ended);
}

}  // namespace
}  // namespace tidelock::testing
