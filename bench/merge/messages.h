// What `bench-merge` and a `bench-share` say to each other: lines of JSON over TCP.
//
//   share   {protocol, host}
//   merger  {recipe, machine, latest_start_in}    once all the shares have connected
//   merger  {start?}                              ten times a second; `start` on the share's clock
//   share   {clock, ready, finished}              each of these is a sample of the share's clock
//   merger  {collect}                             once all the shares have finished
//   share   {ended, counts, worker_cpu, bytes}    and then that many bytes of records
//   merger  {}
//
// Either may send {error} instead, which ends the run. Times are in nanoseconds.
#pragma once

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "bench/history/recording.h"
#include "bench/merge/stream.h"

template <>
struct nlohmann::adl_serializer<tidelock::Duration> {
  static void to_json(json& out, tidelock::Duration time) { out = time.count(); }
  static void from_json(const json& in, tidelock::Duration& time) {
    time = tidelock::Duration(in.get<std::int64_t>());
  }
};

namespace tidelock::bench {

using Message = nlohmann::json;

inline constexpr std::string_view kShareProtocol = "tidelock bench-share 3";
inline constexpr Duration kLongestGathering = 2min;  // For the merger and its shares to connect.
static_assert(kLongestGathering < Stream::kLongestSilence);

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Recipe, workload, seed, rate_factor, tag)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Share, index, among)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ValidityCounts, watched, lapsed, least_left)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Counts, datagrams, datagrams_by_window, server_datagrams,
                                   beliefs, names_unread, preloads_seen_held, preloads_missing,
                                   steal_percent, busy, busiest, keep_alives)

inline std::int64_t nanoseconds_of(Instant time) { return time.time_since_epoch().count(); }
inline Instant instant_of(const Message& value) {
  return Instant(Duration(value.get<std::int64_t>()));
}

inline void send(const Stream& stream, const Message& message) {
  stream.write(message.dump(-1, ' ', false, Message::error_handler_t::replace) + '\n');
}

// Throws the peer's error as ours.
inline Message receive(Stream& stream) {
  Message message = Message::parse(stream.read_line(), nullptr, false);
  if (!message.is_object()) throw Error("it does not speak the bench's protocol");
  if (message.contains("error")) throw Error("{}", message["error"].get<std::string>());
  return message;
}

// Returns false if the peer is gone already.
inline bool send_error(const Stream& stream, std::string_view why) {
  try {
    send(stream, {{"error", why}});
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace tidelock::bench
