#include "leases/tables/action_log.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace tidelock::leases {
namespace {

constexpr ByteView kCut = "...";
// Only the changes of principals and of members have details this long, and they have short
// subjects. So each action fits a page.
constexpr std::size_t kMaxDetail = 900;
constexpr std::size_t kMaxDetailAtVersion2 = 600;

Position position_of(std::uint64_t count) {
  return static_cast<Position>((count - 1) % kMaxActions);
}

template <class Row>
void put_in_turn(Table<Row>& rows, std::uint64_t count, Row row) {
  if (const Row* oldest = rows.at(position_of(count))) {
    rows.edit(*oldest) = std::move(row);
  } else {
    rows.add(std::move(row));
  }
}

bool restore_count(std::uint64_t count, Position position, std::uint64_t& newest) {
  if (count == 0 || count >> 62 != 0 || position != position_of(count)) return false;
  newest = std::max(newest, count);
  return true;
}

template <class Row>
Actions page_of(const Table<Row>& rows, std::uint64_t newest, std::uint64_t after,
                std::uint64_t origin) {
  constexpr std::size_t kAroundActions = 24;
  std::uint64_t seen = newest - std::min<std::uint64_t>(rows.size(), newest);
  for (std::uint64_t step = kMaxActions; step > 0; step /= 2) {
    const Row* row = seen + step <= newest ? rows.at(position_of(seen + step)) : nullptr;
    if (row != nullptr && origin + row->action.number <= after) seen += step;
  }
  Actions page;
  for (Bytes encoded; seen < newest; ++seen) {
    const Row* row = rows.at(position_of(seen + 1));
    if (row == nullptr) break;
    Action action = row->action;
    action.number += origin;
    wire::put(encoded, action);
    page.more = encoded.size() + kAroundActions > nopaxos::kMaxOutputBody;
    if (page.more) break;
    page.actions.push_back(std::move(action));
  }
  return page;
}
static_assert(std::has_single_bit(kMaxActions), "page_of() searches by halving it");

}  // namespace

void OlderActions::add(Action action) {
  ++newest_;
  put_in_turn(rows_, newest_, {newest_, std::move(action)});
}

Actions OlderActions::list(std::uint64_t after, std::uint64_t origin) const {
  return page_of(rows_, newest_, after, origin);
}

bool OlderActions::restore(Position position, Row row) {
  return restore_count(row.count, position, newest_) &&
         rows_.restore(position, std::move(row)) != nullptr;
}

void ActionLog::record(std::string_view kind, ByteView subject, ByteView detail, const Actor& by) {
  const auto add_part = [&](Bytes part) {
    add({newest_ + 1, Bytes(kind), Bytes(subject), std::move(part), by});
  };
  if (version_ < nopaxos::kVersion3 && detail.size() > kMaxDetailAtVersion2) {
    return add_part(Bytes(detail.substr(0, kMaxDetailAtVersion2 - kCut.size())).append(kCut));
  }
  while (detail.size() > kMaxDetail) {
    const ByteView most = detail.substr(0, kMaxDetail - kCut.size());
    const ByteView words = most.substr(0, std::min(most.rfind(' '), most.size()) + 1);
    add_part(Bytes(words).append(kCut));
    detail.remove_prefix(words.size());
  }
  add_part(Bytes(detail));
}

void ActionLog::add(Action action) {
  const Row* oldest = rows_.at(position_of(++newest_));
  if (version_ >= nopaxos::kVersion3 && oldest != nullptr &&
      oldest->action.by.principal == kOperatorsName) {
    older_.add(oldest->action);
  }
  put_in_turn(rows_, newest_, {std::move(action)});
}

Actions ActionLog::list(std::uint64_t after, std::uint64_t origin) const {
  return page_of(rows_, newest_, after, origin);
}

bool ActionLog::restore(Position position, Row row) {
  return restore_count(row.action.number, position, newest_) &&
         rows_.restore(position, std::move(row)) != nullptr;
}

}  // namespace tidelock::leases
