#pragma once

#include <memory>
#include <optional>

#include "client/acquirer.h"
#include "client/anchor_calls.h"
#include "client/gang_call.h"
#include "client/mirror.h"
#include "client/watcher.h"
#include "sim/process.h"

namespace tidelock::sim {

// A call, as its caller sees it.
struct Call {
  bool redeems = false;
  bool too_late = false;
  std::optional<client::Reply> reply;                         // Once it has ended.
  std::vector<std::weak_ptr<client::Holding>> holdings;       // What it won.
  client::Standing worst_standing = client::Standing::kHeld;  // Of those, at any time.
  Duration least_margin =
      Duration::max();  // Left of a local validity, when an automatic renewal ended.
  std::optional<client::GangList> gang;
  // The caller may set these.
  mutable std::function<void()> on_queued;
  mutable std::function<void(const Call&)> on_end;

  [[nodiscard]] bool ended() const { return reply.has_value(); }
  [[nodiscard]] bool granted() const { return !holdings.empty(); }
  [[nodiscard]] client::Holding& holding() const { return *holdings.at(0).lock(); }
  template <class Result>
  [[nodiscard]] const Result* as() const {
    return reply ? reply->as<Result>() : nullptr;
  }
};
using CallPtr = std::shared_ptr<const Call>;

// Running totals, for any number of clients.
struct Traffic {
  std::uint64_t sent = 0;  // These two are datagrams.
  std::uint64_t received = 0;
  std::uint64_t automatic_renewals = 0;
  std::uint64_t moves = 0;  // Datagrams that went to another frontend than the one before.
};

struct Wish {
  leases::Millis ttl = 10s;
  leases::Millis wait{};
  std::uint16_t limit = leases::kExclusive;
  bool auto_renew = false;
  Bytes value;
  std::optional<leases::Condition> condition;
};

// A machine that runs the real client core, with one connection and one identity.
class ClientHost final : public Process, private client::Link, private client::Observer {
 public:
  using Holdings = std::vector<std::shared_ptr<client::Holding>>;

  ClientHost(World& world, std::uint16_t index, const client::Settings& settings);
  ~ClientHost() override;

  // It forgets everything, and comes back at once as a stranger.
  void restart();

  void use_key(nopaxos::Credential credential) { credential_ = credential; }
  // A Wish for `auto_renew` is then met by HandRenewals, and not by keep-alives.
  void renew_by_hand() { renews_by_hand_ = true; }
  void hear_notices() { hears_notices_ = true; }  // About its leases, as the libraries do.
  void count_in(Traffic& traffic) { traffic_ = &traffic; }

  CallPtr acquire(Bytes name, const Wish& wish = {});
  CallPtr acquire_some(std::vector<Bytes> names, std::size_t count, const Wish& wish);
  CallPtr acquire_all(std::vector<Bytes> names, const Wish& wish);
  CallPtr redeem(leases::Handle ticket, const client::LocalValidity& former, leases::Millis ttl);
  CallPtr preempt(Bytes name, std::optional<leases::Token> victim, const Wish& wish);
  CallPtr adopt(leases::Handle saved, const Wish& wish);
  // From its grant on, the invariants take each member to be believed as its lease is.
  CallPtr acquire_gang(const client::Holding& lease, std::vector<Bytes> names, const Wish& wish);
  CallPtr hand_off(client::Holding& holding);
  CallPtr renew(client::Holding& holding, leases::Millis ttl = {});
  CallPtr release(client::Holding& holding);
  CallPtr transfer(client::Holding& holding, leases::Secret ticket_secret);
  CallPtr write(leases::Operation operation);
  CallPtr read(leases::Request request);
  CallPtr commit(client::CommitRequest request);
  CallPtr grant_anchor(const Bytes& space, leases::AnchorId id, leases::Millis ttl);
  CallPtr revoke_anchor(const Bytes& space, leases::AnchorId id);
  CallPtr renew_anchors(const Bytes& space, std::span<const leases::AnchorId> ids);
  CallPtr list_anchors(const Bytes& space, leases::AnchorId id);
  void list_records(const client::RecordQuery& query, std::uint32_t limit,
                    client::ListHandler on_list);
  void await_record_changes(const client::RecordQuery& query, Duration wait,
                            client::ListHandler on_list);
  // The next news for an observer.
  CallPtr next(const std::shared_ptr<client::Bookmark>& bookmark, Duration wait = 1h);
  // The next changes of a stream. It moves `range` on, which must outlive the call.
  CallPtr next(leases::ReadRange& range, Duration wait = 1h);
  CallPtr list(const leases::List& list);
  CallPtr scan(Bytes prefix, Bytes after);
  CallPtr next_holders(Bytes prefix, Bytes after, leases::Revision not_before);
  // One at a time. It is judged whenever its revision has moved. The call ends when it is loaded.
  CallPtr start_mirror(Bytes prefix);
  void drop_mirror();
  [[nodiscard]] const client::Mirror* mirror() const;
  void stop_waiting();

  [[nodiscard]] Holdings& holdings();  // Erasing one stops its renewals.
  [[nodiscard]] bool is_valid(const Call& call) const {
    return call.granted() && call.holding().is_valid(now());
  }
  [[nodiscard]] std::size_t open_calls() const;
  // These three count across restarts. A call is one request, however often it is sent.
  [[nodiscard]] std::uint64_t calls_begun() const { return calls_begun_; }
  [[nodiscard]] std::uint64_t datagrams_sent() const { return traffic_->sent; }
  [[nodiscard]] std::uint64_t datagrams_received() const { return traffic_->received; }
  [[nodiscard]] Address frontend() const;  // Where its next datagram would go.
  [[nodiscard]] bool up() const override { return true; }

 private:
  struct Running;

  std::shared_ptr<Call> open_call();
  client::ReplyHandler ends(const std::shared_ptr<Call>& call);
  client::Claim claim_for(const std::shared_ptr<Call>& call, const Wish& wish);

  client::GangCall::Port gang_port(const std::shared_ptr<Call>& call);
  client::RecordPort record_port();
  client::ListHandler ends_list(client::ListHandler on_list);
  void run_at(Instant when, client::Timer::Action action);

  void receive(const Packet& packet, Instant now) override;
  Instant advance(Instant now) override;
  void send(const nopaxos::Endpoint& to, ByteView datagram) override;
  void on_call(nopaxos::CallId call, const leases::Request& request, Instant now) override;
  void on_answer(nopaxos::CallId call, const leases::Result& result,
                 const nopaxos::Certificate& certificate, Instant now) override;
  void on_validity(const client::LocalValidity& validity, Instant now) override;

  client::Settings settings_;
  nopaxos::Credential credential_ = kDefaultCredential;
  bool renews_by_hand_ = false;
  bool hears_notices_ = false;
  std::uint64_t calls_begun_ = 0;
  Traffic own_traffic_;
  std::optional<Address> last_frontend_;
  Traffic* traffic_ = &own_traffic_;
  std::unique_ptr<Running> running_;
};

}  // namespace tidelock::sim
