#include "net/resolver.h"

#include <gmock/gmock.h>

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "net/clock.h"

namespace tidelock::net {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Texts = std::vector<std::string>;

// A name server. A lookup of the host "hung" does not end before the test does.
struct Dns {
  std::vector<Address> look_up(const HostPort& name) {
    std::unique_lock lock(mutex);
    ++lookups;
    ended.wait(lock, [&] { return name.host() != "hung" || test_is_over; });
    std::vector<Address> found;
    for (const std::string& ip : records[name.host()]) found.push_back(Address::resolve(ip + ":0"));
    if (found.empty()) throw Error("no record of {}", name.host());
    return found;
  }

  std::mutex mutex;
  std::condition_variable ended;
  std::map<std::string, Texts> records;
  bool test_is_over = false;
  std::atomic<int> lookups = 0;
};

class Resolving : public testing::Test {
 protected:
  void TearDown() override {
    resolver.reset();  // While "hung" still hangs.
    const std::scoped_lock lock(dns->mutex);
    dns->test_is_over = true;
    dns->ended.notify_all();
  }

  static std::vector<HostPort> parse(const Texts& texts) {
    std::vector<HostPort> names;
    for (const std::string& text : texts) names.push_back(HostPort::parse(text));
    return names;
  }
  void follow(const Texts& names) {
    const auto look_up = [dns = dns](const HostPort& name) { return dns->look_up(name); };
    resolver.emplace(parse(names), Resolver::Options{16ms, [this] { ++wakeups; }, look_up});
  }
  void record(const std::string& host, const Texts& ips) {
    const std::scoped_lock lock(dns->mutex);
    dns->records[host] = ips;
  }

  [[nodiscard]] Texts addresses() const {
    Texts texts;
    for (const Address& address : resolver->all_addresses()) texts.push_back(address.text());
    return texts;
  }
  bool eventually(const std::function<bool()>& holds) {
    for (const Instant limit = now() + 60s; now() < limit; std::this_thread::sleep_for(1ms)) {
      resolver->poll();
      if (holds()) return true;
    }
    return false;
  }
  bool comes_to(const Texts& wanted) {
    return eventually([&] { return addresses() == wanted; });
  }

  std::shared_ptr<Dns> dns = std::make_shared<Dns>();
  std::atomic<int> wakeups = 0;
  std::optional<Resolver> resolver;
};

TEST_F(Resolving, AnIpAddressIsKnownAtOnce) {
  follow({"10.0.0.1:1", "[::1]:2", "hung:3"});
  EXPECT_THAT(addresses(), ElementsAre("10.0.0.1:1", "[::1]:2"));
  EXPECT_THAT(resolver->failures(), IsEmpty());
  EXPECT_THAT(resolver->problems(), ElementsAre(HasSubstr("no name server has answered")));
}

TEST_F(Resolving, ANameGivesAllItsAddressesWhileAnotherHangsAndAThirdIsMissing) {
  record("proxies", {"10.0.0.1", "10.0.0.2"});
  follow({"hung:1", "missing:1", "proxies:1", "proxies:2", "10.0.0.2:1"});
  EXPECT_TRUE(comes_to({"10.0.0.1:1", "10.0.0.2:1", "10.0.0.1:2", "10.0.0.2:2"}));
  EXPECT_TRUE(eventually([&] { return resolver->failures() == Texts{"no record of missing"}; }));
  EXPECT_THAT(resolver->addresses(1), IsEmpty());
}

TEST_F(Resolving, ARestingResolverAsksSeldomAndCatchesUpWhenItIsNeeded) {
  record("server", {"10.0.0.1"});
  follow({"server:1"});
  resolver->rest(true);
  ASSERT_TRUE(comes_to({"10.0.0.1:1"}));
  const Instant began = now();
  const int before = dns->lookups;
  std::this_thread::sleep_for(300ms);
  const int lookups = dns->lookups - before;
  EXPECT_LE(lookups, 1 + (now() - began) / (30 * 12ms));

  record("server", {"10.0.0.2"});
  resolver->rest(false);
  EXPECT_TRUE(comes_to({"10.0.0.2:1"}));
}

TEST_F(Resolving, ANameIsFollowedAsItAppearsAndMovesAndIsKeptWhenItGoes) {
  follow({"server:1"});
  resolver->await_first_lookups(60s);
  EXPECT_THAT(resolver->failures(), ElementsAre("no record of server"));

  record("server", {"10.0.0.1"});
  EXPECT_TRUE(comes_to({"10.0.0.1:1"}));
  record("server", {"10.0.0.2"});
  EXPECT_TRUE(comes_to({"10.0.0.2:1"}));
  EXPECT_THAT(resolver->failures(), IsEmpty());

  record("server", {});
  EXPECT_TRUE(eventually([&] { return !resolver->failures().empty(); }));
  EXPECT_THAT(addresses(), ElementsAre("10.0.0.2:1"));
  EXPECT_EQ(wakeups, 4);
}

TEST_F(Resolving, AHostThatStaysOnANewListKeepsItsAddresses) {
  record("stays", {"10.0.0.1"});
  record("comes", {"10.0.0.2"});
  follow({"goes:1", "stays:1"});
  ASSERT_TRUE(comes_to({"10.0.0.1:1"}));
  record("stays", {});
  resolver->set_names(parse({"stays:2", "comes:1"}));
  EXPECT_TRUE(comes_to({"10.0.0.1:2", "10.0.0.2:1"}));
}

}  // namespace
}  // namespace tidelock::net
