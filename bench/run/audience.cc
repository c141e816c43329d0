#include "bench/run/audience.h"

#include <fmt/core.h>
#include <sys/prctl.h>
#include <xxhash.h>

#include <algorithm>
#include <deque>

#include "base/error.h"
#include "bench/load/fleet.h"
#include "bench/plan/draws.h"
#include "client/range_reader.h"
#include "client/sealed_connection.h"
#include "config/endpoints.h"
#include "net/clock.h"
#include "net/entropy.h"
#include "net/inbox.h"
#include "net/poller.h"
#include "seal/key_file.h"

namespace tidelock::bench {
namespace {

constexpr Duration kLibrarysWait = 1min;  // That of Watch::next().
constexpr Duration kCatchUpTimeout = 30s;
constexpr std::uint32_t kOpenedPerSecond = 40'000;

// A socket, and the library's reader over it.
struct Line final : client::Link {
  Line(const client::Topology& topology, const seal::PrincipalKey& key, const net::Address& from)
      : socket(from), sealed(topology, key, *this, net::system_entropy) {
    socket.enlarge_buffers();
  }
  void send(const nopaxos::Endpoint& to, ByteView datagram) override {
    socket.send(config::address_of(to), datagram);
  }

  net::UdpSocket socket;
  client::SealedConnection sealed;
  client::Client client{sealed.connection()};
  client::RangeReader reader{client};
  Instant due_at = kNever;
};

// One population of watchers.
class Gallery {
 public:
  Gallery(const Plan& plan, std::size_t number, const config::Config& cluster)
      : names_(plan.names), plan_(plan.workload.watchers[number]), random_(plan.recipe.seed) {
    const seal::PrincipalKey key = seal::read_principal_key(cluster.client_key);
    const client::Topology topology{resolve_frontends(cluster)};
    for (std::uint32_t i = 0; i * plan_.per_socket < plan_.count; ++i) {
      const auto from = fmt::format("127.{}.{}.{}:0", 80 + number, i / 254 % 256, 1 + i % 254);
      poller_.watch(lines_.emplace_back(topology, key, net::Address::resolve(from)).socket.fd(), i);
    }
    const std::uint32_t each = plan_.names_each;
    topics_.resize(each == 0 ? 1 : std::min(plan_.count, (plan_.keys.count + each - 1) / each));
    hearing_.names_each = each;
    hearing_.first = plan_.keys.prefix.empty() ? 0 : names_.first(plan_.keys.prefix);
    const auto watched = each == 0 ? plan_.keys.count : topics_.size() * each;
    hearing_.end = plan_.keys.prefix.empty()
                       ? names_.count()
                       : hearing_.first + std::min<std::size_t>(watched, plan_.keys.count);
    for (std::uint32_t i = 0; i < topics_.size(); ++i) {
      Bytes& prefix = topics_[i].prefix;
      prefix = each == 0 ? plan_.keys.prefix : names_.text(hearing_.first + i * each);
      for (std::uint32_t left = each; left > 1; left /= 10) prefix.pop_back();
    }
  }

  Hearing run(const std::atomic<Audience::Stage>& stage, std::atomic<std::uint64_t>& unready) {
    unready_ = &unready;
    const Instant began = net::now();
    Instant give_up_at = kNever;
    for (; stage != Audience::Stage::kDismissed && finished_ < plan_.count; turn()) {
      const Instant now = net::now();
      if (now > give_up_at) break;
      while (watchers_.size() <
             std::min<std::size_t>(plan_.count, (now - began) * kOpenedPerSecond / 1s)) {
        const std::size_t i = watchers_.size();
        watchers_.push_back({lines_[i / plan_.per_socket], topics_[i % topics_.size()]});
        next(watchers_.back(), now, now);
      }
      if (stage == Audience::Stage::kCatchingUp && !std::exchange(catching_up_, true)) {
        give_up_at = now + kCatchUpTimeout;
        for (Line& line : lines_) line.reader.stop_waiting(line.due_at = now);
      }
    }
    if (refused_ > 0 || net::now() > give_up_at) {
      fmt::print(stderr, "watchers of {}: {} lost their history or right; {} did not catch up\n",
                 plan_.name, refused_, plan_.count - finished_);
    }
    for (const Topic& topic : topics_) sum_up(topic);
    return std::move(hearing_);
  }

 private:
  struct Told {
    leases::Revision revision;
    Token token;
    Instant last_at;
    NameId name = 0;
    std::uint32_t value = 0;
    std::uint32_t watchers = 0;
    leases::Change::Kind kind{};
  };
  struct Topic {
    Bytes prefix;
    std::deque<Told> told;
    std::uint32_t watchers = 0;
    std::size_t caught_up_at = SIZE_MAX;  // The fewest changes with which a watcher caught up.
  };
  struct Watcher {
    Line& line;
    Topic& topic;
    Bytes position{};
    std::size_t told = 0;
  };

  void turn() {
    const Instant due = std::ranges::min_element(lines_, {}, &Line::due_at)->due_at;
    for (const net::Ready ready : poller_.wait_until(std::min(due, net::now() + 2ms))) {
      tend(lines_[ready.token]);
    }
    const Instant now = net::now();
    for (Line& line : lines_) {
      if (line.due_at <= now) tend(line);
    }
  }

  // One thread stands for many machines, so no timer may run before what has come has been read.
  void tend(Line& line) {
    const Instant now = net::now();
    for (bool heard = true; std::exchange(heard, false);) {
      for (const net::Datagram& datagram : inbox_.receive(line.socket)) {
        line.sealed.receive(config::endpoint_of(datagram.peer), datagram.bytes, now);
        heard = true;
      }
    }
    line.due_at = line.sealed.advance(now);
  }

  void next(Watcher& watcher, Instant until, Instant now) {
    const bool is_last = catching_up_;
    watcher.line.due_at = now;
    watcher.line.reader.next({leases::Subject::kChanges, watcher.topic.prefix, watcher.position},
                             {until}, now, [this, &watcher, is_last](const client::Reply& reply) {
                               on_reply(watcher, is_last, reply);
                             });
  }

  // A watcher that fails for good stops, and the checker finds what it has missed.
  void on_reply(Watcher& watcher, bool is_last, const client::Reply& reply) {
    const auto* piece = reply.as<leases::Piece>();
    const bool opens = watcher.position.empty();
    if (piece != nullptr) {
      watcher.position = piece->through;
      leases::for_each_record(piece->records,
                              [&](ByteView each) { note(watcher, each, reply.ended); });
      watcher.topic.watchers += opens ? 1 : 0;
      if (opens) hearing_.since = reply.ended;
      *unready_ -= opens ? 1 : 0;
    } else if (opens) {
      throw Error("a watcher of {} could not begin", plan_.name);
    }
    if (piece != nullptr ? is_last && piece->records.empty() && !piece->more
                         : reply.outcome == client::Outcome::kDone) {
      ++finished_;
      refused_ += piece == nullptr ? 1 : 0;
      std::size_t& fewest = watcher.topic.caught_up_at;
      if (piece != nullptr) fewest = std::min(fewest, watcher.told);
      return;
    }
    // Real watchers do not all begin at once.
    const Duration wait = opens ? 1ms * draw_below(kLibrarysWait / 1ms, random_) : kLibrarysWait;
    next(watcher, catching_up_ ? reply.ended : reply.ended + wait, reply.ended);
  }

  void note(Watcher& watcher, ByteView record, Instant now) {
    const leases::ChangeView change =
        leases::decode_change(record).value_or(leases::ChangeRecord{}).change;
    std::deque<Told>& all = watcher.topic.told;
    ++hearing_.deliveries;
    if (change.name.size() < Names::kDigits || !change.name.starts_with(watcher.topic.prefix)) {
      ++hearing_.wrong;
      return;
    }
    const std::uint32_t value = XXH32(change.value.data(), change.value.size(), 0);
    if (watcher.told == all.size()) {
      const leases::Revision next = all.empty() ? change.revision : all.back().revision.next();
      const bool skips = watcher.topic.prefix.empty() && change.revision > next;
      if (change.revision < next || skips) ++hearing_.wrong;
      all.push_back(
          {change.revision, change.token, now, names_.id(change.name), value, 0, change.kind});
    }
    Told& told = all[watcher.told++];
    if (std::tie(told.revision, told.token, told.kind, told.value) !=
        std::tie(change.revision, change.token, change.kind, value)) {
      ++hearing_.wrong;
    }
    told.last_at = now;
    ++told.watchers;
  }

  void sum_up(const Topic& topic) {
    hearing_.caught_up.push_back(topic.caught_up_at != SIZE_MAX);
    for (std::size_t i = 0; i < std::min(topic.told.size(), topic.caught_up_at); ++i) {
      const Told& told = topic.told[i];
      const bool grants = told.kind == leases::Change::Kind::kGranted;
      const auto [found, is_new] =
          hearing_.leases.try_emplace(told.token, Hearing::Lease{told.name, told.value});
      Hearing::Lease& lease = found->second;
      const bool had_ended = lease.ended.last_at != kNever;
      if (is_new != grants || had_ended || lease.name != told.name) ++hearing_.wrong;
      (grants ? lease.granted : lease.ended) = {told.last_at, told.watchers == topic.watchers};
    }
  }

  const Names& names_;
  const Watchers& plan_;
  Random random_;
  net::Poller poller_;
  net::Inbox inbox_;
  std::deque<Line> lines_;
  std::vector<Topic> topics_;
  std::deque<Watcher> watchers_;
  std::atomic<std::uint64_t>* unready_ = nullptr;
  bool catching_up_ = false;
  std::uint32_t finished_ = 0;
  std::uint32_t refused_ = 0;  // Among those.
  Hearing hearing_;
};

}  // namespace

Audience::Audience(const Plan& plan, const config::Config& cluster) {
  for (std::size_t i = 0; i < plan.workload.watchers.size(); ++i) {
    unready_ += plan.workload.watchers[i].count;
    threads_.push_back(std::async(std::launch::async, [this, &plan, cluster, i] {
      ::prctl(PR_SET_NAME, "tidelock-watch");
      return Gallery(plan, i, cluster).run(stage_, unready_);
    }));
  }
}

bool Audience::ready() {
  for (std::future<Hearing>& thread : threads_) {
    if (thread.wait_for(0s) == std::future_status::ready) thread.get();
  }
  return unready_ == 0;
}

std::vector<Hearing> Audience::finish() {
  stage_ = Stage::kCatchingUp;
  std::vector<Hearing> hearings;
  hearings.reserve(threads_.size());
  for (std::future<Hearing>& thread : threads_) hearings.push_back(thread.get());
  return hearings;
}

}  // namespace tidelock::bench
