// Why a datagram was not let in.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace tidelock::seal {

// Rejections carry these numbers, so they never change.
enum class Drop : std::uint8_t {
  kMalformed,
  kOtherVersion,
  kUnknownEpoch,  // Its cluster key is retired, or has not reached us.
  kForged,        // Or tampered with, or from another cluster.
  kReplayed,
  kMisdirected,  // Reflected, or meant for another server.
  kTooManyHellos,
  kLast = kTooManyHellos
};

// For metrics and logs, such as "other_version".
std::string_view name(Drop drop);

struct Dropped {
  Drop why = Drop::kMalformed;
  // If not empty, a datagram to send back to the source, so that a person with a wrong key or
  // version is told. It is never longer than the datagram that it answers.
  ByteView rejection;
};

// What a server said in a rejection. Anyone on the path could have forged it, so it may explain a
// silence but must never end a connection that works.
struct Complaint {
  Drop why = Drop::kMalformed;
  std::uint8_t their_version = 0;
  bool is_behind = false;  // It is of our cluster, and our key is newer than any in its file.

  // What is wrong and what to do, for a person.
  [[nodiscard]] std::string explain() const;
};

}  // namespace tidelock::seal
