#include "admin/recovery/tail_exchange.h"

#include <fmt/format.h>

#include <thread>
#include <utility>

#include "net/clock.h"
#include "storage/checksum.h"
#include "wire/codec.h"

namespace tidelock::server {
namespace {

constexpr Duration kRepeatOrderEvery = 1s;

}  // namespace

TailExchange::TailExchange(Operator& admin, nopaxos::Slot origin,
                           std::function<void()> repeat_order)
    : admin_(admin),
      origin_(origin),
      repeat_order_(std::move(repeat_order)),
      repeated_at_(net::now()) {}

std::optional<leases::Tail> TailExchange::read(std::uint8_t replica, nopaxos::Slot after) {
  Bytes bytes;
  nopaxos::Slot progress;
  patience_.renew();
  while (const std::optional report = ask(replica, ReadTail{origin_, after, bytes.size()})) {
    if (report->damaged) {
      problem_ = fmt::format("slot {} of replica {}'s journal is damaged; restart that replica",
                             report->progress.next().value, replica);
      break;
    }
    bytes += report->piece;
    if (report->size == bytes.size()) {
      std::optional tail = wire::decode<leases::Tail>(bytes);
      if (!tail)
        problem_ = fmt::format("replica {} runs another release; use its command", replica);
      return tail;
    }
    if (!report->piece.empty() || report->progress > progress) patience_.renew();
    progress = std::max(progress, report->progress);
    if (report->piece.empty()) std::this_thread::sleep_for(1ms);
  }
  return std::nullopt;
}

std::optional<std::uint64_t> TailExchange::give(std::uint8_t source, const leases::Holds& holds) {
  const Bytes bytes = wire::encode(holds);
  patience_.renew();
  for (std::uint64_t given = 0; given < bytes.size();) {
    const std::optional report =
        ask(source, GiveHolds{origin_, given, bytes.substr(given, kMaxTailPiece)});
    if (!report) return std::nullopt;
    if (report->holds_size <= given) {
      std::this_thread::sleep_for(1ms);
      continue;
    }
    given = report->holds_size;
    patience_.renew();
  }
  return storage::checksum(bytes, 0);
}

std::optional<TailReport> TailExchange::ask(std::uint8_t replica, const Order& order) {
  if (patience_.is_over()) {
    problem_ = fmt::format(
        "replica {} stopped before it had dealt with the last writes; see `tidelock status`, and "
        "try again",
        replica);
    return std::nullopt;
  }
  if (net::now() - repeated_at_ > kRepeatOrderEvery) {
    repeat_order_();
    repeated_at_ = net::now();
  }
  const std::optional<Report> answer = admin_.ask(replica, order);
  const auto* report = answer ? std::get_if<TailReport>(&*answer) : nullptr;
  if (report == nullptr) return TailReport{};
  patience_.note_work(replica, report->work);
  return *report;
}

}  // namespace tidelock::server
