// Measures the CPU time that a real sequencer process spends on each renewal. This program plays
// the clients and five replicas, which keep no state, so it can offer more than a whole cluster on
// a small machine would take. It asserts nothing about speed.
//
// usage: edge_costs PROGRAM CONFIG CONNECTIONS CALLS_PER_DATAGRAM CALLS_PER_SECOND [CLIENT_THREADS]
// CONFIG is a new cluster from `tidelock init`, and no server of it may run.
#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <fstream>
#include <latch>
#include <map>
#include <random>
#include <thread>

#include "leases/operations/operations.h"
#include "net/clock.h"
#include "protocol/parsed_batch.h"
#include "seal/client_channel.h"
#include "seal/key_file.h"
#include "server/peer_port.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

using namespace nopaxos;

constexpr Duration kWarmUp = 3s;
constexpr Duration kMeasured = 3s;
constexpr Duration kSyncTime = 500us;
constexpr std::size_t kMostSockets = 2000;  // For each thread. Each has an address of its own.

// Votes for every stamp one sync after it came. The leader answers every request as a renewal.
class FakeReplica final : PeerPort::Listener {
 public:
  FakeReplica(const config::Path& file, ReplicaIndex index, net::Poller& poller)
      : setup_({replica_member(index), file}),
        index_(index),
        port_(setup_, replica_node(index), poller, 0) {
    port_.config_fingerprint().follow_log(false, true);
    const leases::Quota quota{.rate = 100'000'000, .connection_rate = 10'000'000};
    principals_ = wire::encode<leases::Result>(
        leases::Principals{{{.credential = seal::kFirstCredential, .policy = {.quota = quota}}}});
  }

  void take_turn() {
    port_.drain(*this);
    const Instant now = net::now();
    if (now >= ping_at_) {
      ping_at_ = now + 10ms;
      port_.send(kSequencer, Ping{.session = session_.number});
    }
    if (now >= synced_at_ && voted_ < received_) {
      Votes votes{kView, session_.number, std::max(committed_, Slot{1}).next(), {}, {}, heard_};
      if (writing_ > votes.first + 64) votes.first = {writing_.value - 64};
      for (Slot slot = votes.first; slot <= writing_; ++slot) votes.digests.push_back({slot.value});
      if (voted_ < writing_) port_.send(kSequencer, votes);
      voted_ = std::exchange(writing_, received_);
      synced_at_ = now + kSyncTime;
    }
    port_.flush();
  }

 private:
  static constexpr Node kSequencer = sequencer_node(0);
  static constexpr View kView{{1}, 0, {1}};

  void on_message(Node /*from*/, const Message& message, Instant /*now*/) override {
    if (const auto* request = std::get_if<SessionRequest>(&message)) {
      if (session_.number.value == 0) session_ = {{1}, {1}, request->sequencer};
      if (index_ == 0) port_.send(kSequencer, SessionCommitted{session_});
    } else if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) {
      heard_ = heartbeat->clock;
    } else if (const auto* stamp = std::get_if<Stamp>(&message)) {
      received_ = std::max(received_, stamp->slot);
      committed_ = stamp->committed;
      if (index_ == 0) execute(*stamp);
    }
  }

  void execute(const Stamp& stamp) {
    batch_.parse(stamp.batch);
    outputs_.clear();
    for (const Request& request : batch_.requests()) {
      const ConnectionId connection = request.caller.connection;
      const ByteView result = connection == kFrontendsConnection ? principals_ : renewed_;
      wire::put(outputs_, Output{connection, request.call, result});
    }
    port_.send(kSequencer, Results{kView, session_.number, stamp.slot, 0, 1, outputs_});
  }

  Report on_order(const Order& /*order*/, Instant /*now*/) override { return ProxyReport{}; }
  void on_members(const MemberNews& /*news*/, const config::Config& /*config*/) override {}

  Setup setup_;
  ReplicaIndex index_;
  PeerPort port_;
  Session session_;
  Slot received_, writing_, voted_, committed_;
  Duration heard_{};
  Instant ping_at_, synced_at_;
  ParsedBatch batch_;
  Bytes principals_, outputs_;
  Bytes renewed_ = wire::encode<leases::Result>(leases::Renewed{30s});
};

// One thread's connections. A call's id is the microsecond in which it was sent, or a little later.
class Clients {
 public:
  Clients(const config::Config& config, std::size_t number, std::size_t connections)
      : service_(client_address_of(sequencer_member(0), config)) {
    const seal::PrincipalKey key = seal::read_principal_key(config.client_key);
    for (std::size_t i = 0; i < std::min(connections, kMostSockets); ++i) {
      sockets_.emplace_back(
          net::Address::resolve(fmt::format("127.{}.{}.{}:0", 1 + number, i / 250, 1 + i % 250)));
      sockets_.back().enlarge_buffers();
      poller_.watch(sockets_.back().fd(), i);
    }
    for (std::size_t i = 0; i < connections; ++i) {
      connect(connections_.emplace_back(seal::ClientChannel(key), &sockets_[i % sockets_.size()]));
    }
  }

  void run(Instant start, double datagrams_per_second, std::size_t calls) {
    start_ = start;
    std::mt19937_64 random(seal::random_word());
    std::uint64_t sent = 0;
    for (Instant now = net::now(); now < start + kWarmUp + kMeasured; now = net::now()) {
      const double due = std::chrono::duration<double>(now - start).count() * datagrams_per_second;
      for (int burst = 0; burst < 64 && static_cast<double>(sent) < due; ++burst, ++sent) {
        send(connections_[random() % connections_.size()], calls, now);
      }
      for (const net::Ready ready :
           poller_.wait_for(static_cast<double>(sent) < due ? 0us : 20us)) {
        for (const net::Datagram& datagram : inbox_.receive(sockets_[ready.token])) {
          receive(datagram.bytes);
        }
      }
    }
  }

  std::vector<std::uint32_t> latencies;  // In microseconds, of the measured time.

 private:
  struct Connection {
    Connection(seal::ClientChannel opened, const net::UdpSocket* from)
        : channel(std::move(opened)), socket(from) {}

    seal::ClientChannel channel;
    const net::UdpSocket* socket;
    CallId last_call;
    RouteDigest route;
  };

  void connect(Connection& connection) {
    for (bool greet = true; !connection.channel.welcomed();) {
      sealed_.clear();
      if (greet) connection.channel.hello(sealed_);
      if (greet) connection.socket->send(service_, sealed_);
      const auto ready = poller_.wait_for(50ms);
      greet = ready.empty();
      for (const net::Ready each : ready) {
        for (const net::Datagram& datagram : inbox_.receive(sockets_[each.token])) {
          sealed_.clear();
          if (connection.channel.answer_challenge(datagram.bytes, sealed_)) {
            connection.socket->send(service_, sealed_);
          } else {
            connection.channel.open(datagram.bytes, plain_);
          }
        }
      }
    }
    sealed_.clear();
    connection.channel.seal("", sealed_);
    by_id_[seal::peek_prefix(sealed_)->id] = &connection;
  }

  void send(Connection& connection, std::size_t calls, Instant now) {
    const Micros time = std::chrono::floor<Micros>(now - start_);
    connection.last_call =
        std::max(connection.last_call, {static_cast<std::uint64_t>(time.count())});
    plain_.clear();
    wire::put(plain_, ToFrontend(Preamble{time, 50ms, connection.route}));
    while (calls-- > 0) wire::put(plain_, ToFrontend(Call{++connection.last_call, renewal_}));
    sealed_.clear();
    connection.channel.seal(plain_, sealed_);
    connection.socket->send(service_, sealed_);
  }

  void receive(ByteView datagram) {
    const auto found = by_id_.find(seal::peek_prefix(datagram)->id);
    if (found == by_id_.end() || !found->second->channel.open(datagram, plain_)) return;
    const Duration age = net::now() - start_;
    wire::decode_each<ToClient>(plain_, [&](const ToClient& message) {
      if (const auto* route = std::get_if<Route>(&message)) found->second->route = route->digest;
      const auto* answer = std::get_if<Answer>(&message);
      if (answer && age >= kWarmUp) latencies.push_back(age / 1us - answer->call.value);
    });
  }

  net::Address service_;
  net::Poller poller_;
  net::Inbox inbox_{16};
  std::deque<net::UdpSocket> sockets_;
  std::deque<Connection> connections_;
  absl::flat_hash_map<std::uint64_t, Connection*> by_id_;
  Instant start_;
  Bytes plain_, sealed_;
  Bytes renewal_ = wire::encode<leases::Request>(
      leases::Write{{300'000}, {900}, {899}, leases::Renew{{{5'000'000}, {1}}}});
};

// By the names of the threads.
std::map<std::string, double> cpu_nanoseconds(pid_t pid) {
  std::map<std::string, double> times;
  for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid))) {
    std::string name;
    double nanoseconds = 0;
    std::ifstream(task.path() / "comm") >> name;
    std::ifstream(task.path() / "schedstat") >> nanoseconds;
    times[name] += nanoseconds;
  }
  return times;
}

void measure(const std::vector<std::string>& words) {
  const config::Path file = words.at(2);
  const config::Config config = config::load(file);
  const std::size_t connections = std::stoul(words.at(3));
  const std::size_t calls = std::stoul(words.at(4));
  const double rate = std::stod(words.at(5));
  const std::size_t threads = words.size() > 6 ? std::stoul(words[6]) : 1;

  Tether tether;
  const Process sequencer = Process::spawn(
      {words[1], {"sequencer", "0", "--config", file}, file.parent_path() / "sequencer.log"},
      tether);
  const std::jthread replicas([&](const std::stop_token& stop) {
    net::Poller poller;
    std::deque<FakeReplica> all;
    for (ReplicaIndex index = 0; index < 5; ++index) all.emplace_back(file, index, poller);
    while (!stop.stop_requested()) {
      poller.wait_for(100us);
      for (FakeReplica& replica : all) replica.take_turn();
    }
  });

  std::latch connected(static_cast<std::ptrdiff_t>(threads));
  std::vector<std::vector<std::uint32_t>> latencies(threads);
  std::vector<std::jthread> workers;
  for (std::size_t number = 0; number < threads; ++number) {
    workers.emplace_back([&, number] {
      Clients clients(config, number, connections / threads);
      connected.arrive_and_wait();
      clients.run(net::now(), rate / static_cast<double>(calls * threads), calls);
      latencies[number] = std::move(clients.latencies);
    });
  }
  connected.wait();
  std::this_thread::sleep_for(kWarmUp);
  fmt::print(stderr, "measuring process {}\n", sequencer.pid());
  auto before = cpu_nanoseconds(sequencer.pid());
  std::this_thread::sleep_for(kMeasured);
  const auto after = cpu_nanoseconds(sequencer.pid());
  workers.clear();

  std::vector<std::uint32_t> all;
  for (const auto& some : latencies) all.insert(all.end(), some.begin(), some.end());
  if (all.empty()) return fmt::print("no call was answered; see sequencer.log\n");
  std::ranges::sort(all);
  fmt::print("{} a second, p50 {} us, p99 {} us; ns for each:", all.size() / (kMeasured / 1s),
             all.at(all.size() / 2), all.at(all.size() * 99 / 100));
  for (const auto& [name, time] : after) {
    fmt::print(" {} {:.0f}", name, (time - before[name]) / static_cast<double>(all.size()));
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace tidelock::server

int main(int count, char** words) { tidelock::server::measure({words, words + count}); }
