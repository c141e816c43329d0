// Clients, leases and calls as flat rows. A client of the library is spread over dozens of cache
// lines, which one worker of many thousands must fetch for each operation. A row has four.
// See journal/a-generator-of-rows.md.
#pragma once

#include <absl/container/inlined_vector.h>
#include <boost/intrusive/list.hpp>

#include <cstdint>
#include <deque>
#include <vector>

#include "bench/load/calendar.h"
#include "bench/load/lapses.h"
#include "bench/load/notes.h"
#include "bench/load/open_offers.h"
#include "client/client.h"

namespace tidelock::bench {

inline constexpr client::Settings kRowSettings{};

class Roster;
struct CallRow;
struct ClientRow;

// A row with one alarm, which may ring early: whoever is woken looks what there is to do.
struct Sleeper {
  enum class Type : std::uint8_t { kFree, kClient, kLease, kCall };
  static constexpr std::size_t kUsualBytes = 4 * kCacheLine;

  static void prefetch(const Sleeper* row) { prefetch_aligned_bytes(row, kUsualBytes); }
  void prefetch_kin() const;  // A client's leases, or the client of another row.
  // False if the alarm that was set for `when` is stale, or the row is free.
  [[nodiscard]] bool wake_up(Instant when) {
    if (alarm != when) return false;
    alarm = kNever;
    return type != Type::kFree;
  }

  Instant alarm = kNever;
  ClientRow* client = nullptr;
  Type type = Type::kFree;
};

// What a Holding, its seat in a Group, its Actor and the Recorder would know of one lease.
struct LeaseRow : Sleeper {
  [[nodiscard]] leases::Handle handle() const { return {grant.token, secret}; }
  [[nodiscard]] leases::Millis ttl() const { return grant.ttl; }
  [[nodiscard]] Instant until() const { return grant.valid_until; }
  [[nodiscard]] bool is_lost(Instant now) const { return ended || (revoked && now >= until()); }
  [[nodiscard]] bool is_lapsed(Instant now) const { return now >= until() && !is_lost(now); }

  // Returns when the oldest renewal began that this request is for.
  Instant note_renewal_sent(Instant now) {
    in_doubt = true;
    return std::min(std::exchange(renewal_waits_since, kNever), now);
  }

  leases::Seat seat = 0;
  bool renews_itself = false;
  bool seated = false;  // Keep-alives may name it.
  bool joined = false;  // An answer has shown that the service has it in that seat.
  bool named = false;   // By the keep-alive that is out.
  bool alone = false;   // It sends its own renewals, until one succeeds.
  bool revoked = false;
  bool ended = false;       // It was found gone, or given up.
  bool watched = false;     // For lapses.
  bool in_doubt = false;    // A renewal has been sent since the last one succeeded.
  bool renewing = false;    // An offered renewal is out, and will become urgent.
  std::uint32_t users = 0;  // Its holder, calls and keep-alive. With the last, the grant is filed.
  leases::Secret secret;
  Operation grant;
  Instant release_at = kNever;  // As planned, though a lapse puts it off.
  Instant retry_at = kNever;
  Instant renewal_waits_since = kNever;  // The oldest that has begun, and has not been sent.
  OpenOffers::Stub last_renewal;
  CallRow* latest_renewal = nullptr;  // Until it ends.

  // The rest is only for a lease that renews by itself.
  Instant due = kNever;  // kNever while its own renewal is out.
  Instant no_renewal_before;
  Instant named_began;  // These three are for the keep-alive that is out.
  OpenOffers::Stub named_offer;
  LeaseRow* next_named = nullptr;
  OwnPace pace;
  Lapses::Watched watch;
};

// One request, from when it is asked for until it has its last answer.
struct CallRow
    : Sleeper,
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  enum class Stage : std::uint8_t {
    kQueued,
    kRetrying,
    kResolving,
    kOrphaned,  // Reported as unknown, but still resolving, in order to give back what it won.
  };
  enum class Cause : std::uint8_t {
    kNobodyWaits,  // It has been reported, or gives back what nobody wants.
    kOffered,
    kAutomatic,  // A renewal that no keep-alive would do for.
    kLateGrant,  // A renewal that comes before its grant is believed. It has the acquire's offer.
  };

  [[nodiscard]] bool writes() const { return record.kind != Kind::kGet; }
  [[nodiscard]] bool is_urgent() const { return priority == nopaxos::Priority::kUrgent; }

  Stage stage = Stage::kQueued;
  Cause cause = Cause::kOffered;
  nopaxos::Priority priority = nopaxos::Priority::kOrdinary;
  bool in_batch = false;       // It left as an ordinary request.
  bool stale = false;          // It has stepped aside for newer requests.
  bool first_renewal = false;  // It has set its lease's `renewing`.
  OpenOffers::Stub offer;
  LeaseRow* lease = nullptr;  // That it renews or releases.
  CallRow* rider = nullptr;   // The next of the renewals that share one request.
  leases::Secret secret;      // Of an acquire. It also seeds the draws of a name and of terms.
  leases::RequestNumber number;
  nopaxos::CallId id;  // Zero while no call is out.
  Instant asked_at;
  Instant deadline = kNever;   // Of this stage.
  Instant urgent_at = kNever;  // While it is ordinary.
  Operation record;
};

// What one identity has, until its process is killed.
struct ClientState {
  using Calls = boost::intrusive::list<CallRow, boost::intrusive::constant_time_size<false>>;

  [[nodiscard]] bool idle() const {
    return out.empty() && queued.urgent.empty() && queued.ordinary.empty() && stale.empty();
  }
  [[nodiscard]] std::size_t pick() const { return next_pick * held.size() >> 32; }
  void prefetch_next_pick() const {
    if (!held.empty()) Sleeper::prefetch(held[pick()]);
  }
  [[nodiscard]] bool awaits_keep_alive_from_before(Instant time) const {
    return named != nullptr && keep_alive_sent < time;
  }

  std::uint32_t next_pick = 0;  // Drawn ahead of time.
  std::uint32_t calls_out = 0;
  leases::ClientId identity;  // Zero while it has none.
  leases::RequestNumber last_number;
  nopaxos::CallId registering;  // A Register or a refresh. Writes wait for it.
  Instant last_seen;            // The service has heard from this identity at this time or later.
  Calls out;                    // In the order of their numbers.
  nopaxos::ByPriority<Calls> queued;
  Calls stale;
  absl::InlinedVector<LeaseRow*, 4> held;

  // Its one group of seats.
  std::uint64_t seats = 0;  // A bit for each that is taken.
  std::uint64_t phase = 0;
  leases::Beat last_beat;
  leases::ClientId joined_as;
  nopaxos::CallId keep_alive;
  LeaseRow* named = nullptr;  // The first that this keep-alive names.
  Instant keep_alive_sent;
  bool keep_alive_interrupted = false;
  Instant give_up_at = kNever;  // If it names a lease that has left.
  Duration waited_in_vain{};    // For the last one, if that was given up.
};

// It takes turns with the other clients of its socket, by the library's rule.
struct ClientRow final : client::Applicant, Sleeper, ClientState {
  ClientRow() : Sleeper{.client = this, .type = Type::kClient} {}

  void revive(CallRow& call);
  void take_turn(Instant now) override;
  [[nodiscard]] Instant step_aside() override;
  [[nodiscard]] Instant step_forward() override;
  void prefetch(Prefetch step) const override;

  Roster* roster = nullptr;
};

inline void Sleeper::prefetch_kin() const {
  if (type != Type::kClient) return prefetch(client);
  for (const LeaseRow* lease : client->held) prefetch(lease);
}

// Rows stay where they are for the whole run, so a stale alarm may always look at one.
template <class Row>
class RowPool {
 public:
  // It has what its last user left.
  [[nodiscard]] Row& take() {
    if (free_.empty()) return rows_.emplace_back();
    Row& row = *free_.back();
    free_.pop_back();
    return row;
  }
  void give_back(Row& row) {
    row.type = Sleeper::Type::kFree;
    free_.push_back(&row);
  }

 private:
  std::deque<Row> rows_;
  std::vector<Row*> free_;
};

// What the rosters of one worker share. The row that was freed last is still in the cache.
struct RowStore {
  explicit RowStore(Instant now) : calendar(now) {}

  void wake_by(Sleeper& row, Instant time) {
    if (time < row.alarm) calendar.set(row.alarm = time, &row);
  }

  Calendar<Sleeper*> calendar;
  RowPool<LeaseRow> leases;
  RowPool<CallRow> calls;
};

}  // namespace tidelock::bench
