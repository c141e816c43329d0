#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/recycling.h"
#include "client/reply.h"
#include "client/timer.h"
#include "protocol/client_messages.h"

namespace tidelock::client {

using Tokens = std::multiset<leases::Token, std::less<>, Recycling<leases::Token>>;

// Keeps a token in a set for as long as it lives.
class TokenEntry {
 public:
  TokenEntry(Tokens& tokens, leases::Token token) : tokens_(tokens), at_(tokens.insert(token)) {}
  TokenEntry(const TokenEntry&) = delete;
  TokenEntry& operator=(const TokenEntry&) = delete;
  ~TokenEntry() { tokens_.erase(at_); }

 private:
  Tokens& tokens_;
  Tokens::iterator at_;
};

struct Task;
using Tasks = std::list<Task, Recycling<Task>>;
using UrgentOrder = std::multimap<Instant, Tasks::iterator>;

// One request of a Client, from when it is asked for until nothing more is sent for it.
struct Task {
  enum class Stage : std::uint8_t {
    kQueued,
    kRetrying,
    kResolving,
    kOrphaned,  // Reported as unknown, but still resolving, in order to give back what it won.
  };
  // Where it waits while it is queued. See TaskQueue.
  enum class Line : std::uint8_t { kUrgent, kUpkeep, kFresh, kBacklog };
  // How it left the queue. See SendWindow.
  enum class Departure : std::uint8_t { kUrgent, kInBatch, kBesideBatch };
  // What it waits for once it has left.
  enum class Awaits : std::uint8_t {
    kService,       // An answer, or room for its result.
    kKey,           // It is a release that was denied, and is queued again when its timer rings.
    kEarlierWrite,  // It was told "gone", and an earlier write may have spent its handle.
  };
  // Why its number is resolved before its deadline.
  enum class Refusal : std::uint8_t {
    kNone,
    kTooNew,  // The cluster's version does not have this request.
    kNoRoom,  // It is too far ahead for the service, and will get another number.
  };
  // What happens at `urgent_at`. See Client::poll_ticket().
  enum class Promotion : std::uint8_t { kAlways, kUnlessOverRate };

  [[nodiscard]] leases::Write* write() { return std::get_if<leases::Write>(&request); }
  [[nodiscard]] const leases::Write* write() const { return std::get_if<leases::Write>(&request); }
  // The write's operation, if it is of that type and not wrapped.
  template <class Operation>
  [[nodiscard]] const Operation* as() const {
    return write() == nullptr ? nullptr : std::get_if<Operation>(&write()->operation);
  }
  // A release is sent until it has an answer.
  [[nodiscard]] bool is_release() const { return as<leases::Release>() != nullptr; }
  [[nodiscard]] bool is_urgent() const { return priority == nopaxos::Priority::kUrgent; }
  [[nodiscard]] bool has_call() const { return call != nopaxos::CallId{}; }

  void set_timer() { timer->set(std::min({deadline, urgent_at, report_at})); }

  leases::Request request;
  ReplyHandler on_reply;
  std::vector<ReplyHandler> riders;           // Of the renewals that share this one.
  std::function<bool(Instant)> still_wanted;  // May be empty.
  nopaxos::Priority priority = nopaxos::Priority::kOrdinary;
  Stage stage = Stage::kQueued;
  Line line = Line::kFresh;
  Departure departure = Departure::kUrgent;
  Awaits awaits = Awaits::kService;
  Refusal refusal = Refusal::kNone;
  bool met_full_queue = false;
  Promotion promotion = Promotion::kAlways;
  Instant urgent_at = kNever;             // While it is ordinary.
  nopaxos::CallId call;                   // Zero while none is out.
  Instant safe_until = kNever;            // Of the lease that it renews, if known.
  UrgentOrder::iterator in_urgent_order;  // Valid while it is urgent and queued.
  Instant asked_at;
  Instant report_at = kNever;  // When a release that has awaited a key ends for its caller.
  Instant first_sent = kNever;
  leases::Token token_floor;  // The highest token that the client had at `first_sent`.
  Instant deadline;           // Of this stage.
  std::optional<Timer> timer;
  std::optional<TokenEntry> gives_up;
  std::unique_ptr<Bytes> offered_name;  // Of a Confirm, after Client::give_back_offer().
};

}  // namespace tidelock::client
