#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "leases/operations/operations.h"

namespace tidelock::leases {

struct Claim;
struct Client;
struct SeatGroup;

// A Renew, an Acquire, a Confirm or a Release, without the variants around it. It owns no bytes.
struct ShortOperation {
  // Each of the first four is the index of its Operation. kNone stands for any other request.
  enum class Kind : std::uint8_t {
    kRenew = 0,
    kAcquire = 1,
    kConfirm = 3,
    kRelease = 4,
    kKeepAlive,  // Only in a ShortWrite, which then has just its client and the last two fields.
    kNone
  };

  Kind kind = Kind::kNone;
  bool checks_names = false;         // Its principal may hold only some names.
  std::uint16_t limit = kExclusive;  // Of an acquire.
  std::uint32_t hash = 0;            // Of the token, or of an acquire's name. A lookahead sets it,
  const Claim* likely_lease = nullptr;  // and this. It may be null, or no longer the right row.
  ClientId client;
  Handle handle;  // An acquire has only the secret.
  Millis ttl{};   // Of a renewal or an acquire.
  // These three are set only in an acquire.
  ByteView name;
  ByteView value;
  Millis wait{};

  [[nodiscard]] bool may_issue_token() const {
    return kind == Kind::kAcquire || kind == Kind::kConfirm;
  }
};

// A Write of one of those.
struct ShortWrite : ShortOperation {
  RequestNumber number;
  RequestNumber acknowledged;
  // The Lookahead sets these, as above.
  std::uint32_t client_hash = 0;
  const Client* likely_client = nullptr;

  const KeepAlive* keep_alive = nullptr;
  const SeatGroup* likely_group = nullptr;
};

}  // namespace tidelock::leases
