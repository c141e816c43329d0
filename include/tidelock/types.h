// The plain values of Tidelock's client API. Start with client.h.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tidelock {

using Millis = std::chrono::milliseconds;

// CLOCK_MONOTONIC_RAW plus the time that the machine has spent suspended. Unlike steady_clock it is
// not slewed by NTP, and it runs on through a suspension, as leases do.
struct Clock {
  using duration = std::chrono::nanoseconds;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<Clock>;
  static constexpr bool is_steady = true;

  static time_point now();
};

// A fencing token. Every grant's is higher than those of all the grants before it.
using Token = std::uint64_t;

// Whoever has this controls a lease or a transfer ticket, from any client. Keep it secret.
struct Handle {
  Token token = 0;
  std::uint64_t secret = 0;
  // It is from Lease::handle(), so its holder may still believe in the lease. Renewing, releasing,
  // transferring or handing off such a handle fails as kInvalid.
  bool saved = false;

  [[nodiscard]] std::string text() const;
  [[nodiscard]] static std::optional<Handle> parse(std::string_view text);
};

// Makes a write fail as kConditionFailed unless `token` holds `name` when the write takes effect.
struct Condition {
  std::string name;
  Token token = 0;
};

using WallTime = std::chrono::time_point<std::chrono::system_clock, Millis>;

// Who did something. A field is empty or zero if the service does not know it: see docs/audit.md.
struct Actor {
  std::string principal;
  std::string host;  // An IP address, or "CALLER via GATEWAY" with the addresses of both.
  WallTime time;     // On the sequencer's clock. A holder's or a waiter's is a whole second.
};

// What other clients can see of a holder. It describes the past: never act on `remaining`.
struct Holder {
  Token token = 0;
  Millis remaining{};
  unsigned limit = 1;
  bool in_transfer = false;  // The name is kept for a ticket that nobody has redeemed yet.
  bool revoked = false;
  std::string value;
  Actor by{};
  bool in_gang = false;  // Then `value` is the name of the gang's lease.
};

struct Waiter {
  Token place = 0;  // It fences nothing.
  Actor by;
};

struct NameInfo {
  std::string name;
  unsigned holder_count = 0;
  unsigned waiter_count = 0;
  std::vector<Holder> holders;          // Oldest first. There may be room for only the first few.
  std::optional<std::string> cordon{};  // Its reason. A get() that has an `after` leaves it out.
  std::vector<Waiter> waiters{};        // From get() and waiters(): the first few to arrive.
};

struct Page {
  std::vector<NameInfo> names;       // In byte order. It may be empty without being the last page.
  std::optional<std::string> after;  // Pass it to list() for the next page, if there is one.
};

// The names that belong to one lease. See Lease::acquire_gang().
struct Gang {
  struct Member {
    std::string name;
    Token token = 0;  // Zero while the gang waits.
  };
  std::string name;             // The lease's,
  Token token = 0;              // and its token, or zero if it is free.
  unsigned ready = 0;           // How many members are granted, or kept for the gang.
  std::vector<Member> members;  // In byte order. None if the lease has no gang.
};

struct Validity {
  bool current = false;
  Millis remaining{};
};

struct Revocation {
  unsigned holders = 0;  // How many can no longer renew.
  Millis remaining{};    // Until the last of them has expired.
};

struct CordonState {
  bool changed = false;  // Otherwise the name was as asked already.
  unsigned holders = 0;  // That the name has now.
};

struct Released {};
struct HandedOff {};
struct ValueSet {};

}  // namespace tidelock
