// A change of session on real processes, with a great many requests in flight.
#include <atomic>

#include "admin/founding/init.h"
#include "api/calls.h"
#include "processes/running.h"
#include "seal/key_file.h"
#include "storage/storage.h"
#include "support/admin_right.h"

namespace tidelock::server {
namespace {

constexpr std::size_t kLeastInFlight = 20'000;
constexpr std::size_t kClients = 200;
constexpr std::size_t kCallsEach = 120;
constexpr std::uint8_t kReplicas = 5;

struct Call {
  std::atomic<int> endings = 0;
  std::optional<Token> token;
  tidelock::client::Outcome outcome = tidelock::client::Outcome::kUnknown;
};

class Failover : public Running {
 protected:
  Failover() {
    // The old sequencer goes on stamping, though nothing is committed.
    config.protocol.min_unanswered_slots = config.protocol.max_unanswered_slots = 1 << 16;
    // Its frontends go on forwarding, and their clients go on sending.
    config.protocol.flow.window = {1 << 20, 1 << 20};
    config.protocol.frontend_timeouts = 10'000;
  }
  ~Failover() override { disconnect(); }

  void disconnect() {
    for (const auto& engine : std::exchange(clients, {})) engine->close();
  }

  static std::string name_of(std::size_t call) { return fmt::format("job/{:05}", call); }

  // Every other client soon stops retrying, and resolves its calls instead.
  void connect() {
    support::give_admin_right(config);
    for (std::size_t i = 0; i < kClients; ++i) {
      const tidelock::client::Settings settings{.retry_for = i % 2 == 0 ? 10min : 100ms,
                                                .resolve_for = 10min};
      api::Engine& engine = *clients.emplace_back(std::make_shared<api::Engine>(
          cluster->config(), settings, seal::read_principal_key(cluster->config().client_key)));
      const leases::Operation revoke = leases::Revoke{"nothing"};  // The first write registers it.
      while (!api::plain_call<leases::Revoked>(engine, revoke).wait()) continue;
    }
  }

  // Each name has room for two holders, so a call that was executed twice would show. A client has
  // only one batch out, so all its calls must begin in one turn of its thread.
  void send_until(std::size_t end) {
    for (; sent < end; sent += kCallsEach) {
      api::Engine& engine = *clients[sent / kCallsEach];
      engine.post([this, &engine, first = sent](Instant now) {
        for (std::size_t i = first; i < first + kCallsEach; ++i) {
          engine.client().write(
              leases::Acquire{name_of(i), {i}, {.ttl = 1h, .limit = 2}}, now,
              [this, i](const tidelock::client::Reply& reply) { note(calls[i], reply); });
        }
      });
    }
  }

  void note(Call& call, const tidelock::client::Reply& reply) {
    if (const auto* granted = reply.as<leases::Granted>()) call.token = granted->token.value;
    call.outcome = reply.outcome;
    ++call.endings;
    ++ended;
  }

  void expect_one_outcome_each() {
    std::map<std::string, NameInfo> held;
    for (std::optional<std::string> after = ""; after;) {
      const Page page = client->list("job/", *after).wait().value();
      for (const NameInfo& info : page.names) held[info.name] = info;
      after = page.after;
    }
    for (std::size_t i = 0; i < calls.size(); ++i) {
      const NameInfo& info = held[name_of(i)];
      ASSERT_EQ(calls[i].endings, 1) << name_of(i);
      ASSERT_EQ(info.holder_count, calls[i].token ? 1 : 0) << name_of(i);
      if (calls[i].token) {
        ASSERT_EQ(info.holders[0].token, calls[i].token) << name_of(i);
      } else {
        ASSERT_EQ(calls[i].outcome, tidelock::client::Outcome::kNotExecuted) << name_of(i);
      }
    }
  }

  // The entries on a replica's disk, up to the first of a session.
  std::vector<nopaxos::Entry> log_through(const nopaxos::Session& session, std::uint8_t replica) {
    cluster->kill(replica_member(replica));
    const storage::PosixDisk::Options options = disk_options(cluster->config(), replica);
    storage::PosixDisk disk(options);
    storage::Storage storage(
        disk, options.owner, [] { return 1; }, config.layout);
    std::vector<nopaxos::Entry> log;
    for (const nopaxos::LoggedEntry& logged : storage.take_recovered().entries) {
      log.push_back(logged.entry);
      if (logged.entry == nopaxos::Entry(session)) break;
    }
    return log;
  }

  std::vector<Call> calls{kClients * kCallsEach};
  std::size_t sent = 0;
  std::atomic<std::size_t> ended = 0;
  std::vector<std::shared_ptr<api::Engine>> clients;
};

TEST_F(Failover, WithTwentyThousandRequestsInFlightEachEndsExactlyOnce) {
  start();
  cluster->kill(controller_member(0));
  const Member standby = sequencer_member(1);
  const Member old = sequencer_member(0);
  cluster->isolate(standby);  // So that nobody takes over until the test says so.
  const ClusterStatus before = cluster->await(
      [&](const ClusterStatus& status) {
        return status.serving() && status.active_sequencer() == old.index;
      },
      60s);
  connect();
  const auto await_in_flight = [&](std::size_t least) {
    return cluster->await(
        [&](const ClusterStatus& status) {
          const auto& report = status.sequencers[old.index];
          return report && report->status.requests_in_flight >= least;
        },
        60s);
  };

  // The old sequencer hears no vote, and loses touch with the replicas one by one, so that no two
  // get the same stamps from it.
  for (std::uint8_t i = 0; i < kReplicas; ++i) cluster->block(replica_member(i), old);
  for (std::uint8_t i = 1; i <= kReplicas; ++i) {
    send_until(calls.size() * i / (kReplicas + 1));
    await_in_flight(sent * kLeastInFlight / calls.size());
    cluster->block(old, replica_member((*before.leader() + i) % kReplicas));
  }
  send_until(calls.size());
  const ClusterStatus at_peak = await_in_flight(kLeastInFlight);
  const std::size_t unanswered = sent - ended;
  ASSERT_GE(unanswered, kLeastInFlight);

  // The standby takes over. Only then do the old one's stamps get through again.
  const nopaxos::SessionNumber old_session = at_peak.sequencers[old.index]->status.session.number;
  const auto all_replicas = [](auto holds) {
    return [=](const ClusterStatus& status) {
      return std::ranges::all_of(status.replicas,
                                 [&](auto& it) { return it && holds(it->status); });
    };
  };
  const auto switched = all_replicas([&](auto& it) { return it.session.number > old_session; });
  cluster->isolate(standby, false);
  const ClusterStatus after = cluster->await(switched, 60s);
  for (std::uint8_t i = 0; i < kReplicas; ++i) cluster->block(old, replica_member(i), false);
  cluster->await(
      all_replicas([](auto& it) { return it.events[nopaxos::Event::kOldSessionStamp] > 0; }), 60s);

  ASSERT_TRUE(eventually([&] { return ended == sent; }));
  expect_one_outcome_each();
  disconnect();

  const nopaxos::Session session = after.replicas[0]->status.session;
  cluster->await(all_replicas([&](auto& it) { return it.durable > session.opened_at; }), 60s);
  const std::vector<nopaxos::Entry> log = log_through(session, 0);
  ASSERT_EQ(log.size(), session.opened_at.value);
  EXPECT_TRUE(log.back() == nopaxos::Entry(session));
  for (std::uint8_t i = 1; i < kReplicas; ++i) EXPECT_TRUE(log_through(session, i) == log) << +i;

  fmt::print("{} calls in flight, {} requests at the sequencer; switched at slot {}; {} granted\n",
             unanswered, at_peak.sequencers[old.index]->status.requests_in_flight, log.size(),
             std::ranges::count_if(calls, [](const Call& call) { return call.token.has_value(); }));
}

}  // namespace
}  // namespace tidelock::server
