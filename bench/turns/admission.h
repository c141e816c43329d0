#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <map>

#include "client/turns.h"

namespace tidelock::bench {

// Decides which of the clients that share a connection may make calls (rule 13 of
// docs/internals/protocol.md). An open call costs both sides a copy and a deferral five times a
// second, and a Resolve when it times out. A request that waits in its client costs nothing. So the
// connection keeps only as many calls open as keep the service busy, and the other clients wait in
// line. See journal/overload-ends-by-itself.md.
class Admission final : public client::Turns {
 public:
  using Applicant = client::Applicant;
  using Priority = nopaxos::Priority;
  // For each priority. It is a host's least share of a frontend's window while calls are slow.
  static constexpr std::size_t kLeastWindow = 512;

  [[nodiscard]] bool admit(Applicant& applicant, Priority priority, std::size_t others,
                           Instant safe_until, Instant now) override;
  void serve(const nopaxos::ByPriority<std::uint32_t>& open, Instant now) override;
  [[nodiscard]] bool has_line() const override {
    return !urgent_line_.empty() || !fresh_line_.empty();
  }

  void note_credit(std::uint32_t calls) override { credit_ = calls > 0 ? calls : SIZE_MAX; }
  void note_round_trip(Duration round_trip) override;
  void note_answer(Priority priority, Duration advised_wait, Instant now) override;
  void note_write(Duration took, Instant now) override;

 private:
  using Uncounted = boost::intrusive::constant_time_size<false>;
  using Line = boost::intrusive::list<Applicant::ListPlace, Uncounted>;
  // It holds the calls that are answered in one period.
  struct SendWindow {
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

  nopaxos::ByPriority<SendWindow> windows_;
  boost::intrusive::multiset<Applicant::SetPlace, Uncounted> urgent_line_;
  Line fresh_line_;
  std::map<Instant, Line> stale_lines_;  // By their deadlines, roughly. Some may be empty.
  nopaxos::ByPriority<const Applicant*> has_turn_;
  std::size_t credit_ = SIZE_MAX;  // For ordinary calls.
  Duration least_round_trip_{};
  std::int64_t stale_credit_ = 0;              // In answers.
  std::array<Duration, 2> shortest_writes_{};  // Of this span, and of the one before.
  Instant span_ends_at_ = Instant::min();
};

}  // namespace tidelock::bench
