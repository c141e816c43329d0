// Words for telling stories. The invariants watch every step of a story, so its own expectations
// need only show that it went as told.
#pragma once

#include <gtest/gtest.h>

#include "sim/cluster.h"

namespace tidelock::sim {

using nopaxos::Event;
using nopaxos::Trust;
using Phase = nopaxos::ReplicaStatus::Phase;

// The stamps, first sent or repaired, of a request that has this text in it.
inline Filter stamp_of(std::string_view text) {
  return carrying<nopaxos::Stamp>(
      [text](const nopaxos::Stamp& stamp) { return stamp.batch.find(text) != ByteView::npos; });
}

inline Filter all_but_the_first_with(std::string_view text) {
  return {[text, seen = false](const Packet& packet) mutable {
    return packet.bytes->find(text) != Bytes::npos && std::exchange(seen, true);
  }};
}

// Asks for "printer" once only: every retry is lost until the trap is lifted.
struct SingleAttempt {
  SingleAttempt(Cluster& cluster, ClientHost& client, std::string_view signature)
      : call(client.acquire("printer", {.value = Bytes(signature)})),
        retries(cluster.trap(from(client) && all_but_the_first_with(signature))) {}

  CallPtr call;
  Trap& retries;
};

// Fails the test if a view or a session begins while it exists, other than one for each reason
// that is `planned`.
class NoFailover {
 public:
  explicit NoFailover(Cluster& cluster, std::initializer_list<nopaxos::Reason> planned = {})
      : cluster_(cluster), sessions_allowed_(cluster.count(Event::kSessionOpened)) {
    using enum nopaxos::Reason;
    for (std::size_t i = 0; i < views_allowed_.size(); ++i) views_allowed_[i] = count_views(i);
    for (const nopaxos::Reason reason : planned) {
      ++views_allowed_[static_cast<std::size_t>(reason)];
      if (reason == kSequencerStopping || reason == kFailover || reason == kStartup)
        ++sessions_allowed_;
    }
  }
  NoFailover(const NoFailover&) = delete;
  ~NoFailover() {
    for (std::size_t i = 0; i < views_allowed_.size(); ++i) {
      EXPECT_LE(count_views(i), views_allowed_[i]) << "unplanned: " << nopaxos::kReasonNames[i];
    }
    EXPECT_LE(cluster_.count(Event::kSessionOpened), sessions_allowed_) << "an unplanned session";
  }

 private:
  [[nodiscard]] std::uint64_t count_views(std::size_t reason) const {
    return cluster_.count(static_cast<nopaxos::Reason>(reason));
  }

  Cluster& cluster_;
  std::array<std::uint64_t, nopaxos::kReasonNames.size()> views_allowed_{};
  std::uint64_t sessions_allowed_;
};

inline std::uint64_t requests_run(const Cluster& cluster) {
  return cluster.count(Event::kRequestStamped) + cluster.count(Event::kReadUnlogged);
}

inline void run_until_counted(Cluster& cluster, Event event) {
  const std::uint64_t before = cluster.count(event);
  cluster.run_until(nopaxos::kEventNames[static_cast<std::size_t>(event)],
                    [&] { return cluster.count(event) > before; });
}

inline void run_until_sprung(Cluster& cluster, const Trap& trap) {
  cluster.run_until("the trap is sprung", [&] { return trap.sprung(); });
}

inline void run_until_deposed(Cluster& cluster, const ReplicaHost& leader) {
  cluster.run_until("another leads", [&] { return &cluster.leader() != &leader; });
}

// Whether the service tells a stranger that the lease which `call` won is still current.
inline bool still_held(Cluster& cluster, const CallPtr& call) {
  const client::LocalValidity& validity = call->holding().validity();
  const CallPtr answer =
      cluster.await(cluster.add_client().read(leases::Validate{validity.name, validity.token}));
  return answer->as<leases::Validity>() != nullptr && answer->as<leases::Validity>()->current;
}

}  // namespace tidelock::sim
