// Replies that go straight from each replica to the client, as in the paper.
#pragma once

#include <functional>

#include "nopaxos/client_messages.h"

namespace tidelock::nopaxos {

inline constexpr std::size_t kReturnAddress = 6;  // A port and an IPv4 host, after each body.

struct DirectLetter {
  Caller caller;
  ByteView return_address;
  DirectReply reply;
};

inline std::function<void(const DirectLetter&)> send_directly;

}  // namespace tidelock::nopaxos
