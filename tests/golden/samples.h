// Values that several golden files contain. Every field is named and differs from its neighbours,
// so that fields cannot change places unnoticed: the compiler checks the order of the names.
#pragma once

#include "leases/limits.h"
#include "protocol/messages.h"
#include "seal/keys.h"

namespace tidelock::golden {

inline constexpr nopaxos::View kView{.number = {301}, .leader = 2, .incarnation = {0xA1A2A3}};
inline constexpr nopaxos::View kOlderView{.number = {300}, .leader = 4, .incarnation = {0xB1B2}};
inline constexpr nopaxos::Mark kMark{.slot = {70'000}, .digest = {0xD1D2D3D4D5D6D7D8}};
inline constexpr nopaxos::Session kSession{.number = {11},
                                           .opened_at = {12},
                                           .sequencer = {13},
                                           .sequencer_index = 3,
                                           .resumed = {14},
                                           .waits = true};
inline constexpr nopaxos::Prefix kPrefix{
    .mark = kMark, .last_noop = {21}, .session = kSession, .origin = {22}, .birth = {23}};
inline constexpr nopaxos::Generation kDisk{.value = 0xFFFF'FFFF, .home = {31}, .copy = 32};
inline constexpr nopaxos::Generations kDisks{
    {{1, {2}, 3}, {4, {5}, 6}, kDisk, {7}, {8}, {9}, {10}}};
inline constexpr nopaxos::MarkedLog kMarked{
    .birth = {41}, .committed = {42}, .session = {43}, .resumed = {44}};
inline constexpr nopaxos::HardState kHardState{.promised = kView,
                                               .last_normal = kOlderView,
                                               .sync_point = {2},
                                               .trust = nopaxos::Trust::kVerified,
                                               .generation = kDisk,
                                               .generations = kDisks,
                                               .replaced = false,
                                               .origin = {22},
                                               .founder = true};
inline constexpr nopaxos::ReplicaSet kReached{true, false, true, true, false, false, true};
inline constexpr nopaxos::Roster kRoster{{{1}, {2}, {3}, {4}, {5}, {6}, {7}}};
inline constexpr nopaxos::WalSpace kSpace{.used = 51, .bound = 52};
inline const nopaxos::Endpoint kEndpoint{.ip = "\x0a\x01\x02\x03", .port = 65'535};

// The defaults of 0.2.0.
inline constexpr leases::Limits kLimits{.max_ttl = 10min,
                                        .max_wait = 24h,
                                        .confirm_within = 500ms,
                                        .client_idle = 5min,
                                        .max_leases = 3'000'000,
                                        .max_waiters = 200'000,
                                        .max_clients = 1'000'000,
                                        .max_results = 1'000'000,
                                        .result_reserve_bytes = 2048,
                                        .max_changes = 250'000,
                                        .counts_from = 0,
                                        .grants_from = 0ms};

// How many alternatives the cluster version has in each variant of a request.
#if GOLDEN_VERSION >= 4
inline constexpr char kRequests = 17, kOperations = 23, kPrincipalChanges = 8;
#elif GOLDEN_VERSION == 3
inline constexpr char kRequests = 16, kOperations = 21, kPrincipalChanges = 7;
#elif GOLDEN_VERSION == 2
inline constexpr char kRequests = 15, kOperations = 21, kPrincipalChanges = 7;
#else
inline constexpr char kRequests = 9, kOperations = 12, kPrincipalChanges = 5;
#endif

// A ring in the middle of its second rotation.
inline seal::Keyring sample_keyring() {
  const auto key = [](std::uint64_t first) {
    seal::Key words{};
    for (auto& word : words) word.value = first++;
#if GOLDEN_VERSION >= 2
    words.back().value = 0x3176'7365'6c6f'7221;  // This marks a key that has roles.
#endif
    return words;
  };
  return {.keys = {{.epoch = 2, .secret = key(10)}, {.epoch = 3, .secret = key(60)}},
          .current = 2,
          .naming = key(110),
          .made_at = std::chrono::sys_seconds(1'790'000'000s),
          .tokens_above = 61,
          .grants_after_ms = 62,
          .max_ttl_ms = 63'000,
          .former = {{64}, {65}},
          .retired = {{66, 67}}};
}

}  // namespace tidelock::golden
