// Things worth counting. Operators read them as metrics, and the simulator as probes: a path that
// no seed reaches is a hole in the tests.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace tidelock::nopaxos {

// clang-format off
#define TIDELOCK_EVENTS(EVENT)                                       \
  EVENT(kMessageDropped, "messages_dropped")                         \
  EVENT(kOldSessionStamp, "old_session_stamps")                      \
  EVENT(kLeaderGap, "leader_gaps")                                   \
  EVENT(kFollowerGap, "follower_gaps")                               \
  EVENT(kRepairedByPeer, "gaps_repaired_by_peer")                    \
  EVENT(kNoOpDecided, "noops")                                       \
  EVENT(kNoOpOverwroteRequest, "noops_over_requests")                \
  EVENT(kSyncMismatch, "sync_mismatches")                            \
  EVENT(kStoodForElection, "candidacies")                            \
  EVENT(kElectionFailed, "candidacies_failed")                       \
  EVENT(kViewStarted, "views_started")                               \
  EVENT(kViewRenewed, "views_renewed")                               \
  EVENT(kViewFromUnverified, "views_from_unverified_disks")          \
  EVENT(kResumed, "resumptions")                                     \
  EVENT(kPromiserRestarted, "promisers_restarted")                   \
  EVENT(kSteppedDown, "leaders_stepped_down")                        \
  EVENT(kLogDiverged, "logs_diverged")                               \
  EVENT(kSpeculationUndone, "speculations_undone")                   \
  EVENT(kVerified, "verifications")                                  \
  EVENT(kFoundReplaced, "found_replaced")                            \
  EVENT(kHandedOver, "handovers")                                    \
  EVENT(kSessionOpened, "sessions_opened")                           \
  EVENT(kSnapshotTaken, "snapshots_taken")                           \
  EVENT(kWalFilled, "journals_filled")                           \
  EVENT(kSnapshotFetched, "snapshots_fetched")                       \
  EVENT(kDonorChanged, "donors_changed")                             \
  EVENT(kRequestStamped, "requests_stamped")                         \
  EVENT(kStampSlowed, "stamps_slowed_for_journals")                  \
  EVENT(kResultsAskedAgain, "results_asked_again")                   \
  EVENT(kSequencerSuperseded, "sequencers_superseded")               \
  EVENT(kReadUnlogged, "reads_unlogged")                             \
  EVENT(kReadSentAgain, "reads_sent_again")                          \
  EVENT(kReadFellBack, "reads_fallen_back")                          \
  EVENT(kStampRelayed, "stamps_relayed")
// clang-format on

#define TIDELOCK_EVENT_ENUMERATOR(enumerator, name) enumerator,
#define TIDELOCK_EVENT_NAME(enumerator, name) std::string_view(name),
enum class Event : std::uint8_t { TIDELOCK_EVENTS(TIDELOCK_EVENT_ENUMERATOR) };
inline constexpr std::array kEventNames{TIDELOCK_EVENTS(TIDELOCK_EVENT_NAME)};
#undef TIDELOCK_EVENT_NAME
#undef TIDELOCK_EVENT_ENUMERATOR
#undef TIDELOCK_EVENTS

struct Events {
  std::array<std::uint64_t, kEventNames.size()> counts{};

  void count(Event event, std::uint64_t times = 1) {
    counts[static_cast<std::size_t>(event)] += times;
  }
  std::uint64_t operator[](Event event) const { return counts[static_cast<std::size_t>(event)]; }
};

}  // namespace tidelock::nopaxos
