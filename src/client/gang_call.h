// The client's side of gangs. docs/internals/protocol.md has the rules.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "client/client.h"
#include "client/key_retry.h"
#include "client/waiter.h"
#include "leases/admission/gang_names.h"

namespace tidelock::client {

inline constexpr std::string_view kGangsWaitIsOver =
    "some of the gang's names were still busy when the wait was over";

struct GangList {
  Bytes name;
  leases::Token lease;
  std::uint32_t ready = 0;
  std::vector<Bytes> members;
  std::vector<leases::Token> tokens;  // One for each member, or none while the gang waits.
};

struct GangRequest {
  leases::Handle lease;
  leases::GangPlan plan;
  leases::Millis wait{};
  std::optional<leases::Condition> condition;
};

// Gets a gang or lists one, in many requests. Make it with make_shared. It lives until it ends.
class GangCall : public std::enable_shared_from_this<GangCall> {
 public:
  struct Port {
    std::function<void(leases::Operation, Instant now, ReplyHandler)> write;
    std::function<void(leases::Request, Instant now, ReplyHandler)> read;
    std::function<void(Instant when, std::function<void(Instant now)>)> at;
    std::function<bool()> is_unwanted;  // From then on it waits no longer.
    std::function<void(GangList)> on_list;
    // A Busy has no name if the service said only that some member was still taken.
    std::function<void(const Reply&)> on_failure;
  };

  // `port` must lead to `client`.
  GangCall(Client& client, Port port);
  GangCall(const GangCall&) = delete;
  GangCall& operator=(const GangCall&) = delete;
  ~GangCall();

  void acquire(GangRequest request, Instant now);
  void list(Bytes name, Instant now);

 private:
  using Step = decltype(leases::GangStep::step);
  // A notice cuts its pause short.
  class GangWaiter final : public Waiter {
   public:
    GangWaiter(GangCall& call, leases::Token lease) : Waiter(call.client_, lease), call_(call) {}

   private:
    void on_confirm_due(Due due, Instant now) override;

    GangCall& call_;
  };

  [[nodiscard]] ReplyHandler never_at_once(ReplyHandler on_reply);
  void pause_before(void (GangCall::*step)(Instant), Instant when);
  [[nodiscard]] bool has_sibling(bool (GangCall::*test)(const GangCall&) const) const;
  [[nodiscard]] bool is_in_the_way_of(const GangCall& later) const;
  [[nodiscard]] bool still_wants_gang_of(const GangCall& other) const;

  void begin(Instant now);
  void confirm(Instant now) { send(leases::GangStep::Confirm{}, now); }
  void send(Step step, Instant now);
  void add_parts(Instant now);
  void on_state(const Reply& reply, bool confirms);
  void go_on(const leases::GangState& state, bool confirms, Instant now);
  void retry_or_give_up(void (GangCall::*step)(Instant), Instant now);
  void give_up(Reply verdict);
  void report(Instant now);
  [[nodiscard]] bool may_wait(Instant now) const { return now < until_ && !port_.is_unwanted(); }

  void read_first_page(Instant now);
  void read_page(std::uint32_t first, std::uint32_t count, Instant now);
  void on_page(const Reply& reply, std::uint32_t first, std::uint32_t count);
  std::uint32_t take_in(const leases::GangPage& page, std::uint32_t first);  // Returns how many.
  void end_listing(Instant now);

  Client& client_;
  Port port_;
  std::shared_ptr<GangCalls> siblings_;  // A host may destroy the client before its calls.
  std::optional<GangCalls::iterator> among_siblings_;
  Duration overtime_;  // How long it waits for the service's own work, beyond its wait.
  Instant overtime_ends_ = kNever;
  GangRequest request_;  // It has no names if the call only lists.
  Instant until_ = Instant::min();
  std::optional<GangWaiter> waiter_;  // Once it has had to wait.
  std::uint64_t pauses_ = 0;          // Only the latest counts.
  KeyRetry key_retry_;
  std::size_t next_part_ = 0;
  bool has_begun_ = false;  // The service has, or may have, a gang of this call's.
  leases::ClientId begun_as_;
  bool owes_cancel_ = false;  // It has given up, and first takes its gang over from `begun_as_`.
  bool may_be_granted_ = false;
  bool is_granted_ = false;
  std::size_t out_ = 0;           // Requests with no reply yet.
  std::optional<Reply> failure_;  // The first among the others.
  std::optional<Reply> verdict_;  // Set once it has given up, and only leaves the wait queues.

  GangList list_;
  std::optional<leases::GangPage> first_page_;
  std::uint32_t next_member_ = 0;
  bool has_changed_ = false;  // Two pages disagree.
};

}  // namespace tidelock::client
