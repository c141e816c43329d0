// Gangs, adoptions, transfers, cordons, preemptions and revocations, mixed at random on few names.
#include <fmt/core.h>

#include <array>
#include <random>
#include <set>

#include "leases/admission/gang_names.h"
#include "unit/leases/reloaded_story.h"

namespace tidelock::leases {
namespace {

// A handle of any kind, and what its owner believes.
struct Stake {
  Bytes name;
  Handle handle;
  Duration valid_until{};
  std::vector<Bytes> members;  // Of the gang that it asks for.
  bool is_granted = false;     // That gang,
  bool is_listed = false;      // which it then believes in.
};

class Melee {
 public:
  explicit Melee(unsigned seed) : random_(seed) {
    for (int i = 0; i < 3; ++i) users_.emplace_back(service);
    const Administer add{"other", Administer::Add{{{{Right::kAdmin, ""}}}, fresh_serial(1, 1)}};
    const nopaxos::Credential other = as<Principal>(write(add)).credential;
    for (int i = 0; i < 3; ++i) users_.emplace_back(service, other);
  }

  void step() {
    const unsigned draw = below(100);
    if (draw < 20) {
      service.pass(draw == 0 ? Duration(Millis(below(1500))) : below(30) * 1us);
    } else if (draw < 28 || stakes_.empty()) {
      claim(below(2) == 0 ? some_member() : fmt::format("job/{}", below(4)));
    } else if (draw < 31) {
      intervene(some_member());
    } else {
      std::swap(stakes_[below(stakes_.size())], stakes_.front());
      use(stakes_.front());
    }
    check_validities();
  }

  void drain() {
    for (const Bytes& name : cordoned_) write(Uncordon{name});
    service.pass(10s);
    EXPECT_EQ(service.machine.census().names, 0);
  }

  Service service;
  int gangs_listed = 0;

 private:
  static constexpr Millis kTtl = 2s;

  unsigned below(std::size_t bound) { return static_cast<unsigned>(random_() % bound); }
  Bytes some_member() { return fmt::format("m/{}", 20 * below(10) + 119); }
  Secret new_secret() { return users_.front().new_secret(); }
  Result write(Operation operation) {
    return users_[below(users_.size())].write(std::move(operation));
  }
  [[nodiscard]] bool is_valid(const Stake& stake) const {
    return service.clock < stake.valid_until;
  }

  // Adds whatever handle the result gives, as the successor of `old`.
  void take(const Result& result, Stake old, Secret secret) {
    const auto add = [&](Token token, Duration until = {}) {
      stakes_.push_back({old.name, {token, secret}, until, old.members, old.is_granted});
    };
    if (is<Granted>(result)) add(as<Granted>(result).token, service.clock + kTtl);
    if (is<Adopted>(result)) add(as<Adopted>(result).token, service.clock + kTtl);
    if (is<Queued>(result) && old.handle == Handle{}) add(as<Queued>(result).waiter);
    if (is<Transferred>(result)) add(as<Transferred>(result).ticket);
    if (is<AdoptionPending>(result)) add(as<AdoptionPending>(result).ticket);
  }

  void claim(const Bytes& name) {
    const Acquire acquire{name, new_secret(), {kTtl}, name.starts_with("job") ? 0s : 5s};
    const bool preempts = acquire.wait > 0s && below(3) == 0;
    const Result result = write(preempts ? Operation(Preempt{acquire}) : acquire);
    EXPECT_FALSE(is<Granted>(result) && cordoned_.contains(name));
    take(result, {name}, acquire.secret);
  }

  void intervene(const Bytes& name) {
    const unsigned draw = below(8);
    if (draw == 0) write(Revoke{name});
    if (draw == 1) write(ClearWaitQueue{name});
    if (draw == 2) write(Cordon{*cordoned_.insert(name).first});
    if (draw > 2 && !cordoned_.empty())
      write(Uncordon{cordoned_.extract(cordoned_.begin()).value()});
  }

  void use(Stake& stake) {
    const Secret secret = new_secret();
    const unsigned draw = below(stake.name.starts_with("job") ? 60 : 6);
    if (!is_valid(stake)) return use_unbelieved(stake, secret);
    if (draw > 5) return work_on_gang(stake);
    if (draw < 3) stake.valid_until = {};
    const std::array<Operation, 6> choices{
        Release{stake.handle},       Transfer{stake.handle, secret}, HandOff{stake.handle},
        Adopt{stake.handle, secret}, SetValue{stake.handle, "v"},    Renew{stake.handle}};
    const Result result = write(choices.at(draw));
    if (is<Renewed>(result)) stake.valid_until = service.clock + kTtl;
    take(result, stake, secret);
  }

  void use_unbelieved(const Stake& first, Secret secret) {
    const Stake stake = first;
    Result result = write(Confirm{stake.handle});
    EXPECT_FALSE(is<Granted>(result) && cordoned_.contains(stake.name));
    if (is<Failed>(result)) result = write(Redeem{stake.handle, secret, kTtl});
    if (is<Failed>(result)) result = write(Adopt{stake.handle, secret});
    if (is<Failed>(result)) write(Release{stake.handle});
    if (!is<Queued>(result)) stakes_.erase(stakes_.begin());
    take(result, stake, secret);
  }

  void work_on_gang(Stake& stake) {
    if (stake.members.empty()) {
      const unsigned first = 100 + below(160);
      for (unsigned i = below(70) + 1; i > 0; --i)
        stake.members.push_back(fmt::format("m/{}", first + i));
    }
    GangPlan plan;
    ASSERT_EQ(plan_gang(stake.members, plan), Problem{});
    const auto send = [&](decltype(GangStep::step) step) {
      const GangStep request{stake.handle, plan.digest, std::move(step)};
      Result result = users_.front().write(request);
      if (is<Failed>(result)) result = users_.back().write(request);  // The other principal.
      return is<GangState>(result) ? as<GangState>(result).stage : GangStage::kEnded;
    };
    if (send(GangStep::Begin{plan.size, below(3) * 1s}) == GangStage::kFilling) {
      for (const GangStep::Add& part : plan.parts) send(part);
    }
    const GangStage stage = send(GangStep::Confirm{});
    if (below(20) == 0) send(GangStep::Cancel{});
    if (stage != GangStage::kGranting && stage != GangStage::kHeld) return;
    if (!std::exchange(stake.is_granted, true)) {
      for (const Bytes& name : stake.members) EXPECT_FALSE(cordoned_.contains(name));
    }
    if (stage == GangStage::kHeld && !std::exchange(stake.is_listed, true)) check_members(stake);
  }

  void check_members(const Stake& stake) {
    ++gangs_listed;
    for (const Bytes& name : stake.members) {
      const Lease lease = service.get(name);
      ASSERT_EQ(lease.holders.size(), cordoned_.contains(name) ? 2 : 1) << name;
      const Holder& member = *std::ranges::find(lease.holders, kExclusive, &Holder::limit);
      EXPECT_EQ(member.value, stake.name);
      EXPECT_TRUE(member.token > stake.handle.token && service.validate(name, member.token));
    }
  }

  void check_validities() const {
    std::set<ByteView> valid;
    for (const Stake& stake : stakes_) {
      if (!is_valid(stake)) continue;
      EXPECT_TRUE(valid.insert(stake.name).second) << stake.name;
      if (!stake.is_listed) continue;
      for (const Bytes& name : stake.members) EXPECT_TRUE(valid.insert(name).second) << name;
    }
  }

  std::mt19937 random_;
  std::vector<User> users_;
  std::vector<Stake> stakes_;
  std::set<Bytes> cordoned_;
};

TEST(Combinations, NoNameIsBelievedTwiceAndARestartAtAnyMomentChangesNoAnswer) {
  int gangs_listed = 0;
  for (unsigned seed = 0; seed < 4 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Melee steady(seed);
    Melee restarted(seed);
    LeaseMachine copy(support::with_long_leases({}));
    for (int round = 0; round < 100 && !HasFailure(); ++round) {
      const std::uint64_t fingerprint = steady.service.machine.fingerprint();
      steady.service.machine.begin_snapshot();
      for (int step = 0; step < 37; ++step) {
        steady.step();
        restarted.step();
      }
      Bytes snapshot;
      while (!steady.service.machine.continue_snapshot(snapshot)) continue;
      ASSERT_TRUE(restore_into(copy, snapshot));
      EXPECT_EQ(copy.fingerprint(), fingerprint);
      LeaseMachine& machine = restarted.service.machine;
      ASSERT_TRUE(restore_into(machine, snapshot_of(machine)));
      EXPECT_EQ(machine.fingerprint(), steady.service.machine.fingerprint());
    }
    EXPECT_TRUE(steady.service.outputs.transcript == restarted.service.outputs.transcript);
    restarted.drain();
    gangs_listed += steady.gangs_listed;
  }
  EXPECT_GT(gangs_listed, 20);
}

}  // namespace
}  // namespace tidelock::leases
