#pragma once

#include <array>

#include "protocol/client_messages.h"
#include "protocol/frontend_id.h"
#include "wire/codec.h"
#include "wire/limits.h"

namespace tidelock::server {

// Fills a client's datagram with an Answer to a call that no client can have made, which every
// release ignores. A datagram that has no room for one stays as it is.
inline void pad_for_client(Bytes& messages) {
  static constexpr std::array<char, wire::kFullMessage> kZeros{};
  constexpr std::size_t kEmpty = 11;              // The size of such an Answer with no body.
  constexpr std::size_t kLongestShortBody = 127;  // A longer one's length takes two bytes.
  const auto add = [&](std::size_t body) {
    wire::put(messages, nopaxos::ToClient(nopaxos::Answer{nopaxos::kMaxCallId.next(),
                                                          ByteView(kZeros.data(), body)}));
  };
  const auto room = [&] { return wire::kFullMessage - messages.size(); };
  if (messages.size() + kEmpty > wire::kFullMessage) return;
  if (room() == kEmpty + kLongestShortBody + 1) add(0);
  const std::size_t body = room() - kEmpty;
  add(body > kLongestShortBody ? body - 1 : body);
}

}  // namespace tidelock::server
