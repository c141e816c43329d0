#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>

#include "frontend/backlog.h"
#include "protocol/client_messages.h"

namespace tidelock::frontend {

// Sets the Credit that a frontend gives each connection, so that an overload waits in the clients.
// A request costs nothing there, shares its datagram with those that follow it, and needs no
// Resolve if it times out. The Credit follows the frontend's two queues and has no other memory, so
// it ends as soon as they drain. See journal/credit-for-clients.md.
class Pacer {
 public:
  // A weighted majority vote finds a host that sends over a quarter of the datagrams.
  void note_datagram(const Host& sender, Account& account) {
    principals_.note_datagram(account.datagrams);
    if (lead_ == 0) busiest_ = sender;
    lead_ = sender == busiest_ ? std::min(lead_ + 3, 2 * kClearLead) : lead_ - 1;
  }
  // It took this long to read all that had been waiting at the socket.
  void note_socketful(Duration took) { socketfuls_ = {took, socketfuls_[0]}; }
  void note_caught_up() { socketfuls_ = {}; }

  void advance(Backlog::Round round, Instant now) {
    // A burst at an idle frontend meets a rate that has yet to grow, and drains far sooner.
    backlog_since_ = round.length > 0ns ? std::min(backlog_since_, now) : kNever;
    round.length = std::min(round.length, now - std::min(backlog_since_, now));
    round_ = round;
    // One long socketful is only a stall of this thread. And if one host fills the socket, a pace
    // would only give it the others' room.
    in_socket_ =
        lead_ < kClearLead ? std::max(std::ranges::min(socketfuls_) - kHarmlessInSocket, 0ns) : 0ns;
  }

  // As of the last advance(). No principal sees a longer one.
  [[nodiscard]] Backlog::Round round() const { return round_; }
  // Without an account, it is the least that any gets. Pacing a quiet one would drain no socket.
  [[nodiscard]] nopaxos::Credit credit(Backlog::Round round,
                                       const Account* account = nullptr) const {
    const bool is_quiet = account != nullptr && principals_.is_quiet(account->datagrams);
    const Duration pace =
        (is_quiet ? 0ns : kPacePerSocketWait * in_socket_) + kPacePerRound * round.length;
    if (pace < kLeastPace) return {};
    nopaxos::Credit credit{std::min(std::chrono::floor<nopaxos::Micros>(pace), nopaxos::kMaxPace)};
    if (round.length >= kLongRound) {
      credit.calls = static_cast<std::uint32_t>(
          std::clamp<std::uint64_t>(round.units_per_second_each * kCreditLasts / 1s, 1,
                                    std::numeric_limits<std::uint32_t>::max()));
    }
    return credit;
  }

 private:
  // Due renewals wait in the socket too, and it sheds from about 35 ms. So its queue must stay a
  // small part of the pace. They pass the backlog, where a wait only must not draw copies.
  static constexpr int kPacePerSocketWait = 8;
  static constexpr int kPacePerRound = 2;
  static constexpr Duration kHarmlessInSocket = 5ms;
  static constexpr Duration kLeastPace = 10ms;  // A client's own spacing reaches that.
  // The backlog may hold this much work, which is far from any call's timeout.
  static constexpr Duration kCreditLasts = 250ms;
  static constexpr Duration kLongRound = 50ms;
  static constexpr int kClearLead = 64;

  std::array<Duration, 2> socketfuls_{};  // The last two.
  Duration in_socket_{};
  Backlog::Round round_;
  Instant backlog_since_ = kNever;
  SenderShares principals_;
  Host busiest_{};
  int lead_ = 0;
};

}  // namespace tidelock::frontend
