// The numbers that a file may set. Reading and writing both follow these lists, by passing a `key`
// that takes (name, value, least, most).
#pragma once

#include "config/config.h"
#include "protocol/frontend_id.h"

namespace tidelock::config {

inline constexpr std::uint64_t kMaxTunedBytes = std::uint64_t{64} << 30;

void each_limit_key(auto& config, auto key) {
  constexpr Duration kYear = 365 * 24h;
  constexpr std::uint32_t kMost = leases::kHighestCountLimit;
  auto& limits = config.limits;
  key("max_ttl", limits.max_ttl, leases::kMinTtl, kYear);
  key("max_wait", limits.max_wait, 1ms, kYear);
  key("confirm_within", limits.confirm_within, 10ms, 1h);
  key("client_idle", limits.client_idle, 1s, kYear);
  key("max_leases", limits.max_leases, 1U, kMost);
  key("max_waiters", limits.max_waiters, 1U, kMost);
  key("max_clients", limits.max_clients, 1U, kMost);
  key("max_results", limits.max_results, 1U, kMost);
  key("result_reserve_bytes", limits.result_reserve_bytes, 0U, 1U << 13);
  key("max_changes", limits.max_changes, 1U, kMost);
}

void each_tuning_key(auto& config, auto key) {
  auto& protocol = config.protocol;
  key("heartbeat_interval", protocol.heartbeat_interval, 1ms, 10s);
  key("failure_timeout", protocol.failure_timeout, 5ms, 60s);
  key("min_retry", protocol.min_retry, 50us, 1s);
  key("asks_before_noop", protocol.asks_before_noop, 1U, 1000U);
  key("tick_interval", protocol.tick_interval, 1ms, 100ms);
  key("linger", protocol.linger, 0us, 10ms);
  key("min_unanswered_slots", protocol.min_unanswered_slots, 4U, 1U << 20);
  key("max_unanswered_slots", protocol.max_unanswered_slots, 4U, 1U << 20);
  key("repair_window_slots", protocol.repair_window_slots, 1U, 1U << 20);
  key("relay_above_bytes_per_second", protocol.relay_above_bytes_per_second, 0U, kMaxTunedBytes);
  key("frontend_window", protocol.flow.window.ordinary, 16U, 1U << 20);
  key("frontend_urgent_window", protocol.flow.window.urgent, 16U, 1U << 20);
  key("frontend_timeouts", protocol.frontend_timeouts, 2U, 10'000U);
  key("max_backlog", protocol.flow.max_backlog, 256U, 1U << 24);
  key("fetch_window", protocol.fetch_window, 1U, 4096U);
  key("max_buffered_bytes", protocol.max_buffered_bytes, 4096U, kMaxTunedBytes);
  key("snapshot_after_bytes", protocol.snapshot_after_bytes, 4096U, kMaxTunedBytes);
  key("log_tail_bytes", protocol.log_tail_bytes, 0U, kMaxTunedBytes);
  key("catch_up_bytes_per_second", protocol.catch_up_bytes_per_second, 1U << 16, kMaxTunedBytes);
  key("max_clock_disagreement", protocol.max_clock_disagreement, 0.0001, 0.5);
  key("clock_check_interval", protocol.clock_check_interval, 100ms, 1h);
  key("halt_at_slot", protocol.halt_at_slot, 0U, std::uint64_t{1} << 61);
  key("segment_bytes", config.layout.segment_bytes, 1U << 16, 1U << 30);
  key("spare_segments", config.layout.spare_segments, 1U, 64U);
  key("usual_segments", config.layout.usual_segments, 0U, 1U << 16);
  key("max_segments", config.layout.max_segments, 8U, 1U << 16);
  key("resident_log_bytes", config.layout.resident_log_bytes, 0U, kMaxTunedBytes);
  key("frontend_threads", config.frontend_threads, 0U, nopaxos::kMaxFrontendThreads);
}

}  // namespace tidelock::config
