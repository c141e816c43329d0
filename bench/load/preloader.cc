#include "bench/load/preloader.h"

#include "base/error.h"
#include "net/clock.h"

namespace tidelock::bench {
namespace {

constexpr std::size_t kWindow = 32;
constexpr std::uint32_t kSampleSize = 2000;  // Over all workers.
constexpr std::size_t kReadWindow = 256;
constexpr Duration kReadTimeout = 20s;

void require_granted(const client::Reply& reply) {
  if (reply.as<leases::GrantedAll>()) return;
  const auto* failed = reply.as<leases::Failed>();
  throw Error("cannot preload the leases: {}", failed                     ? failed->message
                                               : reply.as<leases::Busy>() ? "one is held already"
                                                                          : "no answer came");
}

}  // namespace

Preloader::Preloader(Crowd& crowd, const Script& script, Share share)
    : crowd_(crowd),
      household_(crowd.add(script, 1)),
      share_(share),
      count_(share.of(script.around.plan.workload.preload)) {}

void Preloader::begin_loading(Duration ttl) {
  load_more(ttl);
  crowd_.attend(household_);
}

void Preloader::load_more(Duration ttl) {
  while (asked_for_ < count_ && in_flight_ < kWindow) {
    leases::AcquireAll all{.terms = {.ttl = std::chrono::ceil<leases::Millis>(ttl)}};
    while (asked_for_ < count_ && all.members.size() < leases::kMaxMembers) {
      all.members.push_back({name(asked_for_++), {household_.script.around.entropy()}});
    }
    ++in_flight_;
    client().write(std::move(all), net::now(), [this, ttl](const client::Reply& reply) {
      require_granted(reply);
      for (const Token token : reply.as<leases::GrantedAll>()->tokens) {
        household_.endpoint.recorder().forget(token);  // Nobody will use it.
      }
      --in_flight_;
      load_more(ttl);
    });
  }
}

PreloadSample Preloader::look_at_sample() {
  PreloadSample sample;
  for (std::uint32_t left = std::min(share_.of(kSampleSize), count_); left > 0; --left) {
    ++in_flight_;
    const std::size_t position = draw_below(count_, household_.script.around.choices);
    client().read(leases::Get{name(position)}, net::now(), [&](const client::Reply& reply) {
      const auto* lease = reply.as<leases::Lease>();
      const bool held = lease && lease->holder_count > 0;
      sample.held += held;
      sample.missing += !held && reply.outcome == client::Outcome::kDone;
      --in_flight_;
    });
  }
  wait_until_at_most(0);
  return sample;
}

std::size_t Preloader::read(std::vector<NameId> names) {
  const Names& all = household_.script.around.plan.names;
  for (const Instant deadline = net::now() + kReadTimeout;
       !names.empty() && net::now() < deadline;) {
    const NameId name = names.back();
    names.pop_back();
    ++in_flight_;
    client().read(leases::Get{all.text(name)}, net::now(), [&, name](const client::Reply& reply) {
      if (!reply.as<leases::Lease>()) names.push_back(name);
      --in_flight_;
    });
    wait_until_at_most(names.empty() ? 0 : kReadWindow);
  }
  wait_until_at_most(0);
  return names.size();
}

Bytes Preloader::name(std::uint32_t position) const {
  const Names& names = household_.script.around.plan.names;
  return names.text(names.first(kPreloadPrefix) + position * share_.among + share_.index);
}

void Preloader::wait_until_at_most(std::size_t requests) {
  if (in_flight_ > requests) crowd_.attend(household_);
  while (in_flight_ > requests) crowd_.turn(kNever);
}

}  // namespace tidelock::bench
