#include "protocol/ticketed_outputs.h"

#include <utility>

#include "protocol/compact_batch.h"
#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

constexpr std::uint64_t kNewSlot = 1;
constexpr std::uint64_t kHasTicket = 2;
constexpr std::uint64_t kIsUrgent = 4;
constexpr unsigned kHeadFlags = 3;

}  // namespace

void TicketedOutputs::put(Bytes& out, const TicketedOutput& item) {
  std::uint64_t head = item.slot != slot_ ? kNewSlot : 0;
  if (item.ticket) {
    const auto [priority, number] = *item.ticket;
    head |= compact::step_between(std::exchange(numbers_[priority], number), number) << kHeadFlags;
    head |= kHasTicket | (priority == Priority::kUrgent ? kIsUrgent : 0);
  }
  wire::Pen pen(out);
  pen.varint(head);
  if (item.slot != slot_) pen.varint(compact::step_between(slot_.value, item.slot.value));
  slot_ = item.slot;
  item.ticket ? wire::put(pen, item.output.body) : wire::put(pen, item.output);
}

void TicketedOutputs::read(ByteView items, absl::FunctionRef<void(TicketedOutput&)> use) {
  for (wire::Cursor in(items); !in.rest().empty();) {
    const std::uint64_t head = in.varint();
    if ((head & kNewSlot) != 0) slot_ = {compact::after_step(slot_.value, in.varint())};
    TicketedOutput item{slot_};
    if ((head & kHasTicket) != 0) {
      const Priority priority = (head & kIsUrgent) != 0 ? Priority::kUrgent : Priority::kOrdinary;
      numbers_[priority] = compact::after_step(numbers_[priority], head >> kHeadFlags);
      item.ticket = {priority, numbers_[priority]};
      wire::get(in, item.output.body);
    } else {
      wire::get(in, item.output);
    }
    if (!in.ok()) return;
    use(item);
  }
}

}  // namespace tidelock::nopaxos
