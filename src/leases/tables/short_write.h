#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "leases/operations.h"

namespace tidelock::leases {

struct Claim;
struct Client;

// A Write of a Renew, an Acquire or a Release, without the variants around it. It owns no bytes.
struct ShortWrite {
  // Each is the index of its Operation. kNone stands for any other request.
  enum class Kind : std::uint8_t { kRenew = 0, kAcquire = 1, kRelease = 4, kNone };

  Kind kind = Kind::kNone;
  bool reads_name = false;  // A renewal does, if its principal may hold only some names.
  ClientId client;
  RequestNumber number;
  RequestNumber acknowledged;
  Handle handle;  // An acquire has only the secret.
  Millis ttl{};   // Not in a release.
  // These four are set only in an acquire.
  ByteView name;
  std::uint16_t limit = kExclusive;
  ByteView value;
  Millis wait{};

  // The Lookahead sets the rest. A row may be null, or no longer the right one.
  std::uint32_t client_hash = 0;
  std::uint32_t hash = 0;  // Of the token, or of an acquire's name.
  const Client* likely_client = nullptr;
  const Claim* likely_lease = nullptr;
};

}  // namespace tidelock::leases
