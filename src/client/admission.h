#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <map>

#include "base/prefetch.h"
#include "base/time.h"
#include "protocol/priority.h"

namespace tidelock::client {

// Decides which of the clients that share a connection may make calls (rule 13 of
// docs/internals/protocol.md). An open call costs both sides a copy and a deferral five times a
// second, and a Resolve when it times out. A request that waits in its client costs nothing. So the
// connection keeps only as many calls open as keep the service busy, and the other clients wait in
// line. See journal/overload-ends-by-itself.md.
class Admission {
  using Unlinks = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
  using ListHook = boost::intrusive::list_base_hook<Unlinks>;
  using SetHook = boost::intrusive::set_base_hook<Unlinks, boost::intrusive::optimize_size<true>>;

 public:
  using Priority = nopaxos::Priority;
  // For each priority. It is a host's least share of a frontend's window while calls are slow.
  static constexpr std::size_t kLeastWindow = 512;

  class Applicant {
   public:
    Applicant() = default;
    Applicant(const Applicant&) = delete;
    Applicant& operator=(const Applicant&) = delete;
    virtual ~Applicant() = default;

   protected:
    [[nodiscard]] bool has_stepped_aside() const { return stale_place_.is_linked(); }
    void leave_stale_line() { stale_place_.unlink(); }

   private:
    friend class Admission;
    template <class Hook>
    struct Place : Hook {
      explicit Place(Applicant& its_owner) : owner(its_owner) {}
      friend bool operator<(const Place& one, const Place& other) {
        return one.until < other.until;
      }

      Applicant& owner;
      Instant until;  // When its belief ends, or it stops being fresh.
    };

    virtual void take_turn(Instant now) = 0;
    // Its waiting requests become stale; or the oldest stop being so. Each returns when the first
    // of those that then need a stale turn times out, or kNever.
    [[nodiscard]] virtual Instant step_aside() = 0;
    [[nodiscard]] virtual Instant step_forward() = 0;
    // One of those three is near. A client that has waited is out of the processor's cache.
    virtual void prefetch(Prefetch step) const = 0;

    Place<SetHook> urgent_place_{*this};
    Place<ListHook> fresh_place_{*this};
    Place<ListHook> stale_place_{*this};
  };

  // False if the applicant must wait. It is then in line, and is told to take its turn later.
  // `others` is how many calls of that priority the other clients have open. Urgent turns go in
  // the order of `safe_until`.
  [[nodiscard]] bool admit(Applicant& applicant, Priority priority, std::size_t others,
                           Instant safe_until, Instant now);
  // Gives turns for as long as there is room. `open` counts the calls that they make.
  void serve(const nopaxos::ByPriority<std::uint32_t>& open, Instant now);
  [[nodiscard]] bool has_line() const { return !urgent_line_.empty() || !fresh_line_.empty(); }

  void note_round_trip(Duration round_trip);
  void note_answer(Priority priority, Duration advised_wait, Instant now);
  void note_write(Duration took, Instant now);

 private:
  using Uncounted = boost::intrusive::constant_time_size<false>;
  using Line = boost::intrusive::list<Applicant::Place<ListHook>, Uncounted>;
  // It holds the calls that are answered in one period.
  struct Window {
    Instant began_at;
    Duration period = 1ns;
    std::size_t answered = 0;
    std::size_t answered_before = 0;

    [[nodiscard]] std::size_t answers() const { return std::max(answered, answered_before); }
    [[nodiscard]] std::size_t size() const { return std::max(answers(), kLeastWindow); }
  };

  void give_turn(Applicant& applicant, Priority priority, Instant now);
  [[nodiscard]] bool give_stale_turn(const std::uint32_t& open, Instant now);
  void enter_stale_line(Applicant& applicant, Instant deadline);
  [[nodiscard]] static Applicant& first_of(const auto& line);
  [[nodiscard]] std::size_t window(Priority priority) const;
  [[nodiscard]] std::size_t stale_window() const;

  nopaxos::ByPriority<Window> windows_;
  boost::intrusive::multiset<Applicant::Place<SetHook>, Uncounted> urgent_line_;
  Line fresh_line_;
  std::map<Instant, Line> stale_lines_;  // By their deadlines, roughly. Some may be empty.
  nopaxos::ByPriority<const Applicant*> has_turn_;
  Duration least_round_trip_{};
  std::int64_t stale_credit_ = 0;              // In answers.
  std::array<Duration, 2> shortest_writes_{};  // Of this span, and of the one before.
  Instant span_ends_at_ = Instant::min();
};

}  // namespace tidelock::client
