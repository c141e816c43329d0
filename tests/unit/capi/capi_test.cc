// The C interface, against the real lease machine behind a real socket.
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <numeric>

#include "api/administrator.h"
#include "tidelock/tidelock.h"
#include "unit/api/loopback_service.h"

namespace tidelock::testing {
namespace {

using ::testing::HasSubstr;

template <auto free>
struct Freer {
  void operator()(auto* object) const { free(object); }
};
using CClient = std::unique_ptr<tidelock_client, Freer<tidelock_client_free>>;
using CLease = std::unique_ptr<tidelock_lease, Freer<tidelock_lease_free>>;
using CQueue = std::unique_ptr<tidelock_queue, Freer<tidelock_queue_free>>;

struct CCall : std::unique_ptr<tidelock_call, Freer<tidelock_call_free>> {
  using unique_ptr::unique_ptr;
  const tidelock_result* operator->() const { return tidelock_wait(get(), TIDELOCK_FOREVER); }
  [[nodiscard]] bool ended() const { return tidelock_wait(get(), 0) != nullptr; }
  [[nodiscard]] CLease lease(std::size_t index = 0) const {
    EXPECT_EQ((*this)->status, TIDELOCK_OK) << (*this)->message;
    return CLease(tidelock_take_lease(get(), index));
  }
};

bool comes_true(const std::function<bool()>& holds) {
  for (const Instant limit = net::now() + 60s; net::now() < limit;) {
    if (holds()) return true;
    std::this_thread::sleep_for(2ms);
  }
  return false;
}

bool is_readable(const CQueue& queue, int timeout_ms) {
  pollfd readable{.fd = tidelock_queue_fd(queue.get()), .events = POLLIN};
  return ::poll(&readable, 1, timeout_ms) == 1;
}

struct CApi : ::testing::Test {
  CClient open() const {
    tidelock_options options = TIDELOCK_OPTIONS_INIT;
    options.config_file = service.config_file.c_str();
    options.retry_for_ms = 60'000;
    return CClient(tidelock_open(&options, nullptr, 0));
  }
  static CCall acquire(const CClient& who, const char* name, std::int64_t wait_ms = 0,
                       std::int64_t ttl_ms = 600'000) {
    tidelock_terms terms = TIDELOCK_TERMS_INIT;
    terms.ttl_ms = ttl_ms;
    terms.wait_ms = wait_ms;
    terms.value = "a\0b";
    terms.value_size = 3;
    return CCall(tidelock_acquire(who.get(), name, &terms));
  }
  bool counts_reach(const char* name, unsigned holders, unsigned waiters = 0) const {
    return comes_true([&] {
      const CCall get(tidelock_get(other.get(), name, 0));
      return get->names[0].holder_count == holders && get->names[0].waiter_count == waiters;
    });
  }

  LoopbackService service;
  CClient client = open();
  CClient other = open();
  CQueue queue{tidelock_queue_new()};
};

TEST_F(CApi, ALeaseKeepsOthersOutUntilItIsReleased) {
  const CLease lease = acquire(client, "a").lease();
  const std::uint64_t token = tidelock_lease_token(lease.get());
  EXPECT_TRUE(tidelock_lease_safe(lease.get()));
  EXPECT_EQ(tidelock_lease_ttl_ms(lease.get()), 600'000);
  const CCall busy = acquire(other, "a");
  ASSERT_EQ(busy->status, TIDELOCK_BUSY);
  const tidelock_holder& holder = busy->names[0].holders[0];
  EXPECT_EQ(holder.token, token);
  EXPECT_EQ(std::string(holder.value, holder.value_size), std::string("a\0b", 3));
  EXPECT_EQ(tidelock_take_lease(busy.get(), 0), nullptr);
  EXPECT_TRUE(CCall(tidelock_validate(other.get(), "a", token))->current);
  EXPECT_GT(CCall(tidelock_lease_renew(lease.get(), 0))->safe_until, tidelock_now());

  const CCall release(tidelock_lease_release(lease.get()));
  EXPECT_FALSE(tidelock_lease_safe(lease.get()));
  EXPECT_EQ(release->status, TIDELOCK_OK);
  EXPECT_EQ(acquire(other, "a")->status, TIDELOCK_OK);
}

struct CRecords : CApi {
  CRecords() {
    const config::Config config = config::load(service.config_file);
    api::Administrator administrator(config, seal::read_principal_key(config.client_key), 60s);
    EXPECT_TRUE(administrator.change_space({"s", leases::RecordWrite::Add{}}).wait());
  }
  CCall put(std::string_view key, std::string_view value,
            const std::uint64_t* if_revision = nullptr,
            const tidelock_condition* if_held = nullptr) const {
    return CCall(tidelock_put_record(client.get(), "s", key.data(), key.size(), value.data(),
                                     value.size(), if_revision, if_held));
  }
  static std::string keys_in(const CCall& call) {
    EXPECT_EQ(call->status, TIDELOCK_OK) << call->message;
    std::string keys;
    for (const tidelock_record& record : std::span(call->records, call->records_size))
      keys += record.key;
    return keys;
  }

  static constexpr tidelock_keys kAll{TIDELOCK_KEYS_PREFIX};
};

TEST_F(CRecords, AWriteTakesEffectOnlyUnderItsConditions) {
  const std::string key("a\0b", 3);
  const std::string value(1 << 16, '\0');
  const std::uint64_t absent = 0;
  const std::uint64_t first = put(key, value, &absent)->revision;
  const tidelock_condition deposed{"leader", 1};
  EXPECT_EQ(put(key, {}, &absent)->status, TIDELOCK_CONFLICT);
  EXPECT_EQ(put(key, {}, &first, &deposed)->status, TIDELOCK_CONDITION_FAILED);

  const CCall read(tidelock_get_record(other.get(), "s", key.data(), key.size()));
  ASSERT_EQ(read->records_size, 1);
  const tidelock_record& record = read->records[0];
  EXPECT_EQ(std::string(record.key, record.key_size), key);
  EXPECT_EQ(std::string(record.value, record.value_size), value);
  EXPECT_EQ(std::tuple(record.revision, record.created, record.version),
            std::tuple(first, first, 1));

  const auto erase = [&](const std::uint64_t* if_revision, const tidelock_condition* if_held) {
    return CCall(
        tidelock_delete_record(client.get(), "s", key.data(), key.size(), if_revision, if_held));
  };
  EXPECT_EQ(erase(&absent, nullptr)->status, TIDELOCK_CONFLICT);
  EXPECT_EQ(erase(nullptr, &deposed)->status, TIDELOCK_CONDITION_FAILED);
  EXPECT_EQ(erase(&first, nullptr)->deleted, 1);
  EXPECT_EQ(keys_in(CCall(tidelock_get_record(other.get(), "s", key.data(), key.size()))), "");
  EXPECT_EQ(put({}, {})->status, TIDELOCK_INVALID);
}

TEST_F(CRecords, AWatchAfterAListSeesEachCommitWhole) {
  const std::uint64_t first = put("a", "")->revision;
  const std::uint64_t listed =
      CCall(tidelock_list_records(other.get(), "s", kAll, 0, TIDELOCK_NEWEST))->revision;
  const CCall next(tidelock_watch_records(other.get(), "s", kAll, listed, TIDELOCK_FOREVER, 1));

  const tidelock_guard guard{kAll, 1, first};
  const std::array<tidelock_put, 2> puts{{{"b", 1}, {"c", 1}}};
  const tidelock_keys range{TIDELOCK_KEYS_RANGE, "a", 1, "b", 1};
  const tidelock_commit commit{&guard, 1, puts.data(), puts.size(), &range, 1};
  const std::uint64_t second = CCall(tidelock_commit_records(client.get(), "s", &commit))->revision;
  EXPECT_EQ(CCall(tidelock_commit_records(client.get(), "s", &commit))->status, TIDELOCK_CONFLICT);

  ASSERT_EQ(keys_in(next), "bca");
  EXPECT_EQ(next->records[2].version, 0);
  EXPECT_EQ(next->revision, second);
  EXPECT_EQ(CCall(tidelock_watch_records(other.get(), "s", kAll, TIDELOCK_NEWEST, 0, 0))->revision,
            second);
  EXPECT_EQ(keys_in(CCall(tidelock_list_records(other.get(), "s", kAll, 0, first))), "a");
  EXPECT_TRUE(CCall(tidelock_list_records(other.get(), "s", kAll, 1, 0))->more);
}

TEST_F(CRecords, AWatchEndsWhenItIsFreedOrItsClientCloses) {
  const auto watch = [&](std::int64_t interval_ms) {
    return CCall(tidelock_watch_records(other.get(), "s", kAll, TIDELOCK_NEWEST, TIDELOCK_FOREVER,
                                        interval_ms));
  };
  tidelock_notify(watch(1).get(), queue.get(), 1);
  EXPECT_TRUE(is_readable(queue, 60'000));

  const CCall asleep = watch(TIDELOCK_FOREVER);
  EXPECT_EQ(CCall(tidelock_get_record(other.get(), "s", "a", 1))->status, TIDELOCK_OK);
  EXPECT_EQ(CCall(tidelock_close(other.get()))->status, TIDELOCK_OK);
  EXPECT_TRUE(asleep.ended());
}

TEST_F(CApi, AFreedLeaseIsNeitherReleasedNorRenewed) {
  std::ignore = acquire(client, "long").lease();
  std::ignore = acquire(client, "short", 60'000, 500).lease();
  EXPECT_TRUE(counts_reach("short", 0));
  EXPECT_EQ(acquire(other, "long")->status, TIDELOCK_BUSY);
}

TEST_F(CApi, AFreedCallGivesBackWhatWasNotTaken) {
  const std::array names{"a", "b"};
  CCall all(tidelock_acquire_all(client.get(), names.data(), names.size(), nullptr));
  const CLease kept = all.lease(1);
  EXPECT_EQ(all->lease_count, 2);
  EXPECT_EQ(all.lease(1), nullptr);
  all.reset();
  EXPECT_TRUE(counts_reach("a", 0));
  EXPECT_TRUE(counts_reach("b", 1));

  const CLease lease = acquire(client, "c").lease();
  EXPECT_EQ(CCall(tidelock_lease_transfer(lease.get()))->status, TIDELOCK_OK);
  EXPECT_TRUE(counts_reach("c", 0));
}

TEST_F(CApi, AFreedWaitLeavesTheQueueAndItsRivalTakesOver) {
  const CLease lease = acquire(other, "a").lease();
  CCall first = acquire(client, "a", TIDELOCK_FOREVER);
  CCall second = acquire(client, "a", TIDELOCK_FOREVER);
  EXPECT_TRUE(counts_reach("a", 1, 1));
  first.reset();
  second.reset();
  EXPECT_TRUE(counts_reach("a", 1, 0));

  first = acquire(client, "a", TIDELOCK_FOREVER);
  second = acquire(client, "a", TIDELOCK_FOREVER);
  first.reset();
  tidelock_call_free(tidelock_lease_release(lease.get()));
  EXPECT_NE(second.lease(), nullptr);
}

TEST_F(CApi, AQueueGivesEachTagOnceAndIsReadableOnlyWhileItHasAny) {
  std::vector<CCall> calls;
  std::vector<std::uint64_t> all(1000);
  std::iota(all.begin(), all.end(), 0);
  for (const std::uint64_t tag : all) {
    CCall& call = calls.emplace_back(tidelock_get((tag % 2 == 0 ? client : other).get(), "a", 0));
    if (tag % 100 == 0) std::ignore = call->status;  // It has ended before it is followed.
    tidelock_notify(call.get(), queue.get(), tag);
    if (tag % 3 == 0) call.reset();
  }
  std::vector<std::uint64_t> seen;
  while (seen.size() < all.size() && is_readable(queue, 60'000)) {
    std::array<std::uint64_t, 7> tags{};
    const std::size_t count = tidelock_queue_take(queue.get(), tags.data(), tags.size());
    ASSERT_GT(count, 0);
    for (const std::uint64_t tag : std::span(tags).first(count)) {
      EXPECT_TRUE(!calls[tag] || calls[tag].ended());
      seen.push_back(tag);
    }
  }
  std::ranges::sort(seen);
  EXPECT_EQ(seen, all);
  EXPECT_FALSE(is_readable(queue, 0));
}

TEST_F(CApi, DoubtIsToldWhateverItsCause) {
  const std::vector<std::function<void(CLease&)>> causes{
      [](CLease& lease) { tidelock_call_free(tidelock_lease_release(lease.get())); },
      [](CLease& lease) { tidelock_call_free(tidelock_lease_transfer(lease.get())); },
      [](CLease& lease) { tidelock_lease_detach(lease.get()); },
      [](CLease& lease) { tidelock_lease_stop_renewing(lease.get()); },
      [](CLease& lease) { lease.reset(); },
      [this](CLease& lease) {
        EXPECT_EQ(CCall(tidelock_revoke(other.get(), "5", nullptr, nullptr))->revoked, 1);
        EXPECT_EQ(CCall(tidelock_lease_renew(lease.get(), 0))->status, TIDELOCK_REVOKED);
      },
      [this](CLease&) { client.reset(); }};
  for (std::size_t i = 0; i < causes.size(); ++i) {
    CLease lease = acquire(client, std::to_string(i).c_str()).lease();
    const CCall doubt(tidelock_lease_await_doubt(lease.get()));
    EXPECT_EQ(tidelock_wait(doubt.get(), 5), nullptr);
    causes[i](lease);
    EXPECT_NE(tidelock_wait(doubt.get(), 60'000), nullptr) << i;
    if (!lease) continue;
    EXPECT_NE(tidelock_lease_standing(lease.get()), TIDELOCK_HELD);
    EXPECT_TRUE(CCall(tidelock_lease_await_doubt(lease.get())).ended());
  }
}

TEST_F(CApi, ADoubtLeavesATraceThoughARenewalEndsIt) {
  tidelock_terms terms = TIDELOCK_TERMS_INIT;
  terms.ttl_ms = 1000;
  terms.wait_ms = 60'000;
  terms.auto_renew = false;
  CLease lease;
  std::int64_t began = 0;
  ASSERT_TRUE(comes_true([&] {  // On a busy machine the grant or the renewal may come too late.
    const CCall grant(tidelock_acquire(client.get(), "a", &terms));
    if (grant->status != TIDELOCK_OK) return false;
    lease = grant.lease();
    began = tidelock_now();
    while (tidelock_lease_standing(lease.get()) == TIDELOCK_HELD) std::this_thread::sleep_for(2ms);
    EXPECT_EQ(tidelock_lease_held_since(lease.get()), INT64_MAX);
    return CCall(tidelock_lease_renew(lease.get(), 600'000))->status == TIDELOCK_OK;
  }));
  const std::int64_t since = tidelock_lease_held_since(lease.get());
  EXPECT_GT(since, began);
  EXPECT_EQ(CCall(tidelock_lease_renew(lease.get(), 700'000))->status, TIDELOCK_OK);
  EXPECT_EQ(tidelock_lease_held_since(lease.get()), since);
  EXPECT_LE(since, tidelock_now());
}

TEST_F(CApi, AFreedWaitForDoubtStillGivesItsTag) {
  const CLease lease = acquire(client, "a").lease();
  tidelock_notify(CCall(tidelock_lease_await_doubt(lease.get())).get(), queue.get(), 7);
  EXPECT_TRUE(is_readable(queue, 60'000));
}

TEST_F(CApi, AWatchSeesATransferAndAListSeesItsHolder) {
  std::uint64_t after = CCall(tidelock_watch(other.get(), "a/", TIDELOCK_NEWEST, 0, 0))->through;
  const CLease first = acquire(client, "a/1").lease();
  const CCall transfer(tidelock_lease_transfer(first.get()));
  tidelock_handle ticket{};
  ASSERT_EQ(transfer->status, TIDELOCK_OK);
  ASSERT_TRUE(tidelock_take_ticket(transfer.get(), &ticket));
  EXPECT_FALSE(tidelock_take_ticket(transfer.get(), &ticket));
  const CLease second = CCall(tidelock_redeem(other.get(), ticket, nullptr)).lease();

  const CCall step(tidelock_watch(other.get(), "a/", after, 1, 0));
  ASSERT_EQ(step->changes_size, 3);
  EXPECT_EQ(step->changes[1].kind, TIDELOCK_CHANGE_TRANSFERRED);
  EXPECT_EQ(step->changes[2].replaces, ticket.token);
  EXPECT_STREQ(step->changes[2].name, "a/1");
  const CCall page(tidelock_list(client.get(), "a/", ""));
  ASSERT_EQ(page->names_size, 1);
  EXPECT_EQ(page->names[0].holders[0].token, tidelock_lease_token(second.get()));
  EXPECT_EQ(page->after, nullptr);

  const tidelock_handle handle = tidelock_lease_detach(second.get());
  EXPECT_EQ(CCall(tidelock_renew(client.get(), handle, 0))->status, TIDELOCK_OK);
  EXPECT_EQ(CCall(tidelock_release(client.get(), handle))->status, TIDELOCK_OK);
  EXPECT_EQ(CCall(tidelock_transfer(client.get(), handle))->status, TIDELOCK_GONE);
}

TEST_F(CApi, ClosingEndsEveryCallAndObjectsOutliveTheirClient) {
  const CLease lease = acquire(client, "a").lease();
  const CCall wait = acquire(client, "a", TIDELOCK_FOREVER);
  const CCall watch(tidelock_watch(client.get(), "", TIDELOCK_NEWEST, TIDELOCK_FOREVER, 0));
  const CCall warning(tidelock_next_warning(client.get()));
  EXPECT_EQ(CCall(tidelock_close(client.get()))->status, TIDELOCK_OK);
  EXPECT_TRUE(wait.ended() && watch.ended() && warning.ended());
  EXPECT_EQ(acquire(client, "b")->status, TIDELOCK_CLOSED);
  EXPECT_EQ(CCall(tidelock_close(client.get()))->status, TIDELOCK_OK);
  client.reset();
  EXPECT_TRUE(tidelock_lease_safe(lease.get()));
  EXPECT_EQ(CCall(tidelock_lease_release(lease.get()))->status, TIDELOCK_CLOSED);
}

TEST_F(CApi, ARefusedKeyFileIsAWarning) {
  const CCall warning(tidelock_next_warning(client.get()));
  std::ofstream(config::load_for_client(service.config_file).client_key) << "nonsense";
  EXPECT_THAT(warning->message, HasSubstr("keeps its old key"));
}

TEST_F(CApi, BadInputIsExplained) {
  EXPECT_THAT(acquire(client, "a b")->message, HasSubstr("without spaces"));
  EXPECT_EQ(acquire(client, "a", -1)->status, TIDELOCK_INVALID);
  EXPECT_EQ(acquire(client, "a", 0, TIDELOCK_FOREVER)->status, TIDELOCK_INVALID);
  EXPECT_EQ(CCall(tidelock_acquire_all(client.get(), nullptr, 0, nullptr))->status,
            TIDELOCK_INVALID);
  const tidelock_terms unsized{};
  EXPECT_THAT(CCall(tidelock_acquire(client.get(), "a", &unsized))->message,
              HasSubstr("TIDELOCK_TERMS_INIT"));

  std::array<char, 200> error{};
  tidelock_options options = TIDELOCK_OPTIONS_INIT;
  options.config_file = "/no/such.toml";
  EXPECT_EQ(tidelock_open(&options, error.data(), error.size()), nullptr);
  EXPECT_THAT(error.data(), HasSubstr("/no/such.toml"));
}

TEST_F(CApi, AForkedChildNeitherBelievesNorTakesItsParentsTags) {
  CLease lease = acquire(client, "a").lease();
  CCall get(tidelock_get(client.get(), "a", 0));
  tidelock_notify(get.get(), queue.get(), 7);
  ASSERT_TRUE(is_readable(queue, 60'000));
  std::uint64_t tag = 0;
  const pid_t child = ::fork();
  if (child == 0) {
    const bool right = tidelock_lease_standing(lease.get()) == TIDELOCK_LOST &&
                       tidelock_queue_take(queue.get(), &tag, 1) == 0 &&
                       CCall(tidelock_lease_release(lease.get()))->status == TIDELOCK_FORKED &&
                       CCall(tidelock_close(client.get()))->status == TIDELOCK_FORKED &&
                       acquire(client, "b")->status == TIDELOCK_FORKED;
    lease.reset();
    get.reset();
    client.reset();
    queue.reset();
    ::_exit(right ? 0 : 1);
  }
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_TRUE(is_readable(queue, 0));
  EXPECT_TRUE(
      CCall(tidelock_validate(other.get(), "a", tidelock_lease_token(lease.get())))->current);
}

}  // namespace
}  // namespace tidelock::testing
