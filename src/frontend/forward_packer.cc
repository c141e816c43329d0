#include "frontend/forward_packer.h"

#include <utility>

namespace tidelock::frontend {

using namespace nopaxos;

// The sequencer drops a Forward whole if its key is retired, so calls share one only with calls of
// the same key.
bool ForwardPacker::add(const Call& call) {
  if (count() == 0) begin(call.epoch);
  if (call.epoch != key_) return false;
  if (encoding_ == BatchEncoding::kCompact) {
    if (!compact_.add(call.encoded)) return false;
    if (call.priority == Priority::kUrgent) urgent_ |= std::uint64_t{1} << count();
  } else {
    const std::size_t size = plain_.urgent.size() + plain_.ordinary.size() + call.encoded.size();
    if (count() > 0 && size > kMaxPackedRequests) return false;
    plain_[call.priority] += call.encoded;
  }
  ++added_[call.priority];
  return true;
}

void ForwardPacker::begin(KeyEpoch key) {
  key_ = key;
  urgent_ = 0;
  for (const Priority priority : kUrgentFirst) plain_[priority].clear();
  if (encoding_ == BatchEncoding::kCompact) compact_.begin(encoding_, {}, {});
}

ForwardPacker::Body ForwardPacker::take(Incarnation incarnation, ForwardNumber number,
                                        bool tests_link) {
  const bool is_probe = count() == 0;
  if (is_probe) begin(kNoKey);
  const ByPriority first_tickets = taken_;
  for (const Priority priority : kUrgentFirst)
    taken_[priority] += std::exchange(added_[priority], 0);
  if (encoding_ == BatchEncoding::kPlain) {
    return Forward{incarnation, number, {plain_.ordinary, plain_.urgent}, tests_link, key_};
  }
  const ByteView batch = is_probe ? ByteView() : compact_.finish();
  return CompactForward{incarnation, number, batch, urgent_, first_tickets, tests_link, key_};
}

}  // namespace tidelock::frontend
