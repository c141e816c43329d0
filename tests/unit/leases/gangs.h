// What stories about gangs share.
#pragma once

#include <fmt/core.h>

#include <map>

#include "leases/admission/gang_names.h"
#include "unit/leases/reloaded_story.h"

namespace tidelock::leases {

inline std::vector<Bytes> machines(std::size_t count, std::size_t first = 0) {
  std::vector<Bytes> names(count);
  for (std::size_t i = 0; i < count; ++i) names[i] = fmt::format("m/{}", first + i);
  return names;
}

// A lease, and the requests for its gang.
struct Job {
  Job(User& its_user, const Bytes& name, const std::vector<Bytes>& members, Millis ttl = 1min)
      : user(its_user), lease(user.hold(name, {ttl})) {
    EXPECT_EQ(plan_gang(members, plan), Problem{});
  }

  Result step(decltype(GangStep::step) next) {
    return user.write(GangStep{lease, plan.digest, std::move(next)});
  }
  Result begin(Millis wait) { return step(GangStep::Begin{plan.size, wait}); }
  void ask(Millis wait = 1h) {
    EXPECT_EQ(as<GangState>(begin(wait)).stage, GangStage::kFilling);
    for (auto part = plan.parts.rbegin(); part != plan.parts.rend(); ++part)
      as<GangState>(step(*part));
  }
  GangStage confirm() { return as<GangState>(step(GangStep::Confirm{})).stage; }

  User& user;
  Handle lease;
  GangPlan plan;
};

class Gangs : public ReloadedStory {
 protected:
  using enum GangStage;
  using Members = std::map<Bytes, Token>;

  // Confirms until the service has no work left to do for the gang.
  Result settle(Job& job) {
    for (;; service.pass(kTick)) {
      Result result = job.step(GangStep::Confirm{});
      const auto* state = std::get_if<GangState>(&result);
      if (state == nullptr || state->stage == kHeld || state->stage == kEnded) return result;
      if (state->stage == kWaiting && job.confirm() == kWaiting) return result;
    }
  }
  GangStage stage(Job& job) { return as<GangState>(settle(job)).stage; }
  Members win(Job& job, const Bytes& name) {
    job.ask(0ms);
    EXPECT_EQ(stage(job), kHeld);
    return members(name);
  }
  Members members(const Bytes& name) {
    Members all;
    for (;;) {
      const auto page =
          as<GangPage>(service.send(ReadGang{name, static_cast<std::uint32_t>(all.size())}));
      if (page.tokens.empty()) return all;
      const std::vector names = unpack_names(page.names).value();
      for (std::size_t i = 0; i < names.size(); ++i) all[names[i]] = page.tokens.at(i);
    }
  }
  std::size_t claims() {
    return service.machine.census().leases + service.machine.census().waiters;
  }
};

}  // namespace tidelock::leases
