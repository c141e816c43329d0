#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include <cstddef>
#include <cstdint>

#include "base/prefetch.h"
#include "base/time.h"
#include "protocol/priority.h"

namespace tidelock::client {

// A client that may have to wait for its turn on a shared connection.
class Applicant {
 public:
  template <class Hook>
  struct Place : Hook {
    explicit Place(Applicant& its_owner) : owner(its_owner) {}
    friend bool operator<(const Place& one, const Place& other) { return one.until < other.until; }

    Applicant& owner;
    Instant until;  // When its local validity ends, or it stops being fresh.
  };
  using Unlinks = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
  using ListPlace = Place<boost::intrusive::list_base_hook<Unlinks>>;
  using SetPlace =
      Place<boost::intrusive::set_base_hook<Unlinks, boost::intrusive::optimize_size<true>>>;

  Applicant() = default;
  Applicant(const Applicant&) = delete;
  Applicant& operator=(const Applicant&) = delete;
  virtual ~Applicant() = default;

  virtual void take_turn(Instant now) = 0;
  // Its waiting requests become stale; or the oldest stop being so. Each returns when the first
  // of those that then need a stale turn times out, or kNever.
  [[nodiscard]] virtual Instant step_aside() = 0;
  [[nodiscard]] virtual Instant step_forward() = 0;
  // One of those three is near. A client that has waited is out of the processor's cache.
  virtual void prefetch(Prefetch step) const = 0;

  [[nodiscard]] bool has_stepped_aside() const { return stale_place.is_linked(); }
  void leave_stale_line() { stale_place.unlink(); }

  SetPlace urgent_place{*this};
  ListPlace fresh_place{*this};
  ListPlace stale_place{*this};
};

// Decides which of the clients that share a connection may make calls. The libraries give each
// client its own, so only the bench has such a rule: see bench/turns/admission.h.
class Turns {
 public:
  virtual ~Turns() = default;

  // False if the applicant must wait. It is then in line, and is told to take its turn later.
  // `others` is how many calls of that priority the other clients have open. Urgent turns go in
  // the order of `safe_until`.
  [[nodiscard]] virtual bool admit(Applicant& applicant, nopaxos::Priority priority,
                                   std::size_t others, Instant safe_until, Instant now) = 0;
  // Gives turns for as long as there is room. `open` counts the calls that they make.
  virtual void serve(const nopaxos::ByPriority<std::uint32_t>& open, Instant now) = 0;
  [[nodiscard]] virtual bool has_line() const = 0;

  virtual void note_credit(std::uint32_t calls) = 0;  // As in nopaxos::Credit.
  virtual void note_round_trip(Duration round_trip) = 0;
  virtual void note_answer(nopaxos::Priority priority, Duration advised_wait, Instant now) = 0;
  virtual void note_write(Duration took, Instant now) = 0;
};

}  // namespace tidelock::client
