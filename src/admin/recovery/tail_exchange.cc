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
constexpr Duration kProgressTimeout = 20s;

}  // namespace

TailExchange::TailExchange(Operator& admin, nopaxos::Slot origin,
                           std::function<void()> repeat_order)
    : admin_(admin),
      origin_(origin),
      repeat_order_(std::move(repeat_order)),
      repeated_at_(net::now()) {}

std::optional<std::vector<leases::Tail>> TailExchange::read(
    const std::vector<std::uint8_t>& replicas, nopaxos::Slot sync_point) {
  std::vector<leases::Tail> tails;
  for (const std::uint8_t replica : replicas) {
    std::optional<leases::Tail> tail = read_one(replica, sync_point);
    if (!tail) return std::nullopt;
    tails.push_back(std::move(*tail));
  }
  return tails;
}

std::optional<leases::Tail> TailExchange::read_one(std::uint8_t replica, nopaxos::Slot after) {
  Bytes bytes;
  nopaxos::Slot progress;
  progress_at_ = net::now();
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
    if (!report->piece.empty() || report->progress > progress) progress_at_ = net::now();
    progress = std::max(progress, report->progress);
    if (report->piece.empty()) std::this_thread::sleep_for(1ms);
  }
  return std::nullopt;
}

std::optional<std::uint64_t> TailExchange::give(std::uint8_t source, const leases::Holds& holds) {
  const Bytes bytes = wire::encode(holds);
  progress_at_ = net::now();
  for (std::uint64_t given = 0; given < bytes.size();) {
    const std::optional report =
        ask(source, GiveHolds{origin_, given, bytes.substr(given, kMaxTailPiece)});
    if (!report) return std::nullopt;
    if (report->holds_size <= given) {
      std::this_thread::sleep_for(1ms);
      continue;
    }
    given = report->holds_size;
    progress_at_ = net::now();
  }
  return storage::checksum(bytes, 0);
}

std::optional<TailReport> TailExchange::ask(std::uint8_t replica, const Order& order) {
  if (net::now() - progress_at_ > kProgressTimeout) {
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
  return report != nullptr ? *report : TailReport{};
}

}  // namespace tidelock::server
