#include "leases/machine/seating.h"

#include <algorithm>
#include <bit>
#include <concepts>
#include <cstring>

#include "base/short_bytes.h"
#include "wire/nib.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kSeatsPerWord = 64;

// The seats from `first` on that are below `end`.
std::uint64_t seats_in(ByteView mask, std::size_t first, std::size_t end) {
  const std::uint64_t word = first_word(mask.substr(std::min(mask.size(), first / 8)));
  return end - first < kSeatsPerWord ? word & ((std::uint64_t{1} << (end - first)) - 1) : word;
}

}  // namespace

bool begin_keep_alive(SeatGroup& group, const KeepAlive& request, std::vector<SeatVisit>& visits) {
  group.beat = request.beat;
  group.answer.kept.clear();
  group.answer.called.clear();
  group.answer.sum = 0;
  group.answer.pause = SeatGroup::kUnfinished;

  std::size_t size = group.seats.size();
  for (const auto& join : request.joins) size = std::max<std::size_t>(size, join.seat + 1);
  if (size > 0) group.seats.reserve(std::bit_ceil(size));  // The pool's blocks have such sizes.
  group.seats.resize(size);
  std::array<std::uint64_t, kSeats / kSeatsPerWord> joined{};
  std::array<std::uint64_t, kSeats> secrets;  // Of the seats in `joined`.
  for (const auto& [seat, handle] : request.joins) {
    const std::uint64_t bit = std::uint64_t{1} << seat % kSeatsPerWord;
    if ((joined[seat / kSeatsPerWord] & bit) != 0) {
      visits.push_back({group.seats[seat], {secrets[seat]}, seat, true, /*is_seated=*/false});
    }
    joined[seat / kSeatsPerWord] |= bit;
    group.seats[seat] = handle.token;
    secrets[seat] = handle.secret.value;
  }

  int named_waiters = 0;
  for (std::size_t first = 0; first < size; first += kSeatsPerWord) {
    const std::uint64_t joins = joined[first / kSeatsPerWord];
    const std::uint64_t leases = seats_in(request.leases, first, size);
    const std::uint64_t waiters = seats_in(request.waiters, first, size);
    if (waiters != 0) named_waiters += (waiters & (waiters - 1)) == 0 ? 1 : 2;
    for (std::uint64_t left = joins | leases | waiters; left != 0; left &= left - 1) {
      const std::uint64_t bit = left & -left;
      const auto seat = static_cast<Seat>(first + std::countr_zero(left));
      visits.push_back({.token = group.seats[seat],
                        .secret = {(joins & bit) != 0 ? secrets[seat] : 0},
                        .seat = seat,
                        .joins = (joins & bit) != 0,
                        .renews = (leases & bit) != 0,
                        .hears = (waiters & bit) != 0});
    }
  }
  return named_waiters == 1;
}

Millis take_report(SeatGroup& group, std::span<const SeatVisit> visits, ByteView report) {
  const char* outcome = report.data() + offsetof(SeatReport, outcomes);
  for (const SeatVisit& visit : visits) {
    const auto is = [found = *outcome++](SeatReport::Outcome one) { return found == char(one); };
    if (is(SeatReport::kJoinFailed) && visit.is_seated) group.seats[visit.seat] = {};
    if (is(SeatReport::kCalled)) add_seat(group.answer.called, visit.seat);
    if (!is(SeatReport::kKept) && !is(SeatReport::kCalled)) continue;
    add_seat(group.answer.kept, visit.seat);
    group.answer.sum += visit.token.value;
  }
  const auto field = [&](std::size_t at) { return load_word<std::int64_t>(report.data() + at); };
  const LeaseTime until{Duration(field(offsetof(SeatReport, needed_until)))};
  group.needed_until = std::max(group.needed_until, until);
  return Millis(field(offsetof(SeatReport, pause)));
}

ByteView finish_keep_alive(SeatGroup& group, Millis pause, std::size_t waiters,
                           KeptAliveReply& out) {
  constexpr char kKeptAliveTag = 23;
  static_assert(std::same_as<std::variant_alternative_t<kKeptAliveTag, Result>, KeptAlive>);
  group.answer.pause = std::clamp(std::max(pause, pause_among(waiters)), kShortestWaitersPause,
                                  kLongestWaitersPause);
  out[0] = kKeptAliveTag;
  return {out.data(), wire::put_in_place(&out[1], group.answer)};
}

}  // namespace tidelock::leases
