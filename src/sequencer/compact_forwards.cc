#include "sequencer/compact_forwards.h"

#include <algorithm>

#include "wire/codec.h"

namespace tidelock::nopaxos {

std::optional<Forward> CompactForwards::expand(FrontendId from, const CompactForward& compact) {
  for (const Priority priority : kUrgentFirst) requests_[priority].clear();
  if (!compact.batch.empty()) {
    if (encoding_of(compact.batch) != BatchEncoding::kCompact) return std::nullopt;
    batch_.parse(compact.batch);
    if (!batch_.is_whole()) return std::nullopt;
    ByPriority<std::uint64_t> tickets = compact.first_tickets;
    for (std::uint64_t urgent = compact.urgent; const Request& request : batch_.requests()) {
      const Priority priority = urgent % 2 == 1 ? Priority::kUrgent : Priority::kOrdinary;
      urgent /= 2;
      wire::put(requests_[priority], request);
      const Ticket ticket{priority, tickets[priority]++};
      // No frontend may say which of another's calls an answer is for.
      if (frontend_of(request.call) != from) continue;
      remember({request.caller.connection, request.call, compact.incarnation, ticket});
    }
  }
  return Forward{compact.incarnation,
                 compact.number,
                 {requests_.ordinary, requests_.urgent},
                 compact.tests_link,
                 compact.key};
}

std::optional<Ticket> CompactForwards::take_ticket(Incarnation incarnation, const Output& output) {
  if (rows_.empty() || output.call == CallId{}) return std::nullopt;
  Row& row = row_of(output.connection, output.call);
  if (row.call != output.call || row.connection != output.connection) return std::nullopt;
  row.call = {};
  return row.incarnation == incarnation ? std::optional(row.ticket) : std::nullopt;
}

void CompactForwards::remember(const Row& row) {
  if (forgotten_ >= rows_.size() / 4 && rows_.size() < kMostRows) {
    rows_.assign(std::max(2 * rows_.size(), kFewestRows), {});
    forgotten_ = 0;
  }
  Row& place = row_of(row.connection, row.call);
  forgotten_ += place.call != CallId{} ? 1 : 0;
  place = row;
}

// A connection's id is a hash, and its calls lie side by side.
CompactForwards::Row& CompactForwards::row_of(ConnectionId connection, CallId call) {
  return rows_[(connection.low + as_sent(call).value) & (rows_.size() - 1)];
}

}  // namespace tidelock::nopaxos
