#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "bench/history/archive.h"
#include "bench/load/lapses.h"
#include "bench/load/notes.h"
#include "bench/load/token_table.h"
#include "bench/load/trail.h"
#include "client/call_table.h"
#include "client/observer.h"

namespace tidelock::bench {

// Writes down all that the clients of one socket send, get and believe, including what the client
// library does of its own accord. A record is filed once nothing can change it any more.
class Recorder final : public client::Observer {
 public:
  Recorder(const Filing<Operation>& filed, ValidityCounts& beliefs, const Names& names)
      : filed_(filed), names_(names), beliefs_(beliefs), lapses_(beliefs) {}

  void on_call(nopaxos::CallId call, const leases::Request& request, Instant now) override;
  void on_datagram(ByteView messages) override;
  void on_answer(nopaxos::CallId call, const leases::Result& result,
                 const nopaxos::Certificate& proof, Instant now) override;
  void on_cancel(nopaxos::CallId call) override;
  void on_validity(const client::LocalValidity& validity, Instant now) override;

  // A renewal of this lease begins, though it may have to wait its turn inside the client.
  void expect_renewal(Token lease, Instant now);
  // The same for the library's own renewal, which was `due` then. A keep-alive takes leases along
  // early, so this is false for those that would not have been renewed by themselves yet.
  [[nodiscard]] bool expect_automatic_renewal(Token lease, Instant due, Instant now);
  [[nodiscard]] bool awaits_keep_alive_from_before(Instant time);
  // The holder asks to release this lease. The request may wait for seconds inside the client.
  void expect_release(Token lease, Instant now);
  // No renewal of the lease waits any more. The last may have shared an earlier one's request.
  void renewals_answered(Token lease);
  void reserve(std::size_t leases) { claims_.reserve(leases); }  // Growing would stall the worker.
  // Where few answers are for the library's clients, that is not worth decoding them all twice.
  void stop_looking_ahead() { looks_ahead_ = false; }
  void prefetch(Token lease) const { claims_.prefetch(lease); }
  [[nodiscard]] nopaxos::CallId last_call() const { return last_call_; }
  // The present operation waits inside its client, and the answer to `call` will let it out.
  // False if that call is not open.
  [[nodiscard]] bool prefetch_trail_with(nopaxos::CallId call);
  void forget(Token lease);
  void interrupt();  // The clients are killed or paused.
  // The names of the leases whose last renewal has not succeeded, and whose end nobody has seen.
  [[nodiscard]] std::vector<NameId> names_in_doubt();
  void file_everything();
  [[nodiscard]] Lapses& lapses() { return lapses_; }

 private:
  // The records of one request. They are filed when its last owner lets go.
  struct Draft {
    explicit Draft(const Filing<Operation>& filed) : filed(filed) {}
    Draft(const Draft&) = delete;
    ~Draft();

    const Filing<Operation>& filed;
    absl::InlinedVector<Operation, 1> records;
    std::vector<leases::Seat> seats;  // Only for a keep-alive: one for each record.
  };
  struct Pending {
    std::shared_ptr<Draft> draft;  // Null for a call that leaves no record.
    leases::RequestNumber number;
    Token token;  // These three are for prefetching.
    Trail trail;
    std::uint8_t own_steps =
        0;  // The rest of the trail is that of operations waiting for this call.
  };
  // A lease, or a waiter. It has what a renewal needs, to spare that a look at `origin`.
  struct Claim {
    std::shared_ptr<Operation> origin;
    NameId name = 0;
    ShortMillis ttl{};
    Instant valid_until;
    Instant renewal_waits_since = kNever;  // The oldest that has begun, and has not been sent.
    OwnPace pace;
    bool just_named = false;  // By a keep-alive, which the library has yet to announce.
    bool in_doubt = false;    // A renewal has been sent since the last one succeeded.
  };

  void prefetch_next_answer();
  Pending draft(const Operation& first);
  Pending record(const leases::Write& write, Instant now);
  Pending record_use(Token token, Operation operation);
  static void note_use(Token token, Claim& claim, Operation& operation);
  Pending record(const leases::KeepAlive& keep_alive, Instant now);
  void conclude_keep_alive(Draft& draft, const leases::Result& result, Instant now);
  void postpone(const Pending& pending);
  void conclude(const std::shared_ptr<Draft>& draft, const leases::Result& result);
  void grant(std::shared_ptr<Operation> operation, Token token, leases::Millis ttl);
  void claim(Token token, std::shared_ptr<Operation> origin);
  void clear_doubt(Token lease);

  const Filing<Operation>& filed_;
  const Names& names_;
  ValidityCounts& beliefs_;
  Lapses lapses_;
  client::CallTable<Pending> pending_;
  nopaxos::CallId last_call_;
  bool looks_ahead_ = true;
  TokenTable<Claim> claims_;
  // By client and group: the token of the last join for each seat.
  absl::flat_hash_map<std::pair<std::uint32_t, std::uint32_t>, std::vector<Token>> seated_;
  std::vector<NameId> forgotten_in_doubt_;
  // Writes that were told to come back later, or are about to be resolved. A copy that is still on
  // its way may yet be executed, so the next call with that number carries on with the same
  // records.
  absl::flat_hash_map<std::pair<std::uint32_t, leases::RequestNumber>, Pending> postponed_;
};

}  // namespace tidelock::bench
