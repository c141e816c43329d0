#pragma once

#include <span>
#include <vector>

#include "bench/load/actor.h"
#include "bench/load/rows.h"

namespace tidelock::bench {

// The members of one socket that are rows. Each asks for what an Actor would, when its Client
// would, and leaves the same records. Their calls go through the library's Connection, which seals,
// packs and repeats them, checks their certificates, and moves between frontends.
//
// roster.cc has the holder's part, roster_calls.cc the Client's, and roster_seats.cc the Group's.
class Roster {
 public:
  Roster(Endpoint& endpoint, const Script& script, RowStore& store, std::uint32_t household,
         std::size_t rows);
  Roster(const Roster&) = delete;

  [[nodiscard]] std::span<ClientRow> rows() { return rows_; }
  [[nodiscard]] std::uint32_t household() const { return household_; }

  void join_connection() { buried_ = 0; }      // Whenever the endpoint has a new one.
  void enrol(ClientRow& client, Instant now);  // Otherwise its first write does.
  void perform(ClientRow& client, Verb verb, Instant due, Instant now);
  void on_alarm(Sleeper& row, Instant now);
  void start_queued(ClientRow& client, Instant now);

  void interrupt(bool kill, Instant now);  // Or else it is a pause.
  void oversleep(Sleeper& row) { overslept_.push_back(&row); }
  void resume(Instant when);
  // Files all that the first `parts` of the rows have, and leaves them as new.
  void bury(std::size_t parts, std::size_t among);
  // Adds the names whose last renewal has not succeeded, and whose end nobody has seen.
  void end_run(Instant now, std::vector<NameId>& names_in_doubt);

 private:
  using Stub = OpenOffers::Stub;
  using Cause = CallRow::Cause;
  using Stage = CallRow::Stage;
  using Priority = nopaxos::Priority;

  [[nodiscard]] Stub open_offer(Instant due, Instant now);
  [[nodiscard]] LeaseRow* pick_held(ClientRow& client, Instant now);
  void renew(LeaseRow& lease, Stub offer, Instant now);
  void release(LeaseRow& lease, Stub offer, Instant now);
  void on_lease_alarm(LeaseRow& lease, Instant now);
  void on_reply(CallRow& call, const client::Reply& reply);
  void on_granted(CallRow& call, bool is_wanted, const client::Reply& reply);
  void hand_over(LeaseRow& lease, Instant first_sent, Instant now);
  void on_renewed(LeaseRow& lease, const client::Reply& reply);
  void extend_validity(LeaseRow& lease, Instant until, Instant now);
  void end_validity(LeaseRow& lease, Instant now);
  void unwatch(LeaseRow& lease, Instant now);
  void drop(LeaseRow& lease);
  void let_go(LeaseRow& lease);

  [[nodiscard]] CallRow& new_call(ClientRow& client, Kind kind, Cause cause, Stub offer,
                                  LeaseRow* lease = nullptr);
  void submit(CallRow& call, Instant urgent_at, Instant now);
  void submit_renewal(CallRow& call, Instant urgent_at, Instant now);
  void give_back(LeaseRow& lease, Instant now);
  void set_alarm(CallRow& call);
  [[nodiscard]] bool has_turn(ClientRow& client, Priority priority, Instant now);
  [[nodiscard]] bool start_first(ClientRow& client, Priority priority, Instant now);
  [[nodiscard]] leases::Request request_of(CallRow& call);
  void send(CallRow& call, Instant now);
  void make_urgent(CallRow& call, Instant now);
  void on_call_alarm(CallRow& call, Instant now);
  void on_result(CallRow& call, leases::Result&& result, Instant now);
  void note_result(CallRow& call, const leases::Result& result, Instant now);
  void resume_refused(ClientRow& client, bool has_advanced, Instant now);
  void finish(CallRow& call, client::Outcome outcome, std::optional<leases::Result>&& result,
              Instant now);
  void report(CallRow& call, client::Outcome outcome, std::optional<leases::Result>&& result,
              Instant now);
  void unlink(CallRow& call);
  void discard(CallRow& call);
  void refresh(ClientRow& client, Instant now);
  void on_registered(ClientRow& client, const leases::Result& result, Instant now);
  void on_evicted(ClientRow& client, const leases::Result& result, Instant now);
  [[nodiscard]] static leases::RequestNumber acknowledged(const ClientRow& client);
  nopaxos::CallId call_service(const leases::Request& request, Priority priority, Instant now,
                               client::Connection::AnswerHandler on_answer) {
    return connection().call(request, now, std::move(on_answer), priority,
                             client::Connection::Seen::kByNobody);
  }

  void take_seat(LeaseRow& lease, Instant now);
  void leave_seat(LeaseRow& lease);
  void plan_renewal(LeaseRow& lease);
  void tend_seats(ClientRow& client, Instant now);
  void set_seats_alarm(ClientRow& client);
  [[nodiscard]] Stub offer_automatic_renewal(LeaseRow& lease, Instant now);
  void renew_due_alone(ClientRow& client, bool all, Instant now);
  void renew_alone(LeaseRow& lease, Stub offer, Instant now);
  void send_keep_alive(ClientRow& client, Instant now);
  void on_kept_alive(ClientRow& client, const leases::Result& result, Instant now);
  void give_up_keep_alive(ClientRow& client, Instant now);
  [[nodiscard]] LeaseRow& file_next_named(ClientRow& client, Outcome outcome, Instant answered);

  [[nodiscard]] client::Connection& connection() { return endpoint_.connection(); }
  [[nodiscard]] Lapses& lapses() { return endpoint_.recorder().lapses(); }

  Endpoint& endpoint_;
  const Script& script_;
  Surroundings& around_;
  RowStore& store_;
  std::uint32_t household_;
  Duration idle_limit_{};
  absl::FixedArray<ClientRow, 0> rows_;
  std::size_t buried_ = 0;
  std::vector<Sleeper*> overslept_;
  std::vector<NameId> forgotten_in_doubt_;
};

}  // namespace tidelock::bench
