// The outputs in a CompactAnswers. See journal/cluster-version-4.md.
//
//   item   head | a step of slot, if the head says so | the body, or else a whole Output
//   head   a varint: a step from the last ticket of that priority, and three flags
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>

#include "protocol/batch.h"
#include "protocol/entry.h"
#include "protocol/priority.h"

namespace tidelock::nopaxos {

// Names a request among those that one incarnation of a frontend has forwarded.
struct Ticket {
  Priority priority = Priority::kOrdinary;
  std::uint64_t number = 0;  // How many of that priority went before it.

  friend bool operator==(Ticket, Ticket) = default;
};

// With a ticket, only the body of `output` travels.
struct TicketedOutput {
  Slot slot;
  std::optional<Ticket> ticket;
  Output output;
};

// One of these writes or reads the outputs of one message.
class TicketedOutputs {
 public:
  void put(Bytes& out, const TicketedOutput& item);
  // It stops at a malformed item.
  void read(ByteView items, absl::FunctionRef<void(TicketedOutput&)> use);

 private:
  Slot slot_;
  ByPriority<std::uint64_t> numbers_;
};

}  // namespace tidelock::nopaxos
