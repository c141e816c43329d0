#pragma once

#include <optional>
#include <vector>

#include "protocol/frontend_messages.h"
#include "protocol/parsed_batch.h"
#include "protocol/ticketed_outputs.h"

namespace tidelock::nopaxos {

// Reads CompactForwards, and remembers the tickets of their requests for the answers. Its table
// forgets one ticket for another, which only costs bytes: that answer names its call in full.
class CompactForwards {
 public:
  // The same as a Forward, which lasts until the next call. Nothing if it is malformed.
  [[nodiscard]] std::optional<Forward> expand(FrontendId from, const CompactForward& compact);
  // The ticket that this incarnation of its frontend gave the call that `output` answers.
  [[nodiscard]] std::optional<Ticket> take_ticket(Incarnation incarnation, const Output& output);

 private:
  static constexpr std::size_t kFewestRows = 1 << 10;
  static constexpr std::size_t kMostRows = 1 << 17;

  struct Row {
    ConnectionId connection;
    CallId call;  // Zero if the row is free.
    Incarnation incarnation;
    Ticket ticket;
  };

  void remember(const Row& row);
  [[nodiscard]] Row& row_of(ConnectionId connection, CallId call);

  ParsedBatch batch_;
  ByPriority<Bytes> requests_;
  std::vector<Row> rows_;
  std::size_t forgotten_ = 0;  // Since the table last grew.
};

}  // namespace tidelock::nopaxos
