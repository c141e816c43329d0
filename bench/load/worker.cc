#include "bench/load/worker.h"

#include <algorithm>
#include <cmath>
#include <ctime>

#include "bench/load/sizing.h"
#include "net/clock.h"

namespace tidelock::bench {
namespace {

enum Purpose : std::uint8_t { kArrivals = 2, kVictims };  // Surroundings has the first two.

constexpr Duration kDrainTimeout = 10s;
constexpr int kArrivalsInARow = 32;  // Then even a late worker reads its sockets.
constexpr int kReturnsInARow = 4;
constexpr Duration kWakeSpacing = 20us;

Duration cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return 1s * time.tv_sec + 1ns * time.tv_nsec;
}

std::span<ClientRow> rows_of(Household& household) {
  return household.roster ? household.roster->rows() : std::span<ClientRow>();
}

}  // namespace

Worker::Worker(Surroundings& around, std::span<const Draws> draws, Share share)
    : around_(around),
      workload_(around.plan.workload),
      share_(share),
      preloader_(crowd_, {around, workload_.populations.front(), draws.front()}, share) {
  for (std::size_t i = 0; i < draws.size(); ++i) {
    add_troupe(i, draws[i], share);
    share = share.after(workload_.populations[i].sockets());
  }
  plan_changes();
}

void Worker::add_troupe(std::size_t index, const Draws& draws, Share sockets) {
  const Population& population = workload_.populations[index];
  std::vector<Household*> households;
  std::vector<Member> members;
  for (std::uint32_t socket = sockets.index; socket < population.sockets();
       socket += sockets.among) {
    const std::uint32_t size = std::min(population.clients_per_socket,
                                        population.count - socket * population.clients_per_socket);
    Household& household =
        *households.emplace_back(&crowd_.add({around_, population, draws}, size));
    auto& actors = household.actors;
    const double leases = workload_.expected_leases(population) *
                          static_cast<double>(actors.size()) / population.count;
    if (Recorder& recorder = household.endpoint.recorder(); size > 1) {
      recorder.reserve(std::lround(leases));
      if (population.auto_renew) recorder.lapses().reserve(std::lround(leases));
    }
    for (auto& actor : actors) members.push_back({&household, &actor});
    for (std::size_t i = 0; ClientRow & row : rows_of(household)) {
      members.push_back({&household, &actors[i++ % actors.size()], &row});
    }
  }
  Random random = random_for(around_.plan.recipe.seed, {kArrivals, share_.index, index});
  const Arrivals arrivals(population, static_cast<double>(members.size()) / population.count,
                          -workload_.warmup, random);
  Troupe& troupe = troupes_.emplace_back(
      Troupe{&draws, sockets.index, std::move(households), std::move(members), random, arrivals});
  if (troupe.members.empty()) return;
  for (const Member*& each : troupe.upcoming) {
    each = &troupe.members[draw_below(troupe.members.size(), troupe.random)];
  }
}

// Every worker draws the same run of sockets for a fault, and strikes those that are its own.
void Worker::plan_changes() {
  Random random = random_for(around_.plan.recipe.seed, {kVictims});
  for (const Fault& fault : workload_.faults) {
    if (fault.target.kind != Target::Kind::kClients) continue;
    const std::uint32_t sockets = workload_.populations[fault.target.population].sockets();
    const std::size_t shift = draw_below(sockets, random);
    const std::size_t struck = std::lround(sockets * fault.target.percent / 100);
    std::vector<Household*> victims;
    std::size_t socket = troupes_[fault.target.population].first_socket;
    for (Household* household : troupes_[fault.target.population].households) {
      if ((socket + shift) % sockets < struck) victims.push_back(household);
      socket += share_.among;
    }
    changes_.push_back({fault.at, victims, fault.action, false, &fault});
    if (fault.length) changes_.push_back({fault.at + *fault.length, victims, fault.action, true});
  }
  std::ranges::stable_sort(changes_, {}, &Change::at);
  std::ranges::reverse(changes_);
}

// Handshakes are rationed, so the preload and the other populations do not wait for them.
void Worker::set_up(Duration preload_ttl) {
  const Member loader = preloader_.member();
  for (Enrolment first(crowd_, {&loader, 1}); !first.go_on();) crowd_.turn(kNever);
  preloader_.begin_loading(preload_ttl);

  std::vector<Enrolment> enrolments;
  enrolments.reserve(troupes_.size());
  for (const Troupe& troupe : troupes_) enrolments.emplace_back(crowd_, troupe.members);
  for (;; crowd_.turn(kNever)) {
    bool done = preloader_.idle();
    for (Enrolment& enrolment : enrolments) done &= enrolment.go_on();
    if (done) return;
  }
}

void Worker::run() {
  Ledger::Header& header = *around_.ledger.header;
  header.stage = Ledger::Stage::kReady;
  while ((start_ = header.start) == kNever) crowd_.turn(kNever);

  crowd_.keep_beat(beat_for(workload_, share_));
  offer_until(0s);
  const std::uint64_t datagrams_before = around_.datagrams_sent;
  const std::uint64_t received_before = around_.datagrams_received;
  const std::uint64_t keep_alives_before = header.beliefs.keep_alives;
  const Duration cpu_before = cpu_time();
  const Duration waited_before = crowd_.time_waited();
  const Instant began = net::now();
  offer_until(workload_.length);
  header.busy = net::now() - began - (crowd_.time_waited() - waited_before);
  header.cpu = cpu_time() - cpu_before;
  header.keep_alives = header.beliefs.keep_alives - keep_alives_before;
  drain();
  header.datagrams = around_.datagrams_sent - datagrams_before;
  header.server_datagrams = around_.datagrams_received - received_before;
  header.ended = net::now();
  std::vector<NameId> in_doubt;
  for (Household& household : crowd_.households()) {
    Recorder& recorder = household.endpoint.recorder();
    recorder.lapses().unwatch_all(header.ended);
    std::ranges::copy(recorder.names_in_doubt(), std::back_inserter(in_doubt));
    if (household.roster) household.roster->end_run(header.ended, in_doubt);
  }
  header.names_unread = preloader_.read(std::move(in_doubt));
  header.preloads = preloader_.look_at_sample();
  around_.offers.give_up();
  for (Household& household : crowd_.households()) {
    household.endpoint.recorder().file_everything();
    if (household.roster) household.roster->bury(1, 1);
  }
  around_.archivist.flush();
  header.stage = Ledger::Stage::kFinished;
}

// Open loop: every arrival before `end` is offered, however late the worker or the service is.
void Worker::offer_until(Duration end) {
  const auto next_arrival = [](const Troupe& troupe) { return troupe.arrivals.next(); };
  for (int in_a_row = 0;;) {
    Troupe& troupe = *std::ranges::min_element(troupes_, {}, next_arrival);
    const Duration change = changes_.empty() ? end : changes_.back().at;
    const Duration next = std::min({next_arrival(troupe), change, end});
    if (const Instant now = net::now();
        start_ + next > crowd_.horizon(now) || ++in_a_row > kArrivalsInARow) {
      crowd_.turn(tend_returns() ? now : start_ + next);
      in_a_row = 0;
    } else if (next == end) {
      return;
    } else if (next == change) {
      apply(changes_.back());
      changes_.pop_back();
    } else {
      arrive(troupe, now);
    }
  }
}

// Members are drawn a few arrivals ahead, so that their memory comes in while others are served.
// Each step fetches what the step before has given the address of.
const Member& Worker::next_member(Troupe& troupe) {
  const auto ahead = [&](std::size_t arrivals) -> const Member*& {
    return troupe.upcoming[(troupe.served + arrivals) % troupe.upcoming.size()];
  };
  const Member* drawn = &troupe.members[draw_below(troupe.members.size(), troupe.random)];
  prefetch_object(*drawn);
  if (troupe.members.size() == troupe.households.size()) {
    prefetch_object(*ahead(6)->household);  // Its actor is inside.
  } else if (ahead(6)->row != nullptr) {
    Sleeper::prefetch(ahead(6)->row);
  } else {
    prefetch(Actor::footprint(*ahead(6)->actor));
  }
  if (ahead(4)->row != nullptr) {
    ahead(4)->row->prefetch_next_pick();
  } else if (!ahead(4)->household->killed) {
    (*ahead(4)->actor)->prefetch_next_pick();
  }
  if (ahead(2)->row == nullptr && !ahead(2)->household->killed) {
    (*ahead(2)->actor)->prefetch_next_lease();
  }
  const Member& member = *std::exchange(ahead(0), drawn);
  ++troupe.served;
  return member;
}

void Worker::arrive(Troupe& troupe, Instant now) {
  const Instant due = start_ + troupe.arrivals.next();
  offer(troupe, next_member(troupe), due, now);
  troupe.arrivals.advance(troupe.random);
}

// A real client opens its socket and makes its keys on a machine of its own, so a worker does that
// while the members are down. It does a few at a time, and says whether it may have more to do.
bool Worker::tend_returns() {
  for (int i = 0; i < kReturnsInARow; ++i) {
    if (!returns_.empty() && !returns_.front().member.household->silent()) {
      const auto& [troupe, member, due] = returns_.front();
      offer(*troupe, member, due, net::now());
      returns_.pop_front();
      started_ -= started_ > 0 ? 1 : 0;
    } else if (started_ < returns_.size()) {
      crowd_.revive(*returns_[started_++].member.household);
    } else {
      return false;
    }
  }
  return true;
}

void Worker::offer(Troupe& troupe, const Member& member, Instant due, Instant now) {
  const auto [household, actor, row] = member;
  const Verb verb = troupe.draws->verb(troupe.random);
  if (household->silent()) return;
  crowd_.revive(*household);
  if (row != nullptr && rows_carry(verb)) {
    household->roster->perform(*row, verb, due, now);
  } else {
    (*actor)->perform(verb, due, now);
  }
  crowd_.attend(*household);
}

void Worker::apply(const Change& change) {
  const Instant now = net::now();
  Instant when = start_ + change.at;
  for (Household* household : change.households) {
    if (change.undo) {
      crowd_.wake(*household, when += kWakeSpacing);
    } else {
      crowd_.silence(*household, change.action == Action::kKill, now);
    }
  }
  if (change.undo || change.action != Action::kKill || !change.fault->length) return;
  const std::size_t population = change.fault->target.population;
  if (!workload_.populations[population].calls_on_return) return;
  for (const Member& member : troupes_[population].members) {
    if (!std::ranges::binary_search(change.households, member.household->index, {},
                                    &Household::index)) {
      continue;
    }
    returns_.push_back({&troupes_[population], member, when + *change.fault->length});
  }
}

void Worker::drain() {
  while (tend_returns()) continue;
  const Instant deadline = std::max(start_ + workload_.length, net::now()) + kDrainTimeout;
  crowd_.turn(net::now());
  for (Household& household : crowd_.households()) {
    if (household.silent() || household.killed) continue;
    // A renewal that is due may be waiting for the answer to an earlier keep-alive.
    for (int round = 0; round < 2; ++round) {
      Recorder& recorder = household.endpoint.recorder();
      for (const Instant now = net::now();
           recorder.awaits_keep_alive_from_before(now) && net::now() < deadline;) {
        crowd_.turn(deadline);
      }
      for (const Instant now = net::now(); const ClientRow& row : rows_of(household)) {
        while (row.awaits_keep_alive_from_before(now) && net::now() < deadline)
          crowd_.turn(deadline);
      }
    }
    for (const ClientRow& row : rows_of(household)) {
      while (!row.idle() && net::now() < deadline) crowd_.turn(deadline);
    }
    for (std::optional<Actor>& actor : household.actors) {
      while (!actor->client().idle() && net::now() < deadline) crowd_.turn(deadline);
    }
  }
}

}  // namespace tidelock::bench
